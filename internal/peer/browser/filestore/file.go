package filestore

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"io"
	"io/fs"

	"github.com/galewright/galewright/internal/peer/storage/store"
	"github.com/galewright/galewright/internal/wire"
)

// file implements [store.File]. It closes entries early, because Chromium charges at least 1 MiB for each open one.
type file struct {
	store                 Store
	data, digests, marker entry
	info                  *wire.FileInfo
	// epoch is the newest one accepted. The directory excludes other instances.
	epoch wire.Epoch
	// chunkDigests is the content of digests, with the digests of unsynced chunks added.
	chunkDigests      []byte
	durable, unsynced wire.Ranges
}

// OpenFile opens or creates an incoming file, and returns the chunks that match their stored digests:
// all, for a published file.
func (s Store) OpenFile(epoch wire.Epoch, id wire.TransferID, info *wire.FileInfo) (store.File, wire.Ranges, error) {
	if err := info.Validate(); err != nil {
		return nil, nil, err
	}
	f := &file{
		data: s.getEntry(id, dataSuffix), digests: s.getEntry(id, digestsSuffix),
		marker: s.getEntry(id, publishedSuffix), store: s, info: info, epoch: epoch,
		chunkDigests: make([]byte, info.GetChunkCount()*sha256.Size),
	}
	if err := errors.Join(f.findDurableChunks(), f.Close()); err != nil {
		return nil, nil, err
	}
	return f, f.durable, nil
}

func (f *file) findDurableChunks() error {
	if _, err := f.marker.ReadAt(nil, 0); !errors.Is(err, fs.ErrNotExist) {
		f.durable = f.durable.Add(0, f.info.GetChunkCount())
		return errors.Join(err, f.marker.Close())
	}
	if err := errors.Join(f.data.writeDurably(nil, 0), f.store.Directory.WriteAt(f.digests.name, nil, 0)); err != nil {
		return err
	}
	digestsSize, err := f.digests.ReadAt(f.chunkDigests, 0)
	if err != nil && !errors.Is(err, io.EOF) {
		return err
	}
	buffer := make([]byte, f.info.ChunkSize)
	for index := range f.info.GetChunkCount() {
		digest := [sha256.Size]byte(f.chunkDigests[index*sha256.Size:])
		if digest == [sha256.Size]byte{} {
			continue
		}
		length, err := f.data.ReadAt(buffer[:f.info.GetChunkLength(index)], f.info.GetChunkOffset(index))
		if err != nil && !errors.Is(err, io.EOF) {
			return err
		}
		if sha256.Sum256(buffer[:length]) == digest {
			f.durable = f.durable.Add(index, index+1)
		} else {
			clear(f.chunkDigests[index*sha256.Size:][:sha256.Size])
		}
	}
	// After a failed flush the digests are only in the page cache, until they are written again.
	return f.digests.writeDurably(f.chunkDigests[:digestsSize], 0)
}

func (f *file) WriteChunk(epoch wire.Epoch, index uint32, data []byte, digest [sha256.Size]byte) error {
	if err := f.info.ValidateChunk(index, len(data)); err != nil {
		return err
	}
	// A durable chunk may be saved, so no later write may risk it.
	if err := store.AdvanceEpoch(&f.epoch, epoch); err != nil || f.durable.Contains(index) {
		return err
	}
	if _, err := f.data.WriteAt(data, f.info.GetChunkOffset(index)); err != nil {
		return err
	}
	copy(f.chunkDigests[index*sha256.Size:], digest[:])
	f.unsynced = f.unsynced.Add(index, index+1)
	return nil
}

// Sync forgets the unsynced chunks if it fails, so they count only once they are written again.
func (f *file) Sync() (wire.Ranges, error) {
	written := f.unsynced
	if len(written) == 0 {
		return f.durable, nil
	}
	f.unsynced = nil
	start, end := written[0].Start*sha256.Size, written[len(written)-1].End*sha256.Size
	// A stored digest proves that its chunk was flushed. Reading the chunk cannot: the page cache outlasts a failed flush.
	if err := f.data.writeDurably(nil, 0); err != nil {
		for _, span := range written {
			clear(f.chunkDigests[span.Start*sha256.Size : span.End*sha256.Size])
		}
		return nil, err
	}
	digestsErr := f.digests.writeDurably(f.chunkDigests[start:end], int64(start))
	if err := errors.Join(digestsErr, f.digests.Close()); err != nil {
		return nil, err
	}
	f.durable = f.durable.Union(written)
	return f.durable, nil
}

func (f *file) Verify() error {
	digest, err := f.store.Directory.Hash(f.data.name)
	if err == nil && !bytes.Equal(digest, f.info.Digest) {
		return store.ErrDigestMismatch
	}
	return err
}

// Publish returns the name of the data file, which keeps its name.
func (f *file) Publish(epoch wire.Epoch) (string, error) {
	if err := store.AdvanceEpoch(&f.epoch, epoch); err != nil {
		return "", err
	}
	if err := store.CheckComplete(f.info, f.durable); err != nil {
		return "", err
	}
	description := f.store.FormatDescription(f.info)
	return f.data.name, errors.Join(f.Close(), f.marker.writeDurably(description, 0), f.marker.Close())
}

func (f *file) Close() error { return errors.Join(f.data.Close(), f.digests.Close()) }
