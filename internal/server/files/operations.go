package files

import (
	"context"
	"errors"
	"io"
	"io/fs"
	"mime"
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/galewright/galewright/internal/server/admin/api"
	"github.com/galewright/galewright/internal/server/catalog"
)

const (
	// pageSize is the number of entries that one request reads.
	pageSize = 500
	// writeTimeout ends a download whose client accepts nothing.
	writeTimeout = time.Minute
)

// selection is the files that a request names.
type selection struct {
	catalog *catalog.Catalog
	call    catalog.CallKey
	files   []catalog.FileKey
}

// operation answers a request unless it fails. ctx has the timeout of an API request.
type operation func(ctx context.Context, writer http.ResponseWriter, request *http.Request, selected selection) error

// selectFiles returns all files of call, or the one that the path names.
func selectFiles(ctx context.Context, request *http.Request, stored *catalog.Catalog, call catalog.CallKey) (selected selection, err error) {
	var id catalog.FileID
	idText := request.PathValue("file")
	if err := id.UnmarshalText([]byte(idText)); idText != "" && err != nil {
		return selected, api.NewError(api.CodeInvalidArgument, "%v", err)
	}
	selected.call = call
	selected.catalog = stored
	if selected.files, err = selected.catalog.ListFiles(ctx, call); err != nil || idText == "" {
		return selected, err
	}
	if selected.files = slices.DeleteFunc(selected.files, func(file catalog.FileKey) bool { return file.ID != id }); len(selected.files) == 0 {
		err = api.NewError(api.CodeNotFound, "the call %q has no file with the ID %s", call.ID, id)
	}
	return selected, err
}

func listFiles(ctx context.Context, writer http.ResponseWriter, request *http.Request, selected selection) error {
	after := request.URL.Query().Get("after")
	files := slices.DeleteFunc(selected.files, func(file catalog.FileKey) bool { return file.ID.String() <= after })
	entries, err := selected.catalog.ReadEntries(ctx, files[:min(len(files), pageSize)])
	if err != nil {
		return err
	}
	page := api.FilePage{Files: entries}
	if len(files) > pageSize {
		page.Next = files[pageSize-1].ID.String()
	}
	api.WriteJSON(writer, http.StatusOK, page)
	return nil
}

func deleteFiles(ctx context.Context, writer http.ResponseWriter, request *http.Request, selected selection) error {
	withheldCount, err := 0, selected.catalog.DeleteFiles(ctx, selected.files)
	if err == nil && request.PathValue("file") == "" {
		withheldCount, err = selected.catalog.DeleteWithheldFiles(ctx, selected.call)
	}
	if err != nil {
		return err
	}
	api.WriteJSON(writer, http.StatusOK, api.FileDeletion{DeletedCount: len(selected.files) + withheldCount})
	return nil
}

// downloadFile never names the sender's MIME type, so that no browser runs a file as a page of this origin.
func downloadFile(_ context.Context, writer http.ResponseWriter, request *http.Request, selected selection) error {
	entry, content, err := selected.catalog.OpenFile(request.Context(), selected.files[0])
	if errors.Is(err, fs.ErrNotExist) {
		return api.NewError(api.CodeNotFound, "the file %s has been deleted", selected.files[0].ID)
	} else if err != nil {
		return err
	}
	serveContent(writer, request, entry, "application/octet-stream", content)
	return nil
}

func serveContent(writer http.ResponseWriter, request *http.Request, entry *catalog.Entry, mimeType string, content io.ReadSeeker) {
	header := writer.Header()
	header.Set("Content-Type", mimeType)
	header.Set("Content-Disposition", mime.FormatMediaType("attachment", map[string]string{"filename": entry.Name}))
	header.Set("X-Content-Type-Options", "nosniff")
	header.Set("Cache-Control", "no-store")
	header.Set("ETag", `"`+entry.SHA256+`"`)
	if strings.Contains(request.Header.Get("Range"), ",") {
		// Each range would cost a block from the bucket. RFC 9110, section 14.2, lets a server answer with the whole file.
		request.Header.Del("Range")
	}
	http.ServeContent(writer, request, "", time.Time{}, deadlineExtender{content, http.NewResponseController(writer)})
}

// deadlineExtender gives the write that follows each read writeTimeout.
type deadlineExtender struct {
	io.ReadSeeker
	response *http.ResponseController
}

func (e deadlineExtender) Read(buffer []byte) (int, error) {
	size, err := e.ReadSeeker.Read(buffer)
	_ = e.response.SetWriteDeadline(time.Now().Add(writeTimeout)) // A closed connection fails the write.
	return size, err
}
