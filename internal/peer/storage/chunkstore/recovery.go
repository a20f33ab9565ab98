package chunkstore

import (
	"crypto/sha256"
	"errors"
	"io"
	"syscall"

	"github.com/galewright/galewright/internal/peer/storage/store"
	"github.com/galewright/galewright/internal/wire"
)

// A chunk that reads back intact need not be on the device: after a failed fsync, Linux keeps
// its pages cached and marks them clean. So a partial file ends with a sync bitmap, whose bit
// for a chunk is set only after a successful sync. A new handle writes every other intact chunk
// again. The bitmap needs no sync of its own, because a lost bit only costs that rewrite.

func (f *file) getSyncBitmapOffset() int64 { return f.getDigestOffset(f.info.GetChunkCount()) }

func (f *file) newSyncBitmap() []byte { return make([]byte, (f.info.GetChunkCount()+7)/8) }

func (f *file) writeSyncBitmap() error {
	bitmap := f.newSyncBitmap()
	for _, span := range f.durable {
		for index := span.Start; index < span.End; index++ {
			bitmap[index/8] |= 1 << (index % 8)
		}
	}
	return f.modifyFenced(f.epoch, func() error {
		_, err := f.partial.WriteAt(bitmap, f.getSyncBitmapOffset())
		return err
	})
}

func (f *file) readSyncBitmap() (synced wire.Ranges, err error) {
	bitmap := f.newSyncBitmap()
	if _, err := f.partial.ReadAt(bitmap, f.getSyncBitmapOffset()); err != nil && !errors.Is(err, io.EOF) {
		return nil, err
	}
	for index := range f.info.GetChunkCount() {
		if bitmap[index/8]&(1<<(index%8)) != 0 {
			synced = synced.Add(index, index+1)
		}
	}
	return synced, nil
}

// recoverChunks divides the intact chunks of an existing partial file into f.durable and f.unsynced.
func (f *file) recoverChunks() error {
	intact, lacksDigests, err := f.findIntactChunks()
	if err != nil {
		return err
	}
	synced, err := f.readSyncBitmap()
	if err != nil {
		return err
	}
	f.unsynced, f.needsRewrite = intact.Subtract(synced), !lacksDigests
	f.durable = intact.Subtract(f.unsynced)
	switch {
	case lacksDigests && len(f.unsynced) > 0:
		return f.modifyFenced(f.epoch, f.rewriteContent)
	case len(synced.Subtract(intact)) > 0:
		// The bit of a damaged chunk must not apply to its replacement.
		return f.writeSyncBitmap()
	}
	return nil
}

// findIntactChunks reports lacksDigests if only the file's digest shows that all chunks are intact.
func (f *file) findIntactChunks() (intact wire.Ranges, lacksDigests bool, err error) {
	intact, err = f.filterIntactChunks(f.info.ListChunks(), func(uint32, []byte, [sha256.Size]byte) error { return nil })
	if err != nil || intact.Contains(0) {
		return intact, false, err
	}
	// Publish truncates the chunk digests. A power loss can leave the old size and zero
	// any number of their bytes, but always from the start of the first digest.
	if err = f.verifyDigest(f.partial); errors.Is(err, store.ErrDigestMismatch) || f.isReplaceableDamage(err) {
		return intact, false, nil
	}
	return f.info.ListChunks(), true, err
}

// isReplaceableDamage reports whether readErr is that of a bad block, in a file whose chunks can still be sent again.
func (f *file) isReplaceableDamage(readErr error) bool {
	return errors.Is(readErr, syscall.EIO) && !isVerified(f.session.files, f.session.getPartialPath(f.id))
}

// rewriteContent restores no chunk digest, because after an interruption an
// intact first digest would hide from findIntactChunks that others are missing.
func (f *file) rewriteContent() error {
	_, err := io.Copy(io.NewOffsetWriter(f.partial, 0), io.NewSectionReader(f.partial, 0, int64(f.info.Size)))
	return err
}
