package calls

import (
	"context"
	"crypto/sha256"
	"errors"
	"io"
	"io/fs"

	"github.com/galewright/galewright/internal/peer/storage/objectstore"
	"github.com/galewright/galewright/internal/server/catalog"
	"github.com/galewright/galewright/internal/wire"
)

// HashStoredFile returns the SHA-256 of what a download of an upload would give, or nil if the catalog lacks it.
func HashStoredFile(bucket objectstore.Bucket, callID, legID string, id wire.TransferID) ([]byte, error) {
	ctx, stored := context.Background(), catalog.New(bucket)
	files, err := stored.ListFiles(ctx, catalog.CallKey{ID: callID})
	for _, file := range files {
		if file.ID != catalog.DeriveFileID(legID, id) {
			continue
		}
		hash := sha256.New()
		_, content, err := stored.OpenFile(ctx, file)
		if errors.Is(err, fs.ErrNotExist) {
			return nil, nil
		} else if err == nil {
			_, err = io.Copy(hash, content)
		}
		return hash.Sum(nil), err
	}
	return nil, err
}
