package catalog

import (
	"context"
	"errors"
	"io"
	"io/fs"

	"github.com/galewright/galewright/internal/peer/storage/objectstore"
)

// blockSize is that of one request of a reader, and of its buffer.
const blockSize = 1 << 20

// OpenFile returns a reader for sequential use. Both fail with [fs.ErrNotExist] for a deleted file, and any other
// failure wraps store.ErrUnreadable.
func (c *Catalog) OpenFile(ctx context.Context, file FileKey) (*Entry, *io.SectionReader, error) {
	entry, err := c.ReadEntry(ctx, file)
	if err != nil {
		return nil, nil, wrapReadError(err)
	}
	return c.openContent(ctx, entry)
}

func (c *Catalog) openContent(ctx context.Context, entry *Entry) (*Entry, *io.SectionReader, error) {
	if _, err := c.bucket.GetObjectSize(ctx, entry.Key); err != nil {
		return nil, nil, wrapReadError(err)
	}
	return entry, io.NewSectionReader(&blockReader{ctx: ctx, bucket: c.bucket, entry: entry}, 0, int64(entry.Size)), nil
}

func wrapReadError(err error) error {
	if errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return objectstore.WrapBucketError(err)
}

// blockReader serves reads within the content of entry.
type blockReader struct {
	ctx    context.Context
	bucket objectstore.Bucket
	entry  *Entry
	// block holds the bytes from blockOffset.
	block       []byte
	blockOffset int64
}

func (r *blockReader) ReadAt(buffer []byte, offset int64) (readSize int, err error) {
	for readSize < len(buffer) {
		if offset < r.blockOffset || offset >= r.blockOffset+int64(len(r.block)) {
			if err := r.loadBlock(offset); err != nil {
				return readSize, err
			}
		}
		copiedSize := copy(buffer[readSize:], r.block[offset-r.blockOffset:])
		readSize, offset = readSize+copiedSize, offset+int64(copiedSize)
	}
	return readSize, nil
}

func (r *blockReader) loadBlock(offset int64) error {
	size := min(blockSize, int64(r.entry.Size)-offset)
	if int64(cap(r.block)) < size {
		r.block = make([]byte, size)
	}
	r.block, r.blockOffset = r.block[:size], offset
	err := r.bucket.ReadObject(r.ctx, r.entry.Key, offset, r.block)
	if err != nil {
		r.block = r.block[:0]
	}
	return wrapReadError(err)
}
