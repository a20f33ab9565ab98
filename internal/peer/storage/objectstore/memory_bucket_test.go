package objectstore_test

import (
	"context"
	"crypto/sha256"
	"errors"
	"io"
	"io/fs"
	"strings"
	"sync"

	"github.com/galewright/galewright/internal/peer/storage/objectstore"
)

type memoryBucket struct {
	ignoresCondition bool
	mutex            sync.Mutex
	objects          map[string][]byte
}

func newMemoryBucket() *memoryBucket { return &memoryBucket{objects: map[string][]byte{}} }

func (b *memoryBucket) CreateObject(_ context.Context, key string, content io.Reader, size int64, digest [sha256.Size]byte) error {
	data, err := io.ReadAll(content)
	if err != nil {
		return err
	} else if int64(len(data)) != size || sha256.Sum256(data) != digest {
		panic("a reader has ended without an error, but its content is not the announced one")
	}
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if _, exists := b.objects[key]; exists && !b.ignoresCondition {
		return fs.ErrExist
	}
	b.objects[key] = data
	return nil
}

func (b *memoryBucket) getObject(key string) ([]byte, error) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if data, exists := b.objects[key]; exists {
		return data, nil
	}
	return nil, fs.ErrNotExist
}

func (b *memoryBucket) ReadObject(_ context.Context, key string, offset int64, buffer []byte) error {
	data, err := b.getObject(key)
	if err == nil && copy(buffer, data[offset:]) < len(buffer) {
		return io.ErrUnexpectedEOF
	}
	return err
}

func (b *memoryBucket) GetObjectSize(_ context.Context, key string) (int64, error) {
	data, err := b.getObject(key)
	return int64(len(data)), err
}

func (b *memoryBucket) ListObjects(_ context.Context, prefix string) (map[string]int64, error) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	sizes := map[string]int64{}
	for key, data := range b.objects {
		if strings.HasPrefix(key, prefix) {
			sizes[key] = int64(len(data))
		}
	}
	return sizes, nil
}

func (b *memoryBucket) DeleteObjects(_ context.Context, keys []string) error {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	for _, key := range keys {
		delete(b.objects, key)
	}
	return nil
}

func (*memoryBucket) FormatLocation(key string) string { return "memory://" + key }

var errInjected = errors.New("injected failure")

// interceptedBucket passes each request but a read to intercept, which may delay, omit or repeat it.
type interceptedBucket struct {
	objectstore.Bucket
	intercept func(key string, request func() error) error
}

func (b interceptedBucket) CreateObject(_ context.Context, key string, content io.Reader, size int64, digest [sha256.Size]byte) error {
	data, err := io.ReadAll(content)
	if err != nil {
		return err
	}
	return b.intercept(key, func() error {
		return b.Bucket.CreateObject(context.Background(), key, strings.NewReader(string(data)), size, digest)
	})
}

func (b interceptedBucket) GetObjectSize(_ context.Context, key string) (size int64, err error) {
	err = b.intercept(key, func() (err error) {
		size, err = b.Bucket.GetObjectSize(context.Background(), key)
		return err
	})
	return size, err
}

func (b interceptedBucket) ListObjects(_ context.Context, prefix string) (sizes map[string]int64, err error) {
	err = b.intercept(prefix, func() (err error) {
		sizes, err = b.Bucket.ListObjects(context.Background(), prefix)
		return err
	})
	return sizes, err
}

func (b interceptedBucket) DeleteObjects(_ context.Context, keys []string) error {
	for _, key := range keys {
		if err := b.intercept(key, func() error { return b.Bucket.DeleteObjects(context.Background(), []string{key}) }); err != nil {
			return err
		}
	}
	return nil
}
