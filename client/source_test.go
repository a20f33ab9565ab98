package client_test

import (
	"bytes"
	"crypto/rand"
	"io"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/galewright/galewright/client"
	"github.com/galewright/galewright/internal/wire/token"
)

const progressTimeout = 30 * time.Second

// connectWithProgress returns a session and its progress events.
func connectWithProgress(t *testing.T, config client.Config) (*client.Session, <-chan client.Progress) {
	events := make(chan client.Progress, 100)
	config.Events.TransferProgressed = func(progress client.Progress) { events <- progress }
	session := mustConnect(config)
	t.Cleanup(func() { require.NoError(t, session.Close()) })
	return session, events
}

func waitForOutcome(t *testing.T, events <-chan client.Progress) client.Progress {
	t.Helper()
	for {
		select {
		case progress := <-events:
			if progress.State.IsTerminal() {
				return progress
			}
		case <-time.After(progressTimeout):
			t.Fatalf("no progress in %v", progressTimeout)
		}
	}
}

func createSourceFile(t *testing.T) string {
	path := filepath.Join(t.TempDir(), "scan.bin")
	require.NoError(t, os.WriteFile(path, []byte("first"), 0o600))
	return path
}

// gatedStore blocks SaveState while stateGate is locked, and calls beforePublish, if set, before each Publish.
type gatedStore struct {
	client.Store
	client.StoreSession
	stateGate     sync.Mutex
	beforePublish func()
}

func (s *gatedStore) OpenSession(sessionID string, role client.Role) (_ client.StoreSession, err error) {
	s.StoreSession, err = s.Store.OpenSession(sessionID, role)
	return s, err
}

func (s *gatedStore) SaveState(state []byte) error {
	s.stateGate.Lock()
	defer s.stateGate.Unlock()
	return s.StoreSession.SaveState(state)
}

func (s *gatedStore) OpenFile(
	epoch client.Epoch, id client.TransferID, info *client.FileInfo,
) (client.StoreFile, client.ChunkRanges, error) {
	file, durable, err := s.StoreSession.OpenFile(epoch, id, info)
	return gatedFile{file, s.beforePublish}, durable, err
}

type gatedFile struct {
	client.StoreFile
	beforePublish func()
}

func (f gatedFile) Publish(epoch client.Epoch) (string, error) {
	if f.beforePublish != nil {
		f.beforePublish()
	}
	return f.StoreFile.Publish(epoch)
}

// A write through a shared mapping, or within the file system's time resolution, leaves the modification time.
func TestSourceChangeWithoutANewModificationTimeIsReported(t *testing.T) {
	sessionID, path := rand.Text(), createSourceFile(t)
	modifiedAt := mustSucceed(os.Stat(path)).ModTime()
	receiverConfig := newFileConfig(sessionID, token.RoleExpert)
	receiverConfig.Store = &gatedStore{Store: client.NewDirectoryStore(t.TempDir()), beforePublish: func() {
		assert.NoError(t, os.WriteFile(path, []byte("later"), 0o600))
		assert.NoError(t, os.Chtimes(path, modifiedAt, modifiedAt))
	}}
	connectWithProgress(t, receiverConfig)
	sender, events := connectWithProgress(t, newFileConfig(sessionID, token.RoleField))
	mustSucceed(sender.SendSource(mustSucceed(client.NewFileSource(path))))
	require.True(t, waitForOutcome(t, events).SourceChanged)
}

// After a crash, an offer whose source was not stored could only fail.
func TestOfferWaitsUntilItsSourceIsStored(t *testing.T) {
	sessionID, source := rand.Text(), mustSucceed(client.NewFileSource(createSourceFile(t)))
	receiverConfig, senderConfig := newFileConfig(sessionID, token.RoleExpert), newFileConfig(sessionID, token.RoleField)
	gated := &gatedStore{Store: senderConfig.Store}
	receiverConfig.Store, senderConfig.Store = client.NewDirectoryStore(t.TempDir()), gated
	_, received := connectWithProgress(t, receiverConfig)
	sender, _ := connectWithProgress(t, senderConfig)
	require.Eventually(t, func() bool { return sender.GetStatus().Status == client.Healthy }, progressTimeout, time.Millisecond)

	gated.stateGate.Lock()
	var calls sync.WaitGroup
	calls.Go(func() { mustSucceed(sender.SendSource(source)) })
	time.Sleep(500 * time.Millisecond)
	assert.Empty(t, received, "the offer left before the state was stored")
	gated.stateGate.Unlock()
	calls.Wait()
	require.Equal(t, client.TransferCompleted, waitForOutcome(t, received).State)
}

// blockingSource reports each read on started, and returns from it once released is closed.
type blockingSource struct {
	started  chan<- struct{}
	released <-chan struct{}
}

func (s blockingSource) ReadAt([]byte, int64) (int, error) {
	select {
	case s.started <- struct{}{}:
	case <-s.released:
	}
	<-s.released
	return 0, io.ErrClosedPipe
}

