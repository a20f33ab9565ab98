// Package catalog keeps the files of calls in a bucket: where each is, who sent it, and when it is deleted.
// docs/stored-files.md specifies the keys.
package catalog

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"strconv"
	"strings"

	"golang.org/x/sync/semaphore"

	"github.com/galewright/galewright/internal/peer/storage/objectstore"
)

const (
	callsPrefix = "calls/"
	// internalPrefix is that of the bucket's own objects and, below a call's prefix, of its unfinished uploads.
	internalPrefix = ".galewright/"
	identityKey    = internalPrefix + "v1/identity"
)

// maxReadBufferTotal lets 32 large files be read at once.
const maxReadBufferTotal = 32 * objectstore.MaxReadBufferSize

// NoStorageID is the identity that a node without a bucket names.
const NoStorageID = "none"

// Catalog is safe for concurrent use, also by several processes.
type Catalog struct {
	bucket objectstore.Bucket
	// readBuffers has a unit for each byte that the verifications and publications of uploads may hold.
	readBuffers *semaphore.Weighted
}

// New returns the catalog in bucket. It sends no request.
func New(bucket objectstore.Bucket) *Catalog {
	return &Catalog{bucket, semaphore.NewWeighted(maxReadBufferTotal)}
}

// LoadIdentity returns the random ID of the bucket, which its first user creates.
func (c *Catalog) LoadIdentity(ctx context.Context) (string, error) {
	id, err := c.readObject(ctx, identityKey)
	if errors.Is(err, fs.ErrNotExist) {
		if err = c.createOnce(ctx, identityKey, []byte(rand.Text())); err == nil {
			id, err = c.readObject(ctx, identityKey)
		}
	}
	if err != nil {
		return "", err
	}
	return string(id), nil
}

func (c *Catalog) readObject(ctx context.Context, key string) ([]byte, error) {
	size, err := c.bucket.GetObjectSize(ctx, key)
	if err != nil {
		return nil, err
	}
	return objectstore.ReadObject(ctx, c.bucket, key, size)
}

// createOnce leaves an existing object as it is.
func (c *Catalog) createOnce(ctx context.Context, key string, content []byte) error {
	if err := objectstore.CreateObject(ctx, c.bucket, key, content); !errors.Is(err, fs.ErrExist) {
		return err
	}
	return nil
}

// CallKey identifies one call. Its ID alone does not, because a later call may have the same.
type CallKey struct {
	ID          string
	CreatedAtMs int64
}

// String returns CALL_ID/CREATED_AT_MS.
func (k CallKey) String() string { return fmt.Sprint(k.ID, "/", k.CreatedAtMs) }

func (k CallKey) formatPrefix() string { return callsPrefix + k.String() + "/" }

// parseCallKey reads the result of [CallKey.String] at the start of text, and returns what follows its next slash.
func parseCallKey(text string) (key CallKey, rest string, err error) {
	key.ID, text, _ = strings.Cut(text, "/")
	createdAt, rest, _ := strings.Cut(text, "/")
	key.CreatedAtMs, err = strconv.ParseInt(createdAt, 10, 64)
	return key, rest, err
}
