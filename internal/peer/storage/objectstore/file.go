package objectstore

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"

	"github.com/galewright/galewright/internal/peer/storage/store"
	"github.com/galewright/galewright/internal/wire"
)

// file implements [store.File].
type file struct {
	log       *recordLog
	sessionID string
	id        wire.TransferID
	info      *wire.FileInfo
	fence     *transferFence
	// retainsChunks is that of [Options].
	retainsChunks bool

	durable  wire.Ranges
	unsynced map[uint32][]byte
}

// computeHash omits the file's path, because a caller may reopen the file with another directory to withhold it.
func (f *file) computeHash() uint64 {
	digest := sha256.Sum256(fmt.Appendf(nil, "%x %d", f.info.Digest, f.info.ChunkSize))
	return binary.BigEndian.Uint64(digest[:])
}

// listRecords omits the records of another file with the same transfer ID.
func (f *file) listRecords() []*record {
	fileHash := f.computeHash()
	return slices.DeleteFunc(f.log.listRecords(f.id), func(r *record) bool { return r.fileHash != fileHash })
}

func (f *file) appendRecord(r *record, content ...[]byte) error {
	r.transfer, r.fileHash = f.id, f.computeHash()
	return f.log.appendRecord(r, content...)
}

// runAsWriter runs operation atomically with the check that the handle is the transfer's newest.
func (f *file) runAsWriter(operation func() error) error {
	f.fence.mutex.Lock()
	defer f.fence.mutex.Unlock()
	if err := f.log.checkOpen(); err != nil {
		return err
	}
	if f.fence.writer != f {
		return fmt.Errorf("%w: transfer %s was reopened or removed", store.ErrStaleEpoch, f.id)
	}
	return operation()
}

func (f *file) WriteChunk(epoch wire.Epoch, index uint32, data []byte, _ [sha256.Size]byte) error {
	if err := f.info.ValidateChunk(index, len(data)); err != nil {
		return err
	}
	return f.runAsWriter(func() error {
		err := store.AdvanceEpoch(&f.fence.epoch, epoch)
		// A durable chunk may be saved, so no later record may override it.
		if err == nil && !f.durable.Contains(index) {
			if f.unsynced[index] = data; !f.retainsChunks {
				f.unsynced[index] = bytes.Clone(data)
			}
		}
		return err
	})
}

func (f *file) Sync() (wire.Ranges, error) {
	if err := f.runAsWriter(f.syncLocked); err != nil {
		return nil, err
	}
	return f.durable, nil
}

func (f *file) syncLocked() error {
	var unsynced wire.Ranges
	for _, index := range slices.Sorted(maps.Keys(f.unsynced)) {
		unsynced = unsynced.Add(index, index+1)
	}
	for chunks := range slices.Chunk(unsynced, maxRangeCount) {
		var content [][]byte
		for _, run := range chunks {
			for index := run.Start; index < run.End; index++ {
				content = append(content, f.unsynced[index])
			}
		}
		if err := f.appendRecord(&record{kind: kindChunks, chunks: chunks}, content...); err != nil {
			return err
		}
		f.durable = f.durable.Union(chunks)
		maps.DeleteFunc(f.unsynced, func(index uint32, _ []byte) bool { return chunks.Contains(index) })
	}
	return nil
}

// listChunkRecords omits records whose size is not that of their chunks.
func (f *file) listChunkRecords() []*record {
	return slices.DeleteFunc(f.listRecords(), func(r *record) bool {
		return r.kind != kindChunks || len(r.chunks.Subtract(f.info.ListChunks())) > 0 ||
			r.chunks.CountBytes(f.info) != uint64(r.size)
	})
}

// listExtents returns where the file's bytes are, in order. Of two records with
// one chunk the later counts, because the write of the earlier one has failed.
func (f *file) listExtents() ([]extent, error) {
	byChunk := make([]extent, f.info.GetChunkCount())
	for _, r := range f.listChunkRecords() {
		next := extent{key: f.log.formatKey(r)}
		for _, run := range r.chunks {
			for index := run.Start; index < run.End; index++ {
				next.offset, next.size = next.offset+next.size, int64(f.info.GetChunkLength(index))
				byChunk[index] = next
			}
		}
	}
	var extents []extent
	for index, chunk := range byChunk {
		if chunk.key == "" {
			return nil, fmt.Errorf("%w: chunk %d is not stored", store.ErrDigestMismatch, index)
		}
		extents = appendExtent(extents, chunk)
	}
	return extents, nil
}

// readContent passes the bytes of the chunk records to consume.
func (f *file) readContent(consume func(io.Reader) error) error {
	if err := f.syncLocked(); err != nil {
		return err
	}
	extents, err := f.listExtents()
	if err != nil {
		return err
	}
	switch err = readExtents(f.log.ctx, f.log.bucket, extents, f.info.Digest, consume); {
	case err == nil, errors.Is(err, store.ErrDigestMismatch):
		return err
	case errors.Is(err, errObjectMissing):
		return cmp.Or(f.log.checkOwner(), fmt.Errorf("%w: %w", store.ErrDigestMismatch, err))
	}
	return WrapBucketError(err)
}

// ReadContent returns the verified bytes of opened, which is a complete and unpublished file of a [Store].
func ReadContent(opened store.File) ([]byte, error) {
	f := opened.(*file)
	content := bytes.NewBuffer(make([]byte, 0, f.info.Size+bytes.MinRead))
	err := f.runAsWriter(func() error {
		if err := f.log.checkOwner(); err != nil {
			return err
		}
		return f.readContent(func(reader io.Reader) error {
			_, err := content.ReadFrom(reader)
			return err
		})
	})
	return content.Bytes(), err
}

func (f *file) Verify() error {
	return f.runAsWriter(func() error {
		if findRecord(f.listRecords(), kindLocation) != nil {
			// The publication verified the file. Since then the user may have moved or edited it.
			return nil
		}
		return f.readContent(discardContent)
	})
}

func (f *file) Close() error {
	f.unsynced = map[uint32][]byte{}
	return nil
}