func TestBlockedSourceHoldsBackNeitherOtherFilesNorDone(t *testing.T) {
	const blockedLocator, blockedSize = "blocked", 8 << 20
	sessionID, started := rand.Text(), make(chan struct{})
	receiverConfig, senderConfig := newFileConfig(sessionID, token.RoleExpert), newFileConfig(sessionID, token.RoleField)
	var isHashed atomic.Bool
	senderConfig.OpenSource = func(locator string) (io.ReaderAt, error) {
		switch {
		case locator != blockedLocator:
			return os.Open(locator)
		case isHashed.Swap(true):
			return blockingSource{started, t.Context().Done()}, nil
		}
		return bytes.NewReader(make([]byte, blockedSize)), nil
	}
	receiverConfig.Store = client.NewDirectoryStore(t.TempDir())
	connectWithProgress(t, receiverConfig)
	sender, events := connectWithProgress(t, senderConfig)
	mustSucceed(sender.SendSource(client.Source{Name: "video.bin", Size: blockedSize, Locator: blockedLocator}))
	<-started

	mustSucceed(sender.SendFile(createSourceFile(t)))
	require.Equal(t, client.TransferCompleted, waitForOutcome(t, events).State)
	require.NoError(t, sender.Leave())
	select {
	case <-sender.Done():
	case <-time.After(progressTimeout):
		t.Fatalf("Done is open %v after Leave", progressTimeout)
	}
}

func TestBlockedIncomingFilesHoldBackNoOutgoingFile(t *testing.T) {
	// This many operations of the store run at once.
	const blockedCount = 8
	sessionID, path := rand.Text(), createSourceFile(t)
	blockedConfig, otherConfig := newFileConfig(sessionID, token.RoleExpert), newFileConfig(sessionID, token.RoleField)
	var publishCount atomic.Int32
	blockedConfig.Store = &gatedStore{Store: client.NewDirectoryStore(t.TempDir()), beforePublish: func() {
		publishCount.Add(1)
		<-t.Context().Done()
	}}
	otherConfig.Store = client.NewDirectoryStore(t.TempDir())
	blocked, events := connectWithProgress(t, blockedConfig)
	other, _ := connectWithProgress(t, otherConfig)
	for range blockedCount {
		mustSucceed(other.SendFile(path))
	}
	require.Eventually(t, func() bool { return publishCount.Load() == blockedCount }, progressTimeout, time.Millisecond)
	mustSucceed(blocked.SendFile(path))
	require.Equal(t, client.TransferCompleted, waitForOutcome(t, events).State)
}

func TestSourceOnAnUnmountedDiskIsAwaited(t *testing.T) {
	sessionID := rand.Text()
	receiverConfig, senderConfig := newFileConfig(sessionID, token.RoleExpert), newFileConfig(sessionID, token.RoleField)
	var openCount atomic.Int32
	// A symbolic link to another device stands for the mount.
	mountPoint := filepath.Join(t.TempDir(), "card")
	senderConfig.OpenSource = func(locator string) (io.ReaderAt, error) {
		if assert.NoError(t, os.RemoveAll(mountPoint)); openCount.Add(1) != 2 {
			assert.NoError(t, os.Symlink("/dev", mountPoint))
		}
		return os.Open(locator)
	}
	receiverConfig.Store = client.NewDirectoryStore(t.TempDir())
	connectWithProgress(t, receiverConfig)
	sender, events := connectWithProgress(t, senderConfig)
	mustSucceed(sender.SendSource(client.Source{Name: "scan.bin", Size: 10, Locator: filepath.Join(mountPoint, "zero")}))
	require.Equal(t, client.TransferCompleted, waitForOutcome(t, events).State)
}

func TestCloseDoesNotWaitForASourceThatBlocksAtCompletion(t *testing.T) {
	sessionID, started := rand.Text(), make(chan struct{})
	receiverConfig, senderConfig := newFileConfig(sessionID, token.RoleExpert), newFileConfig(sessionID, token.RoleField)
	var isPublished atomic.Bool
	receiverConfig.Store = &gatedStore{Store: client.NewDirectoryStore(t.TempDir()), beforePublish: func() { isPublished.Store(true) }}
	senderConfig.OpenSource = func(locator string) (io.ReaderAt, error) {
		if isPublished.Load() {
			return blockingSource{started, t.Context().Done()}, nil
		}
		return os.Open(locator)
	}
	connectWithProgress(t, receiverConfig)
	sender, _ := connectWithProgress(t, senderConfig)
	mustSucceed(sender.SendFile(createSourceFile(t)))
	<-started
	go func() { _ = sender.Close() }() // The cleanup checks the result.
	select {
	case <-sender.Done():
	case <-time.After(3 * time.Second):
		t.Fatal("Close waits for the blocked source")
	}
}
