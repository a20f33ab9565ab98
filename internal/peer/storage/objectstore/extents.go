package objectstore

import (
	"bytes"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"sync"

	"github.com/galewright/galewright/internal/peer/storage/store"
)

// A reader holds at most maxPendingReadCount extents of maxExtentSize bytes. A slow
// upload leaves thousands of small records, whose round trips must overlap.
const (
	maxExtentSize       = 1 << 20
	maxPendingReadCount = 8
	// MaxReadBufferSize is what the verification or the publication of one file holds.
	MaxReadBufferSize = maxPendingReadCount * maxExtentSize
)

var errObjectMissing = errors.New("an object has been deleted")

// extent is a range of bytes of an object.
type extent struct {
	key          string
	offset, size int64
}

// appendExtent merges next into the last extent if one request can read both.
func appendExtent(extents []extent, next extent) []extent {
	if len(extents) > 0 {
		last := &extents[len(extents)-1]
		if last.key == next.key && last.offset+last.size == next.offset && last.size+next.size <= maxExtentSize {
			last.size += next.size
			return extents
		}
	}
	return append(extents, next)
}

func discardContent(content io.Reader) error {
	_, err := io.Copy(io.Discard, content)
	return err
}

// readExtents passes the concatenated extents to consume. Unless their SHA-256 is expectedDigest,
// the reader fails before the last extent, so that an upload from it cannot complete.
func readExtents(ctx context.Context, bucket Bucket, extents []extent, expectedDigest []byte, consume func(io.Reader) error) error {
	if empty := sha256.Sum256(nil); len(extents) == 0 && !bytes.Equal(empty[:], expectedDigest) {
		return store.ErrDigestMismatch
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	reader, writer := io.Pipe()
	var readErr error
	var producer sync.WaitGroup
	producer.Go(func() {
		readErr = copyExtents(ctx, bucket, extents, expectedDigest, writer)
		writer.CloseWithError(readErr)
	})
	err := consume(reader)
	reader.Close()
	cancel()
	producer.Wait()
	// An HTTP client need not wrap the error of a request's body.
	if err != nil && (errors.Is(readErr, store.ErrDigestMismatch) || errors.Is(readErr, errObjectMissing)) {
		return readErr
	}
	return err
}

func copyExtents(ctx context.Context, bucket Bucket, extents []extent, expectedDigest []byte, destination io.Writer) error {
	type read struct {
		buffer []byte
		result chan error
	}
	var reads [maxPendingReadCount]read
	startRead := func(index int) {
		source, slot := extents[index], &reads[index%len(reads)]
		if int64(cap(slot.buffer)) < source.size {
			slot.buffer = make([]byte, source.size)
		}
		*slot = read{slot.buffer[:source.size], make(chan error, 1)}
		go func() { slot.result <- bucket.ReadObject(ctx, source.key, source.offset, slot.buffer) }()
	}
	for index := range min(len(extents), len(reads)) {
		startRead(index)
	}
	hash := sha256.New()
	for index, source := range extents {
		slot := &reads[index%len(reads)]
		if err := <-slot.result; errors.Is(err, fs.ErrNotExist) {
			return fmt.Errorf("%w: %s", errObjectMissing, source.key)
		} else if err != nil {
			return err
		}
		hash.Write(slot.buffer)
		if index == len(extents)-1 && !bytes.Equal(hash.Sum(nil), expectedDigest) {
			return store.ErrDigestMismatch
		}
		if _, err := destination.Write(slot.buffer); err != nil {
			return err
		}
		if next := index + len(reads); next < len(extents) {
			startRead(next)
		}
	}
	return nil
}
