package chunkstore_test

import (
	"path/filepath"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/galewright/galewright/internal/harness/loadtest/faultfs"
	"github.com/galewright/galewright/internal/peer/storage/chunkstore"
	"github.com/galewright/galewright/internal/peer/storage/chunkstore/filesystem"
	"github.com/galewright/galewright/internal/peer/storage/store"
	"github.com/galewright/galewright/internal/wire"
)

// confirmations holds what a store confirmed before it was interrupted.
type confirmations struct {
	storeID  string
	state    string
	durable  wire.Ranges
	location string
}

// receiveUntilError runs a whole session and stops at the first error.
func receiveUntilError(opened store.Store) (confirmed confirmations) {
	session, err := opened.OpenSession("../session", wire.Role_EXPERT)
	if err != nil {
		return confirmed
	}
	confirmed.storeID, _ = session.GetIdentity()
	if session.SaveState([]byte("muted")) != nil {
		return confirmed
	}
	confirmed.state = "muted"
	file, _, err := session.OpenFile(1, transferID, newFileInfo("scan.bin", content))
	if err != nil {
		return confirmed
	}
	defer file.Close()
	for _, index := range []uint32{3, 0, 2, 1} {
		if writeChunk(file, 1, index) != nil {
			return confirmed
		}
		durable, err := file.Sync()
		if err != nil {
			return confirmed
		}
		confirmed.durable = durable
	}
	confirmed.location, _ = file.Publish(1)
	return confirmed
}

// resumeAndCheck requires that nothing confirmed was lost and that one file is published.
func resumeAndCheck(t *testing.T, disk *faultfs.Disk, confirmed confirmations) {
	session := openSession(t, disk.NewStore())
	if storeID, startCount := session.GetIdentity(); confirmed.storeID != "" {
		require.Equal(t, confirmed.storeID, storeID)
		require.Greater(t, startCount, uint64(1))
	}
	state, err := session.LoadState()
	require.NoError(t, err)
	require.Contains(t, []string{confirmed.state, "muted"}, string(state))
	file, durable := openFile(t, session, 2)
	require.Empty(t, confirmed.durable.Subtract(durable))
	require.Empty(t, durable.Subtract(disk.ListDurableChunks(transferID)))
	writeAndSync(t, file, 2, 0, 1, 2, 3)
	location := publishAndCompare(t, file, 2)
	require.Equal(t, "scan.bin", filepath.Base(location))
	require.NoError(t, disk.Crash())
	requireFileContent(t, location, content)
}

// A crash during a sync loses the changes before it, and a takeover keeps them.
func TestInterruptionDuringEverySync(t *testing.T) {
	for _, isCrash := range []bool{true, false} {
		var confirmed confirmations
		for syncCount := time.Duration(0); confirmed.location == ""; syncCount++ {
			require.Less(t, int(syncCount), 20)
			synctest.Test(t, func(t *testing.T) {
				disk := newDisk(t.TempDir())
				disk.SetFaults(faultfs.Faults{SyncDelay: time.Second})
				result := make(chan confirmations)
				go func() { result <- receiveUntilError(disk.NewStore()) }()
				time.Sleep(syncCount*time.Second + time.Second/2)
				disk.SetFaults(faultfs.Faults{})
				if isCrash {
					require.NoError(t, disk.Crash())
				} else {
					openSession(t, disk.NewStore())
				}
				if confirmed = <-result; confirmed.location != "" {
					requireFileContent(t, confirmed.location, content)
				}
				resumeAndCheck(t, disk, confirmed)
			})
		}
	}
}

func TestFullDiskFailsWritesAndLosesNothing(t *testing.T) {
	disk := newDisk(t.TempDir())
	session := openSession(t, disk.NewStore())
	require.NoError(t, session.SaveState([]byte("muted")))
	file, _ := openFile(t, session, 1)
	saved := writeAndSync(t, file, 1, 0)

	disk.SetFaults(faultfs.Faults{Full: true})
	require.ErrorIs(t, writeChunk(file, 1, 1), syscall.ENOSPC)
	require.ErrorIs(t, session.SaveState([]byte("unmuted")), syscall.ENOSPC)
	require.Equal(t, saved, writeAndSync(t, file, 1))
	require.NoError(t, disk.Crash())
	_, durable := openFile(t, openSession(t, disk.NewStore()), 2)
	require.Equal(t, saved, durable)

	disk.SetFaults(faultfs.Faults{})
	resumeAndCheck(t, disk, confirmations{state: "muted", durable: saved})
}

func TestDamagedChunksAreDetectedAndCanBeReplaced(t *testing.T) {
	disk := newDisk(t.TempDir())
	session := openSession(t, disk.NewStore())
	file, _ := openFile(t, session, 1)
	writeAndSync(t, file, 1, 0, 1, 2, 3)
	_, err := disk.EditUnfinishedFiles()
	require.NoError(t, err)
	require.ErrorIs(t, file.Verify(), store.ErrDigestMismatch)

	file, durable := openFile(t, session, 1)
	require.Equal(t, wire.Ranges{{Start: 1, End: 3}}, durable)
	writeAndSync(t, file, 1, 0, 3)
	publishAndCompare(t, file, 1)
}

func TestDamageAfterVerifyIsNotPublished(t *testing.T) {
	directory := t.TempDir()
	disk := newDisk(directory)
	file, _ := openFile(t, openSession(t, disk.NewStore()), 1)
	writeAndSync(t, file, 1, 0, 1, 2, 3)
	require.NoError(t, file.Verify())
	_, err := disk.EditUnfinishedFiles()
	require.NoError(t, err)
	_, err = file.Publish(1)
	require.ErrorIs(t, err, store.ErrDigestMismatch)
	require.NoFileExists(t, filepath.Join(directory, "scan.bin"))
}

// failingSyncFileSystem makes the first Sync of each file fail and lose the first chunk.
type failingSyncFileSystem struct{ filesystem.Host }

func (s failingSyncFileSystem) OpenFile(path string, flags int) (filesystem.File, error) {
	file, err := s.Host.OpenFile(path, flags)
	if err != nil {
		return nil, err
	}
	return &failingSyncFile{File: file}, nil
}

type failingSyncFile struct {
	filesystem.File
	hasFailed bool
}

func (f *failingSyncFile) Sync() error {
	if f.hasFailed {
		return f.File.Sync()
	}
	f.hasFailed = true
	_, _ = f.WriteAt(make([]byte, chunkSize), 0)
	return syscall.EIO
}

func TestChunkLostByAFailedSyncIsNotReportedDurable(t *testing.T) {
	file, _ := openFile(t, openSession(t, chunkstore.NewOnFileSystem(failingSyncFileSystem{}, t.TempDir())), 1)
	require.NoError(t, writeChunk(file, 1, 0))
	require.NoError(t, writeChunk(file, 1, 1))
	_, err := file.Sync()
	require.ErrorIs(t, err, syscall.EIO)
	require.Equal(t, wire.Ranges{{Start: 1, End: 2}}, writeAndSync(t, file, 1))
}
