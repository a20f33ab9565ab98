package client

import (
	"context"
	"crypto/sha256"
	"io"

	"github.com/galewright/galewright/internal/peer/storage/objectstore"
)

// ErrUnsuitableBucket means that a Bucket creates one key twice, or does not list a new object.
var ErrUnsuitableBucket = objectstore.ErrUnsuitableBucket

// NewObjectStore checks bucket and returns a Store that keeps files and state in it. A peer that restarts with the same
// bucket continues its transfers, also on another machine. docs/object-storage.md states the keys and the limits.
func NewObjectStore(ctx context.Context, bucket Bucket) (Store, error) {
	if err := objectstore.CheckBucket(ctx, bucket); err != nil {
		return nil, err
	}
	return exportedStore{Store: objectstore.New(bucket)}, nil
}

// Bucket is an object storage, such as that of package s3bucket. It is safe for concurrent use, and each method sees
// every change that has completed. A method that makes no progress must fail. The error for an absent key wraps fs.ErrNotExist.
type Bucket interface {
	// CreateObject atomically and durably stores the size bytes of content, whose SHA-256 is digest.
	// It stores nothing if content fails. If key exists, it changes nothing and its error wraps fs.ErrExist.
	CreateObject(ctx context.Context, key string, content io.Reader, size int64, digest [sha256.Size]byte) error
	// ReadObject fills buffer, which is not empty, with the bytes of key from offset.
	ReadObject(ctx context.Context, key string, offset int64, buffer []byte) error
	GetObjectSize(ctx context.Context, key string) (int64, error)
	// ListObjects returns the size of each object whose key begins with prefix, which ends in a slash.
	ListObjects(ctx context.Context, prefix string) (map[string]int64, error)
	// DeleteObjects ignores absent keys.
	DeleteObjects(ctx context.Context, keys []string) error
	// FormatLocation returns the name under which users find key, such as a URL.
	FormatLocation(key string) string
}
