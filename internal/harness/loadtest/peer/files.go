package peer

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"

	"github.com/galewright/galewright/internal/harness/loadtest/calls"
	"github.com/galewright/galewright/internal/harness/loadtest/faultfs"
	"github.com/galewright/galewright/internal/harness/loadtest/history"
	"github.com/galewright/galewright/internal/peer/engine/transfer"
	"github.com/galewright/galewright/internal/peer/native"
	"github.com/galewright/galewright/internal/peer/storage/directorybucket"
	"github.com/galewright/galewright/internal/wire"
)

// fileTable holds the source files of a session and verifies the completed ones.
type fileTable struct {
	session       *Session
	verifications sync.WaitGroup

	// mutex protects the fields below.
	mutex  sync.Mutex
	byName map[string]*sourceFile
	// completedUploads holds the sender of each completed transfer of a group call.
	completedUploads map[wire.TransferID]*peer
}

// sourceFile is a file on the sender's device. It survives crashes.
type sourceFile struct {
	native.Source
	nominalSize int64
	original    content
	editCount   atomic.Int64

	sender *peer
	record *history.Instance
	// ended is done once either peer has reported a terminal state.
	ended                 context.Context
	markEnded             context.CancelFunc
	offerOnce, verifyOnce sync.Once
}

func (t *fileTable) createFile(sender *instance, nominalSize int64) *sourceFile {
	s := t.session
	// Scaling the chunks with the file keeps the chunk count, and so the rate of registry writes.
	chunkSize := int64(math.Round(wire.ChunkSize * s.profile.ByteScale))
	size := (nominalSize*chunkSize + wire.ChunkSize - 1) / wire.ChunkSize

	t.mutex.Lock()
	defer t.mutex.Unlock()
	name := fmt.Sprintf("inspection-%d.bin", len(t.byName)+1)
	file := &sourceFile{
		Source: native.Source{
			FileDescription: wire.FileDescription{Name: name}, Locator: name, Size: size, ChunkSize: uint32(chunkSize),
		},
		nominalSize: nominalSize, sender: sender.peer, record: sender.record,
		original: newContent(fmt.Sprintln(s.environment.Plan.Scenario.Seed, s.planned.Index, name), size),
	}
	file.ended, file.markEnded = context.WithCancel(context.Background())
	t.byName[name] = file
	return file
}

func (t *fileTable) findFile(name string) *sourceFile {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.byName[name]
}

func (t *fileTable) openSource(locator string) (io.ReaderAt, error) {
	if file := t.findFile(locator); file != nil {
		return file, nil
	}
	return nil, fs.ErrNotExist
}

// editSources inverts the first and the last byte of each unfinished file of sender.
func (t *fileTable) editSources(sender *peer) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for _, file := range t.byName {
		if file.sender == sender && file.ended.Err() == nil {
			file.editCount.Add(1)
		}
	}
}

func (t *fileTable) transferProgressed(progress transfer.Progress) {
	file := t.findFile(progress.File.GetName())
	if file == nil || progress.State == wire.TransferState_NO_TRANSFER_STATE {
		return
	}
	file.recordOffer(progress.ID)
	if progress.State.IsTerminal() {
		file.markEnded()
	}
	if progress.State == wire.TransferState_TRANSFER_COMPLETED {
		file.verifyOnce.Do(func() {
			t.verifications.Go(func() { t.session.environment.recordFailure(t.recordDigests(file, progress.ID)) })
		})
	}
}

// recordDigests hashes each version of the source, and the received file, which it
// then deletes. A missing file gets no digest, which the checker reports.
func (t *fileTable) recordDigests(file *sourceFile, id wire.TransferID) error {
	for editCount := range min(file.editCount.Load(), 1) + 1 {
		digest, err := computeDigest(io.NewSectionReader(file.getVersion(editCount), 0, file.Size))
		if err != nil {
			return err
		}
		file.sender.recorder.RecordSourceDigest(id, digest)
	}
	if t.session.isGroupCall() {
		t.mutex.Lock()
		defer t.mutex.Unlock()
		t.completedUploads[id] = file.sender
		return nil
	}
	path := filepath.Join(file.sender.getOther().directory, file.Name)
	received, err := os.Open(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	digest, err := computeDigest(received)
	t.session.field.recorder.RecordReceivedDigest(id, digest)
	return errors.Join(err, received.Close(), os.Remove(path))
}

// recordStoredDigests hashes the completed uploads after the run, so that it finds a later loss too.
func (t *fileTable) recordStoredDigests() error {
	if len(t.completedUploads) == 0 {
		return nil
	}
	bucket, err := directorybucket.Open(t.session.environment.StorageDirectory)
	if err != nil {
		return err
	}
	for id, sender := range t.completedUploads {
		digest, err := calls.HashStoredFile(bucket, t.session.id, sender.sessionID, id)
		if err != nil {
			return err
		} else if digest != nil {
			sender.recorder.RecordReceivedDigest(id, digest)
		}
	}
	return nil
}

func (f *sourceFile) recordOffer(id wire.TransferID) {
	f.offerOnce.Do(func() { f.record.RecordOffer(id, f.Size, f.nominalSize) })
}

func (f *sourceFile) getVersion(editCount int64) content {
	version := f.original
	version.inverted = editCount%2 == 1
	return version
}

// ReadAt implements [io.ReaderAt] on the current version.
func (f *sourceFile) ReadAt(buffer []byte, offset int64) (int, error) {
	faultfs.YieldBeforeRead()
	return f.getVersion(f.editCount.Load()).ReadAt(buffer, offset)
}
