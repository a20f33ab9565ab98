package chunkstore_test

import (
	"bufio"
	"fmt"
	"io"
	"os"
	"os/exec"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/galewright/galewright/internal/harness/loadtest/faultfs"
	"github.com/galewright/galewright/internal/peer/storage/chunkstore"
	"github.com/galewright/galewright/internal/peer/storage/store"
	"github.com/galewright/galewright/internal/wire"
)

func newDisk(directory string) *faultfs.Disk {
	return faultfs.NewDisk(directory, faultfs.Options{SkipDeviceSync: true})
}

// startBlockedWrite runs operation up to its first write. finish runs the rest.
func startBlockedWrite(disk *faultfs.Disk, operation func() error) (finish func() error) {
	blocked, release := disk.BlockNextWrite()
	result := make(chan error)
	go func() { result <- operation() }()
	<-blocked
	return func() error {
		release()
		return <-result
	}
}

func TestOlderEpochIsRejected(t *testing.T) {
	session := openSession(t, chunkstore.New(t.TempDir()))
	file, _ := openFile(t, session, 1)
	writeAndSync(t, file, 3, 0, 1, 2)
	require.ErrorIs(t, writeChunk(file, 2, 0), store.ErrStaleEpoch)
	require.ErrorIs(t, writeChunk(file, 2, 3), store.ErrStaleEpoch)
	_, _, err := session.OpenFile(2, transferID, newFileInfo("scan.bin", content))
	require.ErrorIs(t, err, store.ErrStaleEpoch)
	writeAndSync(t, file, 3, 3)
	_, err = file.Publish(2)
	require.ErrorIs(t, err, store.ErrStaleEpoch)
	publishAndCompare(t, file, 3)
}

func TestReplacedInstanceCanChangeNothing(t *testing.T) {
	directory := t.TempDir()
	old := openSession(t, chunkstore.New(directory))
	oldFile, _ := openFile(t, old, 1)
	saved := writeAndSync(t, oldFile, 1, 0)
	current := openSession(t, chunkstore.New(directory))

	_, syncErr := oldFile.Sync()
	_, publishErr := oldFile.Publish(9)
	writeErr := writeChunk(oldFile, 9, 1)
	_, loadErr := old.LoadState()
	_, _, openErr := old.OpenFile(9, transferID, newFileInfo("scan.bin", content))
	for index, err := range []error{
		syncErr, publishErr, writeErr, loadErr, openErr, old.SaveState(nil), old.RemoveFile(transferID),
	} {
		require.ErrorIs(t, err, store.ErrReplaced, "operation %d", index)
	}
	_, durable := openFile(t, current, 2)
	require.Equal(t, saved, durable)
}

func TestBlockedChunkWriteReleasedAfterTakeover(t *testing.T) {
	for _, isNewInstance := range []bool{true, false} {
		disk := newDisk(t.TempDir())
		session := openSession(t, disk.NewStore())
		oldFile, _ := openFile(t, session, 1)
		saved := writeAndSync(t, oldFile, 1, 0)
		finish := startBlockedWrite(disk, func() error { return writeText(oldFile, 1, 1, "late") })

		if isNewInstance {
			session = openSession(t, disk.NewStore())
		}
		file, durable := openFile(t, session, 2)
		require.Equal(t, saved, durable)
		writeAndSync(t, file, 2, 1, 2, 3)
		require.NoError(t, finish())
		_, err := oldFile.Sync()
		require.Error(t, err)
		publishAndCompare(t, file, 2)
	}
}

func TestBlockedStateWriteReleasedAfterTakeover(t *testing.T) {
	disk := newDisk(t.TempDir())
	old := openSession(t, disk.NewStore())
	finish := startBlockedWrite(disk, func() error { return old.SaveState([]byte("old")) })
	current := openSession(t, disk.NewStore())
	require.NoError(t, current.SaveState([]byte("new")))
	require.ErrorIs(t, finish(), store.ErrReplaced)
	state, err := current.LoadState()
	require.NoError(t, err)
	require.Equal(t, "new", string(state))
}

// runOldWriter is the child process. Its write stays blocked until its input ends.
func runOldWriter(t *testing.T, directory string) {
	disk := newDisk(directory)
	file, _ := openFile(t, openSession(t, disk.NewStore()), 1)
	writeAndSync(t, file, 1, 0)
	finish := startBlockedWrite(disk, func() error { return writeText(file, 1, 1, "late") })
	fmt.Println("blocked")
	_, _ = io.Copy(io.Discard, os.Stdin)
	require.NoError(t, finish())
	require.ErrorIs(t, writeText(file, 1, 2, "late"), store.ErrReplaced)
}

func TestBlockedWriteInAnotherProcess(t *testing.T) {
	const directoryVariable = "CHUNKSTORE_OLD_WRITER_DIRECTORY"
	if directory := os.Getenv(directoryVariable); directory != "" {
		runOldWriter(t, directory)
		return
	}
	directory := t.TempDir()
	child := exec.CommandContext(t.Context(), os.Args[0], "-test.run=^"+t.Name()+"$")
	child.Env = append(os.Environ(), directoryVariable+"="+directory)
	input, err := child.StdinPipe()
	require.NoError(t, err)
	output, err := child.StdoutPipe()
	require.NoError(t, err)
	require.NoError(t, child.Start())
	line, _ := bufio.NewReader(output).ReadString('\n')
	require.Equal(t, "blocked\n", line)

	file, durable := openFile(t, openSession(t, chunkstore.New(directory)), 2)
	require.Equal(t, wire.Ranges{{Start: 0, End: 1}}, durable)
	writeAndSync(t, file, 2, 1, 2, 3)
	location := publishAndCompare(t, file, 2)
	require.NoError(t, input.Close())
	report, _ := io.ReadAll(output)
	require.NoError(t, child.Wait(), string(report))
	requireFileContent(t, location, content)
}
