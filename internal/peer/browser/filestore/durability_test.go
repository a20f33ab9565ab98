package filestore

import (
	"errors"
	"testing"

	"github.com/galewright/galewright/internal/peer/engine/transfer"
	"github.com/galewright/galewright/internal/peer/storage/store"
	"github.com/galewright/galewright/internal/peer/storage/transferio"
)

var errDevice = errors.New("injected device error")

func TestReloadAfterAFailedCommitReportsNoChunk(t *testing.T) {
	for _, replacesDamagedChunks := range []bool{false, true} {
		s, directory := newStore()
		opened, _ := openFile(t, s)
		if replacesDamagedChunks {
			expectError(t, writeChunks(opened, testEpoch, content), nil)
			clear(directory.files[formatID(testID)+dataSuffix])
			opened, _ = openFile(t, s)
		}
		directory.commitErr = errDevice
		expectError(t, writeChunks(opened, testEpoch, content), errDevice)
		if _, reported := openFile(t, s); len(reported) > 0 {
			t.Errorf("replacesDamagedChunks %t: chunks %v were reported", replacesDamagedChunks, reported)
		}
	}
}

func TestUnreadableStorageRemovesNothing(t *testing.T) {
	s, directory := newStore()
	opened, _ := openFile(t, s)
	expectError(t, writeChunks(opened, testEpoch, content), nil)
	directory.readErr = store.ErrUnreadable
	expectError(t, s.RemoveFile(testID), store.ErrUnreadable)
	directory.readErr = nil
	if _, durable := openFile(t, s); durable.CountChunks() != 3 {
		t.Fatalf("durable = %v, expected all 3 chunks", durable)
	}
}

func TestOnlyAFileThatIsMissingWithSavedChunksIsLost(t *testing.T) {
	s, directory := newStore()
	opened, _ := openFile(t, s)
	expectError(t, writeChunks(opened, testEpoch, content), nil)
	reopenFile := func(hasSavedChunks bool) error {
		return transferio.NewExecutor(s, nil).Execute(transfer.Operation{
			Kind: transfer.OpenFile, Transfer: testID, File: opened.(*file).info, HasSavedChunks: hasSavedChunks,
		}).Err
	}
	clear(directory.files[formatID(testID)+dataSuffix])
	expectError(t, reopenFile(true), nil)
	clear(directory.files)
	expectError(t, reopenFile(false), nil)
	expectError(t, reopenFile(true), transfer.ErrChunksLost)
}
