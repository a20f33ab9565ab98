package filestore

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"io/fs"
	"maps"
	"slices"

	"github.com/galewright/galewright/internal/peer/storage/store"
	"github.com/galewright/galewright/internal/wire"
)

// file implements [store.File].
type file struct {
	store                 Store
	id                    wire.TransferID
	data, digests, marker entry
	info                  *wire.FileInfo
	// epoch is the newest one accepted. The directory excludes other instances.
	epoch   wire.Epoch
	durable wire.Ranges
	// wasMissing is true if the file had no digest when it was opened.
	wasMissing bool
	// unsynced holds the chunks of the next commit, by index.
	unsynced map[uint32]chunk
}

type chunk struct {
	data   []byte
	digest [sha256.Size]byte
}

// OpenFile opens an incoming file, and returns the chunks that match their stored digests:
// all, for a published file. It writes nothing, so it succeeds on full storage.
func (s Store) OpenFile(epoch wire.Epoch, id wire.TransferID, info *wire.FileInfo) (store.File, wire.Ranges, error) {
	if err := info.Validate(); err != nil {
		return nil, nil, err
	}
	f := &file{
		data: s.getEntry(id, dataSuffix), digests: s.getEntry(id, digestsSuffix),
		marker: s.getEntry(id, publishedSuffix), store: s, id: id, info: info, epoch: epoch, unsynced: map[uint32]chunk{},
	}
	if err := f.findDurableChunks(); err != nil {
		return nil, nil, err
	}
	return f, f.durable, nil
}

func (f *file) findDurableChunks() error {
	if isPublished, err := f.marker.isPresent(); isPublished || err != nil {
		f.durable = f.info.ListChunks()
		return err
	}
	digests := make([]byte, f.info.GetChunkCount()*sha256.Size)
	stored, err := f.digests.readAvailable(digests, 0)
	if err != nil {
		return err
	}
	f.wasMissing = len(stored) == 0
	buffer := make([]byte, f.info.ChunkSize)
	for index := range f.info.GetChunkCount() {
		digest := [sha256.Size]byte(digests[index*sha256.Size:])
		if digest == [sha256.Size]byte{} {
			continue
		}
		data, err := f.data.readAvailable(buffer[:f.info.GetChunkLength(index)], f.info.GetChunkOffset(index))
		if err != nil {
			return err
		}
		if sha256.Sum256(data) == digest {
			f.durable = f.durable.Add(index, index+1)
		}
	}
	return nil
}

func (f *file) WasMissing() bool { return f.wasMissing }

// WriteChunk keeps data until the next Sync.
func (f *file) WriteChunk(epoch wire.Epoch, index uint32, data []byte, digest [sha256.Size]byte) error {
	if err := f.info.ValidateChunk(index, len(data)); err != nil {
		return err
	}
	// A durable chunk may be saved, so no later write may risk it.
	if err := store.AdvanceEpoch(&f.epoch, epoch); err != nil || f.durable.Contains(index) {
		return err
	}
	f.unsynced[index] = chunk{data, digest}
	return nil
}

// Sync commits the chunks with their digests. If it fails, they count only once they are written again.
func (f *file) Sync() (wire.Ranges, error) {
	if len(f.unsynced) == 0 {
		return f.durable, nil
	}
	defer clear(f.unsynced)
	var dataWrites, digestWrites []Write
	var written wire.Ranges
	for _, index := range slices.Sorted(maps.Keys(f.unsynced)) {
		unsynced := f.unsynced[index]
		dataWrites = append(dataWrites, Write{f.data.name, f.info.GetChunkOffset(index), unsynced.data})
		digestWrites = append(digestWrites, Write{f.digests.name, int64(index) * sha256.Size, unsynced.digest[:]})
		written = written.Add(index, index+1)
	}
	if err := f.store.Directory.Commit(append(dataWrites, digestWrites...)...); err != nil {
		return nil, err
	}
	f.durable = f.durable.Union(written)
	return f.durable, nil
}

func (f *file) Verify() error {
	digest, err := f.store.Directory.Hash(f.data.name)
	if errors.Is(err, fs.ErrNotExist) {
		digest, err = sha256.New().Sum(nil), nil
	}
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
	writes := []Write{{Name: f.marker.name, Data: f.store.FormatDescription(f.info)}}
	if f.info.Size == 0 {
		writes = append(writes, Write{Name: f.data.name})
	}
	return f.data.name, f.store.Directory.Commit(writes...)
}

func (f *file) Close() error { return nil }
