package native

import (
	"bytes"
	"context"
	"crypto/sha256"
	"io"
	"maps"
	"net/netip"
	"path/filepath"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/galewright/galewright/internal/peer/engine/transfer"
	"github.com/galewright/galewright/internal/peer/storage/chunkstore"
	"github.com/galewright/galewright/internal/peer/storage/chunkstore/filesystem"
	"github.com/galewright/galewright/internal/platform/clock"
	"github.com/galewright/galewright/internal/platform/network"
	"github.com/galewright/galewright/internal/wire"
)

// outageDuration exceeds every timeout. Each test outlasts it, so that the abandoned calls return.
const outageDuration = time.Hour

// bubbleClock follows the virtual time of package synctest.
type bubbleClock struct{ origin time.Time }

func (c bubbleClock) Now() time.Duration { return time.Since(c.origin) }

func (bubbleClock) AfterFunc(delay time.Duration, callback func()) clock.Timer {
	return time.AfterFunc(delay, callback)
}

// emptyNetwork has no interfaces.
type emptyNetwork struct{ network.Network }

func (emptyNetwork) ListInterfaces() ([]netip.Addr, error) { return nil, nil }

// silentDialer opens sockets that receive nothing, so that a test can supply the node's messages.
type silentDialer struct{}

func (silentDialer) DialSocket(ctx context.Context, _ string, _ netip.Addr) (Socket, error) {
	return silentSocket{ctx.Done()}, nil
}

type silentSocket struct{ closed <-chan struct{} }

func (silentSocket) WriteMessage([]byte) error { return nil }
func (silentSocket) Close() error              { return nil }

func (s silentSocket) ReadMessage() ([]byte, error) {
	<-s.closed
	return nil, io.EOF
}

// delayedDisk is a source and a store's file system, whose reads and renames take delay.
type delayedDisk struct {
	filesystem.Host
	content []byte
	delay   atomic.Int64
}

func (d *delayedDisk) ReadAt(buffer []byte, offset int64) (int, error) {
	time.Sleep(time.Duration(d.delay.Load()))
	return bytes.NewReader(d.content).ReadAt(buffer, offset)
}

func (d *delayedDisk) Rename(oldPath, newPath string) error {
	time.Sleep(time.Duration(d.delay.Load()))
	return d.Host.Rename(oldPath, newPath)
}

type diskFixture struct {
	*Session
	t                     *testing.T
	directory             string
	sourceDisk, storeDisk delayedDisk
	outcomes              chan transfer.Progress
}

func runWithDisks(t *testing.T, script func(f *diskFixture)) {
	synctest.Test(t, func(t *testing.T) {
		f := &diskFixture{t: t, directory: t.TempDir(), outcomes: make(chan transfer.Progress, 10)}
		f.sourceDisk.content = make([]byte, 4*wire.ChunkSize)
		f.startInstance()
		defer time.Sleep(2 * outageDuration)
		defer func() { _ = f.Close() }() // A script checks the result where it matters.
		script(f)
	})
}

func (f *diskFixture) startInstance() {
	config := newExpertConfig(f.t, &recordingDecoder{})
	config.Clock, config.Dialer = bubbleClock{time.Now()}, silentDialer{}
	config.Access = network.NewAccess(emptyNetwork{}, config.Clock)
	config.Store = chunkstore.NewOnFileSystem(&f.storeDisk, f.directory)
	config.OpenSource = func(string) (io.ReaderAt, error) { return &f.sourceDisk, nil }
	config.Events.TransferProgressed = func(progress transfer.Progress) {
		if progress.State.IsTerminal() {
			f.outcomes <- progress
		}
	}
	var err error
	f.Session, err = Connect(f.t.Context(), config)
	require.NoError(f.t, err)
	synctest.Wait()
}

func (f *diskFixture) receiveMessage(message *wire.ServerMessage) {
	f.handleEvent(func(now time.Duration) {
		// The engine replaces a socket that gets no welcome.
		for _, id := range slices.Sorted(maps.Keys(f.sockets.open)) {
			f.engine.HandleMessage(now, id, message)
		}
	})
	synctest.Wait()
}

func (f *diskFixture) receiveRecord(record *wire.Transfer) {
	f.receiveMessage(&wire.ServerMessage{Update: &wire.Update{Version: record.Version, Transfers: []*wire.Transfer{record}}})
}

// sendSource returns the record of the offer.
func (f *diskFixture) sendSource() *wire.Transfer {
	id, err := f.SendSource(Source{FileDescription: wire.FileDescription{Name: "scan.bin"}, Size: int64(len(f.sourceDisk.content)), Whole: true})
	require.NoError(f.t, err)
	record := &wire.Transfer{Id: uint64(id), Version: 1, Sender: wire.Role_EXPERT, State: wire.TransferState_TRANSFER_ACTIVE}
	f.handleEvent(func(time.Duration) { record.File = f.engine.FindOutgoingFile(id).File })
	return record
}

