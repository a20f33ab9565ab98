package chunkstore

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"errors"
	"io"
	"io/fs"
	"os"

	"github.com/galewright/galewright/internal/peer/storage/chunkstore/filesystem"
	"github.com/galewright/galewright/internal/peer/storage/store"
	"github.com/galewright/galewright/internal/wire"
)

// file implements [store.File].
type file struct {
	session *session
	id      wire.TransferID
	info    *wire.FileInfo

	fence *fence
	// writer and epoch equal those of fence until the handle is revoked.
	writer uint64
	epoch  wire.Epoch

	// partial is nil between calls, unless chunks are unsynced. Thousands of files can wait for
	// the network or the registry, and must leave the descriptors that are needed to finish one.
	partial filesystem.File
	// location is empty until the file has its final name.
	location string

	durable, unsynced wire.Ranges
	nameIsDurable     bool
	// needsRewrite is true if a sync of the unsynced chunks may have failed.
	needsRewrite bool
}

func (f *file) getDigestOffset(index uint32) int64 {
	return int64(f.info.Size) + int64(index)*sha256.Size
}

func (f *file) openPartial() (err error) {
	if f.partial == nil {
		f.partial, err = f.session.files.OpenFile(f.session.getPartialPath(f.id), os.O_RDWR)
	}
	if err != nil {
		return cmp.Or(f.checkWriter(f.epoch), err)
	}
	return nil
}

// releasePartial keeps the descriptor of unsynced chunks, because only its sync is certain to report their errors.
func (f *file) releasePartial() {
	if f.partial != nil && len(f.unsynced) == 0 {
		_ = f.partial.Close() // Durability rests on Sync alone.
		f.partial = nil
	}
}

// loadFromDisk opens or creates the partial file and finds the durable chunks.
func (f *file) loadFromDisk() (err error) {
	defer f.releasePartial()
	if err := f.loadLocation(); err != nil || f.location != "" {
		return err
	}
	if err = f.openPartial(); errors.Is(err, fs.ErrNotExist) {
		f.partial, err = f.session.files.OpenFile(f.session.getPartialPath(f.id), os.O_RDWR|os.O_CREATE)
		return err
	} else if err != nil {
		return err
	}
	if err := f.excludeEarlierWriters(); err != nil {
		return err
	}
	if err := f.recoverChunks(); err != nil {
		return err
	}
	_, err = f.Sync()
	return err
}

// filterIntactChunks returns, and passes to visit, the candidates that match their stored digest.
func (f *file) filterIntactChunks(
	candidates wire.Ranges, visit func(uint32, []byte, [sha256.Size]byte) error,
) (wire.Ranges, error) {
	digests := make([]byte, f.info.GetChunkCount()*sha256.Size)
	if _, err := f.partial.ReadAt(digests, f.getDigestOffset(0)); err != nil && !errors.Is(err, io.EOF) {
		return nil, err
	}
	var intact wire.Ranges
	buffer := make([]byte, f.info.ChunkSize)
	for index := range f.info.GetChunkCount() {
		digest := [sha256.Size]byte(digests[index*sha256.Size:])
		if digest == [sha256.Size]byte{} || !candidates.Contains(index) {
			continue
		}
		data := buffer[:f.info.GetChunkLength(index)]
		if _, err := f.partial.ReadAt(data, f.info.GetChunkOffset(index)); f.isReplaceableDamage(err) {
			continue
		} else if err != nil {
			return nil, err
		}
		if sha256.Sum256(data) != digest {
			continue
		}
		if err := visit(index, data, digest); err != nil {
			return nil, err
		}
		intact = intact.Add(index, index+1)
	}
	return intact, nil
}

func (f *file) WriteChunk(epoch wire.Epoch, index uint32, data []byte, digest [sha256.Size]byte) error {
	if err := f.info.ValidateChunk(index, len(data)); err != nil {
		return err
	}
	if f.durable.Contains(index) {
		// A durable chunk may be saved, so no later write may risk it.
		return f.checkWriter(epoch)
	}
	if err := f.modifyFenced(epoch, func() error { return f.storeChunk(index, data, digest) }); err != nil {
		return err
	}
	f.unsynced = f.unsynced.Add(index, index+1)
	return nil
}

// storeChunk needs no barrier between its writes: a chunk counts only if both survive.
func (f *file) storeChunk(index uint32, data []byte, digest [sha256.Size]byte) error {
	if _, err := f.partial.WriteAt(data, f.info.GetChunkOffset(index)); err != nil {
		return err
	}
	_, err := f.partial.WriteAt(digest[:], f.getDigestOffset(index))
	return err
}

func (f *file) Sync() (wire.Ranges, error) {
	defer f.releasePartial()
	err := f.syncChunks()
	if err = cmp.Or(f.checkWriter(f.epoch), err); err != nil {
		return nil, err
	}
	return f.durable, nil
}

func (f *file) syncChunks() error {
	if f.location != "" {
		return nil
	}
	if err := f.openPartial(); err != nil {
		return err
	}
	if f.needsRewrite && len(f.unsynced) > 0 {
		if err := f.modifyFenced(f.epoch, f.rewriteUnsyncedChunks); err != nil {
			return err
		}
	}
	if err := f.partial.Sync(); err != nil {
		f.needsRewrite = true
		return err
	}
	if !f.nameIsDurable {
		if err := f.session.files.SyncDirectory(f.session.instanceDirectory); err != nil {
			return err
		}
	}
	f.nameIsDurable, f.needsRewrite = true, false
	if len(f.unsynced) > 0 {
		f.durable, f.unsynced = f.durable.Union(f.unsynced), nil
		_ = f.writeSyncBitmap() // After a failure, the next handle only writes these chunks again.
	}
	return nil
}

// rewriteUnsyncedChunks follows a failed fsync, after which Linux marks the pages
// clean, so that another fsync would succeed without writing them.
func (f *file) rewriteUnsyncedChunks() error {
	rewritten, err := f.filterIntactChunks(f.unsynced, f.storeChunk)
	if err == nil {
		f.unsynced = rewritten
	}
	return err
}

func (f *file) Verify() error {
	if f.location != "" {
		// Publish verified the file. Since then the user may have moved or edited it.
		return nil
	}
	if err := f.openPartial(); err != nil {
		return err
	}
	err := f.verifyDigest(f.partial)
	if f.releasePartial(); err == nil {
		f.markVerified()
	}
	return err
}

func (f *file) verifyDigest(content io.ReaderAt) error {
	hash := sha256.New()
	if _, err := io.Copy(hash, io.NewSectionReader(content, 0, int64(f.info.Size))); err != nil {
		return err
	}
	if !bytes.Equal(hash.Sum(nil), f.info.Digest) {
		return store.ErrDigestMismatch
	}
	return nil
}

func (f *file) Close() error {
	if f.partial == nil {
		return nil
	}
	if err := f.partial.Close(); !errors.Is(err, fs.ErrClosed) {
		return err
	}
	return nil
}
