package objectstore

import (
	"bytes"
	"context"
	"crypto/rand"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net"
	"slices"
	"sync/atomic"

	"golang.org/x/sync/errgroup"
)

// Bucket is client.Bucket, which documents the methods.
type Bucket interface {
	CreateObject(ctx context.Context, key string, content io.Reader, size int64, digest [sha256.Size]byte) error
	ReadObject(ctx context.Context, key string, offset int64, buffer []byte) error
	GetObjectSize(ctx context.Context, key string) (int64, error)
	ListObjects(ctx context.Context, prefix string) (map[string]int64, error)
	DeleteObjects(ctx context.Context, keys []string) error
	FormatLocation(key string) string
}

// ErrUnsuitableBucket means that a bucket lacks a property on which the fence depends.
var ErrUnsuitableBucket = errors.New("objectstore: the bucket is unsuitable")

// probeWriterCount is the number of concurrent creations of one key with which CheckBucket tests the condition.
// Each one can cost a second, because SeaweedFS lets a writer that finds the key locked wait that long.
const probeWriterCount = 3

// CheckBucket tries each operation, and fails with [ErrUnsuitableBucket] if bucket
// creates one key twice or does not list a new object.
func CheckBucket(ctx context.Context, bucket Bucket) (err error) {
	prefix := metadataPrefix + "probes/" + rand.Text() + "/"
	key := prefix + "probe"
	defer func() {
		if deleteErr := bucket.DeleteObjects(ctx, []string{key}); err == nil {
			err = deleteErr
		}
	}()
	var createdCount atomic.Int32
	create := func() error {
		err := CreateObject(ctx, bucket, key, []byte("probe"))
		if err == nil {
			createdCount.Add(1)
		}
		return err
	}
	var writers errgroup.Group
	for range probeWriterCount {
		writers.Go(create)
	}
	// A loser of the race may get a conflict instead of fs.ErrExist, so only the next creation counts.
	_ = writers.Wait()
	if err := create(); err != nil && !errors.Is(err, fs.ErrExist) {
		return err
	}
	if count := createdCount.Load(); count > 1 {
		return fmt.Errorf("%w: it ignores If-None-Match, and created one key %d times", ErrUnsuitableBucket, count)
	}
	sizes, err := bucket.ListObjects(ctx, prefix)
	if err != nil {
		return err
	}
	if _, isListed := sizes[key]; !isListed {
		return fmt.Errorf("%w: its listing lacks a new object", ErrUnsuitableBucket)
	}
	_, err = ReadObject(ctx, bucket, key, sizes[key])
	return err
}

// CreateObject stores the concatenation of parts without copying them. The bucket can rewind a single part, and so repeat its request.
func CreateObject(ctx context.Context, bucket Bucket, key string, parts ...[]byte) error {
	hash := sha256.New()
	for _, part := range parts {
		hash.Write(part)
	}
	var content io.Reader = new(net.Buffers(slices.Clone(parts)))
	if len(parts) == 1 {
		content = bytes.NewReader(parts[0])
	}
	return bucket.CreateObject(ctx, key, content, countBytes(parts), [sha256.Size]byte(hash.Sum(nil)))
}

func countBytes(parts [][]byte) (count int64) {
	for _, part := range parts {
		count += int64(len(part))
	}
	return count
}

// ReadObject returns the first size bytes of key.
func ReadObject(ctx context.Context, bucket Bucket, key string, size int64) ([]byte, error) {
	content := make([]byte, size)
	if size == 0 {
		return content, nil
	}
	return content, bucket.ReadObject(ctx, key, 0, content)
}