// completeChangedSource completes an outgoing file that has changed, and whose reads now take delay.
func (f *diskFixture) completeChangedSource(delay time.Duration) *wire.Transfer {
	record := f.sendSource()
	record.State = wire.TransferState_TRANSFER_COMPLETED
	f.sourceDisk.content[0]++
	f.sourceDisk.delay.Store(int64(delay))
	f.receiveRecord(record)
	return record
}

// blockPublication starts the publication of an empty incoming file on a store that does not respond.
func (f *diskFixture) blockPublication() *wire.Transfer {
	record := &wire.Transfer{
		Id: 1, Version: 1, Sender: wire.Role_FIELD, State: wire.TransferState_TRANSFER_ACTIVE,
		File: &wire.FileInfo{Name: "empty.bin", ChunkSize: wire.ChunkSize, Digest: sha256.New().Sum(nil)},
	}
	f.receiveRecord(record.CloneVT())
	f.storeDisk.delay.Store(int64(outageDuration))
	record.Version, record.State = 2, wire.TransferState_TRANSFER_FINALIZING
	f.receiveRecord(record.CloneVT())
	return record
}

func TestBlockedSourceDelaysTheOutcomeOnlyUntilTheTimeout(t *testing.T) {
	runWithDisks(t, func(f *diskFixture) {
		f.completeChangedSource(outageDuration)
		time.Sleep(blockedDiskTimeout + time.Second)
		require.Len(f.t, f.outcomes, 1)
		require.Equal(f.t, wire.TransferState_TRANSFER_COMPLETED, (<-f.outcomes).State)
		f.sourceDisk.delay.Store(0)
	})
}

func TestSlowSourceIsCheckedToItsEnd(t *testing.T) {
	runWithDisks(t, func(f *diskFixture) {
		f.completeChangedSource(blockedDiskTimeout / 3)
		time.Sleep(10 * blockedDiskTimeout)
		require.Len(f.t, f.outcomes, 1)
		require.True(f.t, (<-f.outcomes).SourceChanged)
	})
}

func TestCloseLeavesABlockedCheckToTheNextInstance(t *testing.T) {
	runWithDisks(t, func(f *diskFixture) {
		record, startedAt := f.completeChangedSource(outageDuration), time.Now()
		require.NoError(f.t, f.Close())
		require.LessOrEqual(f.t, time.Since(startedAt), blockedReadTimeout)
		require.Empty(f.t, f.outcomes)

		f.sourceDisk.delay.Store(0)
		f.startInstance()
		f.receiveRecord(record)
		require.Len(f.t, f.outcomes, 1)
		require.True(f.t, (<-f.outcomes).SourceChanged)
	})
}

func TestBlockedStoreDelaysTheOutcomeOnlyUntilTheTimeout(t *testing.T) {
	runWithDisks(t, func(f *diskFixture) {
		record := f.blockPublication()
		record.Version, record.State = 3, wire.TransferState_TRANSFER_FAILED
		f.receiveRecord(record)
		time.Sleep(transfer.DiskTimeout - time.Second)
		require.Empty(f.t, f.outcomes)
		time.Sleep(2 * time.Second)
		require.Len(f.t, f.outcomes, 1)
	})
}

func TestCloseAbandonsABlockedStoreAndLosesNoFile(t *testing.T) {
	// The blocked store does not record that the transfer was finalizing, so only the tombstone tells the next instance.
	deletion := &wire.ServerMessage{Error: &wire.SocketError{Code: wire.ErrorCode_SESSION_NOT_FOUND, UnconfirmedTransfers: []uint64{1}}}
	for _, hasSessionEnded := range []bool{false, true} {
		runWithDisks(t, func(f *diskFixture) {
			startedAt := time.Now()
			if f.blockPublication(); hasSessionEnded {
				f.receiveMessage(deletion)
			}
			require.ErrorIs(f.t, f.Close(), errStoreBlocked)
			require.Less(f.t, time.Since(startedAt), blockedDiskTimeout+time.Second)

			f.storeDisk.delay.Store(0)
			f.startInstance()
			f.receiveMessage(deletion)
			require.NoError(f.t, f.Close())
			time.Sleep(outageDuration)
			published, err := filepath.Glob(filepath.Join(f.directory, "empty*"))
			require.NoError(f.t, err)
			require.Len(f.t, published, 1)
		})
	}
}

func TestProgressBuildsNoBacklogOnASlowStore(t *testing.T) {
	const writeTime, chunkCount = 3 * time.Second, 60
	runWithDisks(t, func(f *diskFixture) {
		f.sourceDisk.content = make([]byte, chunkCount*wire.ChunkSize)
		record := f.sendSource()
		f.storeDisk.delay.Store(int64(writeTime))
		for index := range uint32(chunkCount) {
			record.Version, record.Saved = record.Version+1, wire.Ranges{}.Add(0, index+1)
			f.receiveRecord(record.CloneVT())
			time.Sleep(time.Second)
		}
		require.Greater(f.t, int(f.storage.stateSequence.Load()), chunkCount, "not every record reached the engine")
		// A report is two tasks, and waits for at most two writes.
		require.LessOrEqual(f.t, f.application.transfers.countTasks(), 2*2*int(writeTime/time.Second))
	})
}
