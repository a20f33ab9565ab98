// Package s3bucket implements client.Bucket on Amazon S3 and compatible servers.
package s3bucket

import (
	"context"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net/http"
	"slices"
	"time"

	"github.com/minio/minio-go/v7"
)

const (
	// idleTimeout ends a request that makes no progress. It covers a socket buffer of 4 MB at 1 Mbit/s.
	idleTimeout = time.Minute
	// maxDeleteCount is the limit of one DeleteObjects request of the S3 API.
	maxDeleteCount = 1000
)

var errIdle = fmt.Errorf("no progress for %v", idleTimeout)

// Bucket is the part of an S3 bucket below a prefix. An error for a request
// that the server denies, or for a bucket that does not exist, wraps fs.ErrPermission.
type Bucket struct {
	core *minio.Core
	name string
	// prefix is empty or ends in a slash.
	prefix string
}

// FormatLocation implements client.Bucket.
func (b *Bucket) FormatLocation(key string) string { return Scheme + b.name + "/" + b.prefix + key }

// CreateObject implements client.Bucket with one PUT request, which S3 allows up to 5 GB.
func (b *Bucket) CreateObject(ctx context.Context, key string, content io.Reader, size int64, digest [sha256.Size]byte) error {
	return b.runRequest(ctx, "create", key, func(ctx context.Context, reportProgress func()) error {
		// The signature covers digest, so the library need not sign each part of the body.
		options := minio.PutObjectOptions{DisableContentSha256: true}
		options.SetMatchETagExcept("*")
		var body io.Reader = progressReader{content, reportProgress}
		if seeker, canRewind := content.(io.Seeker); canRewind {
			// The library repeats a request after a transient error only if it can rewind the body.
			body = struct {
				io.Reader
				io.Seeker
			}{body, seeker}
		}
		_, err := b.core.PutObject(ctx, b.name, b.prefix+key, body, size, "", hex.EncodeToString(digest[:]), options)
		return err
	})
}

// ReadObject implements client.Bucket.
func (b *Bucket) ReadObject(ctx context.Context, key string, offset int64, buffer []byte) error {
	return b.runRequest(ctx, "read", key, func(ctx context.Context, reportProgress func()) error {
		var options minio.GetObjectOptions
		if err := options.SetRange(offset, offset+int64(len(buffer))-1); err != nil {
			return err
		}
		body, _, _, err := b.core.GetObject(ctx, b.name, b.prefix+key, options)
		if err != nil {
			return err
		}
		defer body.Close()
		_, err = io.ReadFull(progressReader{body, reportProgress}, buffer)
		return err
	})
}

// GetObjectSize implements client.Bucket.
func (b *Bucket) GetObjectSize(ctx context.Context, key string) (size int64, err error) {
	err = b.runRequest(ctx, "find", key, func(ctx context.Context, _ func()) error {
		object, err := b.core.StatObject(ctx, b.name, b.prefix+key, minio.StatObjectOptions{})
		size = object.Size
		return err
	})
	return size, err
}

// ListObjects implements client.Bucket.
func (b *Bucket) ListObjects(ctx context.Context, prefix string) (map[string]int64, error) {
	sizes := map[string]int64{}
	return sizes, b.runRequest(ctx, "list", prefix, func(ctx context.Context, reportProgress func()) error {
		for object := range b.core.ListObjectsIter(ctx, b.name, minio.ListObjectsOptions{Prefix: b.prefix + prefix, Recursive: true}) {
			if object.Err != nil {
				return object.Err
			}
			sizes[object.Key[len(b.prefix):]] = object.Size
			reportProgress()
		}
		// A cancelled listing ends without an error.
		return ctx.Err()
	})
}

// DeleteObjects implements client.Bucket.
func (b *Bucket) DeleteObjects(ctx context.Context, keys []string) error {
	for batch := range slices.Chunk(keys, maxDeleteCount) {
		if err := b.runRequest(ctx, "delete", batch[0], func(ctx context.Context, _ func()) error {
			return b.deleteBatch(ctx, batch)
		}); err != nil {
			return err
		}
	}
	return nil
}

func (b *Bucket) deleteBatch(ctx context.Context, keys []string) error {
	objects := make([]minio.ObjectInfo, len(keys))
	for index, key := range keys {
		objects[index].Key = b.prefix + key
	}
	results, err := b.core.RemoveObjectsWithIter(ctx, b.name, slices.Values(objects), minio.RemoveObjectsOptions{})
	if err != nil {
		return err
	}
	for result := range results {
		if result.Err != nil {
			return result.Err
		}
	}
	return ctx.Err()
}

// runRequest cancels request if it does not call reportProgress for idleTimeout, and translates its error.
func (b *Bucket) runRequest(ctx context.Context, verb, key string, request func(ctx context.Context, reportProgress func()) error) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	timer := time.AfterFunc(idleTimeout, func() { cancel(errIdle) })
	defer timer.Stop()
	err := request(ctx, func() { timer.Reset(idleTimeout) })
	if err == nil {
		return nil
	}
	switch response, _ := errors.AsType[minio.ErrorResponse](err); {
	case ctx.Err() != nil:
		err = context.Cause(ctx)
	case response.Code == minio.NoSuchKey:
		err = fs.ErrNotExist
	case response.StatusCode == http.StatusPreconditionFailed:
		err = fs.ErrExist
	case response.StatusCode == http.StatusForbidden, response.Code == minio.NoSuchBucket:
		err = fmt.Errorf("%w: %w", fs.ErrPermission, err)
	}
	return fmt.Errorf("s3bucket: %s %s: %w", verb, b.FormatLocation(key), err)
}

type progressReader struct {
	source         io.Reader
	reportProgress func()
}

func (r progressReader) Read(buffer []byte) (int, error) {
	defer r.reportProgress()
	return r.source.Read(buffer)
}
