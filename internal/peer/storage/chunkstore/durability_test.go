package chunkstore_test

import (
	"crypto/sha256"
	"fmt"
	"os"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/galewright/galewright/internal/harness/loadtest/faultfs"
	"github.com/galewright/galewright/internal/peer/storage/store"
)

// failSync writes the chunks indexes, whose sync fails.
func failSync(t *testing.T, disk *faultfs.Disk, file store.File, indexes ...uint32) {
	t.Helper()
	disk.SetFaults(faultfs.Faults{SyncFails: true})
	defer disk.SetFaults(faultfs.Faults{})
	for _, index := range indexes {
		require.NoError(t, writeChunk(file, 1, index))
	}
	_, err := file.Sync()
	require.ErrorIs(t, err, syscall.EIO)
}

// truncatePartialFile sets the size of the only partial file, without a sync.
func truncatePartialFile(t *testing.T, disk *faultfs.Disk, directory string, size int) {
	t.Helper()
	partial, err := disk.Mount().OpenFile(listMetadata(t, directory, "v1-*/*/*.part")[0], os.O_RDWR)
	require.NoError(t, err)
	require.NoError(t, partial.Truncate(int64(size)))
	require.NoError(t, partial.Close())
}

func TestNextInstanceRewritesChunksOfAFailedSync(t *testing.T) {
	indexes := []uint32{0, 1, 2, 3}
	for savedCount := range indexes {
		disk := newDisk(t.TempDir())
		session := openSession(t, disk.NewStore())
		file, _ := openFile(t, session, 1)
		saved := writeAndSync(t, file, 1, indexes[:savedCount]...)
		failSync(t, disk, file, indexes[savedCount:]...)

		disk.SetFaults(faultfs.Faults{SyncFails: true})
		_, _, err := session.OpenFile(1, transferID, newFileInfo("scan.bin", content))
		require.ErrorIs(t, err, syscall.EIO)
		disk.SetFaults(faultfs.Faults{})
		resumeAndCheck(t, disk, confirmations{durable: saved})
	}
}

func TestNextInstanceRewritesReplacedChunksOfAFailedSync(t *testing.T) {
	disk := newDisk(t.TempDir())
	session := openSession(t, disk.NewStore())
	file, _ := openFile(t, session, 1)
	writeAndSync(t, file, 1, 0, 1, 2, 3)
	_, err := disk.EditUnfinishedFiles()
	require.NoError(t, err)
	file, intact := openFile(t, session, 1)
	failSync(t, disk, file, 0, 3)
	resumeAndCheck(t, disk, confirmations{durable: intact})
}

// Earlier releases wrote no sync bitmap, and a crash can precede the first digest.
func TestPartialFileWithoutTrailerIsKeptAndRewritten(t *testing.T) {
	for _, size := range []int{len(content), len(content) + 4*sha256.Size} {
		directory := t.TempDir()
		disk := newDisk(directory)
		file, _ := openFile(t, openSession(t, disk.NewStore()), 1)
		failSync(t, disk, file, 0, 1, 2, 3)
		truncatePartialFile(t, disk, directory, size)
		resumeAndCheck(t, disk, confirmations{durable: allChunks})
	}
}

func TestTornTruncationDuringPublishLosesNoChunk(t *testing.T) {
	// The tear covers a part of one digest, several digests, or the whole trailer.
	for _, blockSize := range []int64{16, 64, 4096} {
		t.Run(fmt.Sprint(blockSize), func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				disk := newDisk(t.TempDir())
				file, _ := openFile(t, openSession(t, disk.NewStore()), 1)
				writeAndSync(t, file, 1, 0, 1, 2, 3)
				for range 2 {
					file, durable := openFile(t, openSession(t, disk.NewStore()), 1)
					require.Equal(t, allChunks, durable)
					disk.SetFaults(faultfs.Faults{SyncDelay: 2 * time.Second, TornBlockSize: blockSize})
					time.AfterFunc(time.Second, func() { require.NoError(t, disk.Crash()) })
					_, err := file.Publish(1)
					require.ErrorIs(t, err, faultfs.ErrCrashed)
				}
				resumeAndCheck(t, disk, confirmations{durable: allChunks})
			})
		})
	}
}
