package api

import (
	"context"
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/galewright/galewright/internal/server/catalog"
)

const (
	// downloadRetryDelay follows a request that has brought no byte. maxFailedDownloadCount of them in a row end a download.
	downloadRetryDelay     = time.Second
	maxFailedDownloadCount = 5
)

// StoredFile is the catalog's entry of a file.
type StoredFile = catalog.Entry

// FilePage is one page of a call's files.
type FilePage struct {
	Files []*StoredFile `json:"files"`
	Next  string        `json:"next,omitempty"`
}

// FileDeletion is the result of a request that deletes files.
type FileDeletion struct {
	DeletedCount int `json:"deleted_count"`
}

// ListAllFiles concatenates all pages, with the oldest file first.
func (c *Client) ListAllFiles(ctx context.Context, callID string) (FilePage, error) {
	all := FilePage{Files: []*StoredFile{}}
	for after := ""; ; {
		page, err := RequestCall[FilePage](ctx, c, http.MethodGet, callID, "/files?after="+after, nil)
		if all.Files, after = append(all.Files, page.Files...), page.Next; err != nil || after == "" {
			slices.SortFunc(all.Files, catalog.CompareAge)
			return all, err
		}
	}
}

// findFiles fails unless the call has each of ids. Without any, it returns all files.
func (c *Client) findFiles(ctx context.Context, callID string, ids []string) (found []*StoredFile, err error) {
	page, err := c.ListAllFiles(ctx, callID)
	if err != nil || len(ids) == 0 {
		return page.Files, err
	}
	for _, id := range ids {
		index := slices.IndexFunc(page.Files, func(file *StoredFile) bool { return strings.EqualFold(file.ID.String(), id) })
		if index < 0 {
			return nil, NewError(CodeNotFound, "the call %q has no file with the ID %.40q", callID, id)
		} else if !slices.Contains(found, page.Files[index]) {
			found = append(found, page.Files[index])
		}
	}
	return found, nil
}

// DeleteFiles deletes nothing unless the call has each of ids.
func (c *Client) DeleteFiles(ctx context.Context, callID string, ids []string) (total FileDeletion, err error) {
	files, err := c.findFiles(ctx, callID, ids)
	for ; err == nil && total.DeletedCount < len(ids) && len(files) > 0; files = files[1:] {
		_, err = RequestCall[FileDeletion](ctx, c, http.MethodDelete, callID, "/files/"+files[0].ID.String(), nil)
		total.DeletedCount++
	}
	return total, err
}

// DeleteAllFiles deletes the files of every call that has had the ID.
func (c *Client) DeleteAllFiles(ctx context.Context, callID string) (FileDeletion, error) {
	return RequestCall[FileDeletion](ctx, c, http.MethodDelete, callID, "/files", nil)
}

// download is the escaped path of some content, and what it must be.
type download struct {
	path   string
	size   uint64
	sha256 string
}

func describeDownload(file *StoredFile) download {
	return download{fmt.Sprint("/v1/calls/", file.CallID, "/files/", file.ID), file.Size, file.SHA256}
}

// DownloadFile writes the content of file to output, and fails unless it has the file's digest.
// After a failure it continues from the same offset at the next node.
func (c *Client) DownloadFile(ctx context.Context, file *StoredFile, output io.Writer) error {
	return c.downloadContent(ctx, describeDownload(file), output)
}

func (c *Client) downloadContent(ctx context.Context, file download, output io.Writer) error {
	hash := sha256.New()
	sink := &downloadSink{output: io.MultiWriter(output, hash)}
	for index, failedCount := int(c.preferredIndex.Load()), 0; sink.offset < file.size; index++ {
		previousOffset := sink.offset
		err := c.downloadRemainder(ctx, c.URLs[index%len(c.URLs)], file, sink)
		if sink.err != nil {
			return sink.err
		} else if sink.offset > previousOffset {
			failedCount = 0
			continue
		}
		if failedCount++; failedCount == maxFailedDownloadCount*len(c.URLs) || ctx.Err() != nil || isFinalError(err) {
			return fmt.Errorf("download %s at offset %d: %w", file.path, sink.offset, err)
		}
		time.Sleep(downloadRetryDelay)
	}
	if digest := hex.EncodeToString(hash.Sum(nil)); digest != file.sha256 {
		return fmt.Errorf("the download of %s has the SHA-256 %s, expected %s", file.path, digest, file.sha256)
	}
	return nil
}

// downloadRemainder returns io.EOF after the last byte.
func (c *Client) downloadRemainder(ctx context.Context, root string, file download, sink *downloadSink) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	sink.idleTimer = time.AfterFunc(c.HTTPClient.Timeout, cancel)
	sink.idleTimeout = c.HTTPClient.Timeout
	defer sink.idleTimer.Stop()
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, root+file.path, nil)
	if err != nil {
		return err
	}
	request.Header.Set("Authorization", "Bearer "+c.apiKey)
	request.Header.Set("Range", fmt.Sprintf("bytes=%d-", sink.offset))
	withoutTimeout := *c.HTTPClient
	withoutTimeout.Timeout = 0
	response, err := withoutTimeout.Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusPartialContent {
		return decodeFailure(response)
	}
	if _, err = io.Copy(sink, response.Body); err == nil {
		return io.EOF
	}
	return err
}

// downloadSink counts what output has accepted, and postpones idleTimer with each write.
type downloadSink struct {
	output      io.Writer
	offset      uint64
	err         error
	idleTimer   *time.Timer
	idleTimeout time.Duration
}

func (s *downloadSink) Write(data []byte) (size int, _ error) {
	size, s.err = s.output.Write(data)
	s.offset += uint64(size)
	s.idleTimer.Reset(s.idleTimeout)
	return size, s.err
}
