package filestore

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"errors"
	"io"
	"io/fs"
	"maps"
	"slices"
	"testing"

	"github.com/galewright/galewright/internal/peer/storage/store"
	"github.com/galewright/galewright/internal/wire"
)

const (
	testID        = wire.TransferID(7)
	testEpoch     = 2
	testChunkSize = 4
)

var content = []byte("0123456789")

type memoryDirectory struct {
	files              map[string][]byte
	readErr, commitErr error
}

func (d *memoryDirectory) ReadAt(name string, buffer []byte, offset int64) (int, error) {
	data, exists := d.files[name]
	if !exists || d.readErr != nil {
		return 0, cmp.Or(d.readErr, fs.ErrNotExist)
	}
	if length := copy(buffer, data[min(int(offset), len(data)):]); length < len(buffer) {
		return length, io.EOF
	}
	return len(buffer), nil
}

func (d *memoryDirectory) Commit(writes ...Write) error {
	if d.commitErr != nil {
		return d.commitErr
	}
	for _, write := range writes {
		data := d.files[write.Name]
		d.files[write.Name] = append(data, make([]byte, max(0, int(write.Offset)+len(write.Data)-len(data)))...)
		copy(d.files[write.Name][write.Offset:], write.Data)
	}
	return nil
}

func (d *memoryDirectory) Remove(name string) error {
	delete(d.files, name)
	return nil
}

func (d *memoryDirectory) ListNames() ([]string, error) {
	return slices.Sorted(maps.Keys(d.files)), nil
}

func (d *memoryDirectory) Hash(name string) ([]byte, error) {
	digest := sha256.Sum256(d.files[name])
	return digest[:], nil
}

func formatName(info *wire.FileInfo) []byte { return []byte(info.Name) }

func newStore() (Store, *memoryDirectory) {
	directory := &memoryDirectory{files: map[string][]byte{}}
	return Store{Directory: directory, FormatDescription: formatName}, directory
}

func expectError(t *testing.T, err, expected error) {
	t.Helper()
	if !errors.Is(err, expected) {
		t.Fatalf("error = %v, expected %v", err, expected)
	}
}

func openFile(t *testing.T, s Store) (store.File, wire.Ranges) {
	t.Helper()
	digest := sha256.Sum256(content)
	info := &wire.FileInfo{Name: "a", Size: uint64(len(content)), ChunkSize: testChunkSize, Digest: digest[:]}
	opened, durable, err := s.OpenFile(testEpoch, testID, info)
	expectError(t, err, nil)
	return opened, durable
}

func writeChunks(opened store.File, epoch wire.Epoch, data []byte) error {
	for index, chunk := range slices.Collect(slices.Chunk(data, testChunkSize)) {
		if err := opened.WriteChunk(epoch, uint32(index), chunk, sha256.Sum256(chunk)); err != nil {
			return err
		}
	}
	_, err := opened.Sync()
	return err
}

func TestReopeningExcludesDamagedAndTruncatedChunks(t *testing.T) {
	s, directory := newStore()
	opened, _ := openFile(t, s)
	expectError(t, writeChunks(opened, testEpoch, content), nil)
	directory.files[formatID(testID)+dataSuffix] = []byte("x12345678")

	opened, durable := openFile(t, s)
	if durable.CountChunks() != 1 || !durable.Contains(1) {
		t.Fatalf("durable = %v, expected only chunk 1", durable)
	}
	expectError(t, opened.Verify(), store.ErrDigestMismatch)
	_, err := opened.Publish(testEpoch)
	expectError(t, err, store.ErrDigestMismatch)

	// The durable chunk must not be overwritten.
	expectError(t, writeChunks(opened, testEpoch, []byte("0123xxxx89")), nil)
	expectError(t, opened.Verify(), nil)
}

func TestFencedWritesAreNotDurable(t *testing.T) {
	s, directory := newStore()
	opened, _ := openFile(t, s)
	expectError(t, writeChunks(opened, testEpoch-1, content), store.ErrStaleEpoch)
	directory.commitErr = store.ErrReplaced
	expectError(t, writeChunks(opened, testEpoch, content), store.ErrReplaced)
	directory.commitErr = nil
	if durable, err := opened.Sync(); err != nil || len(durable) != 0 {
		t.Fatalf("Sync() = %v, %v after a failed commit", durable, err)
	}
}

func TestRemoveFileKeepsOnlyAPublishedFile(t *testing.T) {
	s, directory := newStore()
	opened, _ := openFile(t, s)
	expectError(t, writeChunks(opened, testEpoch, content), nil)
	expectError(t, s.RemoveFile(testID), nil)
	if len(directory.files) != 0 {
		t.Fatalf("remaining files: %q", directory.files)
	}
	opened, _ = openFile(t, s)
	expectError(t, writeChunks(opened, testEpoch, content), nil)
	location, err := opened.Publish(testEpoch)
	expectError(t, errors.Join(err, s.RemoveFile(testID)), nil)
	if !bytes.Equal(directory.files[location], content) {
		t.Fatalf("published content = %q", directory.files[location])
	}
	opened, durable := openFile(t, s)
	if durable.CountChunks() != 3 {
		t.Fatalf("durable = %v after reopening a published file, expected all 3 chunks", durable)
	}
	expectError(t, opened.Verify(), nil)
}

func TestOnlyAPublishedFileWithoutDescriptionIsDescribedLater(t *testing.T) {
	s, directory := newStore()
	opened, _ := openFile(t, s)
	markerName, later := formatID(testID)+publishedSuffix, &wire.FileInfo{Name: "b"}
	expectError(t, s.AddMissingDescription(testID, later), fs.ErrNotExist)
	expectError(t, writeChunks(opened, testEpoch, content), nil)
	_, err := opened.Publish(testEpoch)
	expectError(t, err, nil)
	for _, expected := range []string{"a", "b"} {
		expectError(t, s.AddMissingDescription(testID, later), nil)
		if description := string(directory.files[markerName]); description != expected {
			t.Fatalf("description = %q, expected %q", description, expected)
		}
		directory.files[markerName] = nil
	}
}

func TestImportedSourceExistsUntilRemoved(t *testing.T) {
	s, directory := newStore()
	openFile(t, s)
	directory.files[GetSourceName(1)] = content
	ids, err := s.ListSources()
	if err != nil || !slices.Equal(ids, []wire.TransferID{1}) {
		t.Fatalf("ListSources() = %v, %v", ids, err)
	}
	expectError(t, s.RemoveSource(1), nil)
	_, err = s.OpenSource(GetSourceName(1))
	expectError(t, err, fs.ErrNotExist)
}
