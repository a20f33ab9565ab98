package client_test

import (
	"crypto/rand"
	"errors"
	"log/slog"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/galewright/galewright/client"
	"github.com/galewright/galewright/internal/harness/testsupport"
)

var poller = testsupport.Poller{Timeout: 30 * time.Second, Interval: 10 * time.Millisecond}

// failingStore fails each state write while isFull is true.
type failingStore struct {
	client.Store
	client.StoreSession
	isFull atomic.Bool
}

func (s *failingStore) OpenSession(sessionID string, role client.Role) (_ client.StoreSession, err error) {
	s.StoreSession, err = s.Store.OpenSession(sessionID, role)
	return s, err
}

func (s *failingStore) SaveState(state []byte) error {
	if s.isFull.Load() {
		return syscall.ENOSPC
	}
	return s.StoreSession.SaveState(state)
}

func TestCloseStoresMuteOrFails(t *testing.T) {
	for _, staysFull := range []bool{false, true} {
		config := newFileConfig(rand.Text(), "field")
		store := &failingStore{Store: config.Store}
		config.Store, config.Dialer = store, offlineDialer{}
		session := mustConnect(config)
		store.isFull.Store(true)
		require.ErrorIs(t, session.SetMuted(true), syscall.ENOSPC)
		store.isFull.Store(staysFull)
		err := session.Close()
		require.Equal(t, staysFull, errors.Is(err, syscall.ENOSPC), err)

		muted := make(chan bool, 16)
		config.Events.SettingsChanged = func(settings client.Settings) { muted <- settings.Local.Muted }
		store.isFull.Store(false)
		restarted := mustConnect(config)
		require.Equal(t, err == nil, <-muted)
		require.NoError(t, restarted.Close())
	}
}

func TestReceivedFileWaitsWhileTheStateCannotBeStored(t *testing.T) {
	sessionID := rand.Text()
	config, store := newFileConfig(sessionID, "expert"), &failingStore{Store: client.NewDirectoryStore(t.TempDir())}
	config.Store = store
	receiver, _ := connectWithProgress(t, config)
	sender, events := connectWithProgress(t, newFileConfig(sessionID, "field"))
	poller.WaitUntil(t, "the session is healthy", func() bool { return receiver.GetStatus().Status == client.Healthy })
	store.isFull.Store(true)
	defer store.isFull.Store(false)
	mustSucceed(sender.SendSource(mustSucceed(client.NewFileSource(createSourceFile(t)))))
	poller.WaitUntil(t, "the file waits for the state", func() bool {
		status := receiver.GetStatus()
		return status.Reason == client.ReasonStorageBackpressure && strings.Contains(status.Detail, "save state")
	})
	for len(events) > 0 {
		require.Zero(t, (<-events).SavedBytes)
	}
	store.isFull.Store(false)
	require.Equal(t, client.TransferCompleted, waitForOutcome(t, events).State)
}

func TestStatusAndLogNameUntrustedCertificate(t *testing.T) {
	server := httptest.NewUnstartedServer(nil)
	server.Config.ErrorLog = slog.NewLogLogger(slog.DiscardHandler, slog.LevelError)
	server.StartTLS()
	defer server.Close()
	logFile := mustSucceed(os.Create(filepath.Join(t.TempDir(), "log")))
	defer logFile.Close()
	config := newFileConfig(rand.Text(), "field")
	config.URLs, config.Logger = []string{"no-scheme", server.URL}, slog.New(slog.NewTextHandler(logFile, nil))
	session := mustConnect(config)
	poller.WaitUntil(t, "the status names the cause", func() bool {
		status := session.GetStatus()
		return status.Reason == client.ReasonSignalingUnreachable && strings.Contains(status.Detail, "certificate")
	})
	require.NoError(t, session.Close())
	require.Regexp(t, "(?s)no-scheme.*certificate", string(mustSucceed(os.ReadFile(logFile.Name()))))
}

func TestStatusExplainsRefusedVideo(t *testing.T) {
	connectOffline := func(config client.Config) *client.Session {
		config.Video, config.Decoder, config.Dialer = client.VideoConfig{}, discardingDecoder{}, offlineDialer{}
		session := mustConnect(config)
		t.Cleanup(func() { require.NoError(t, session.Close()) })
		return session
	}
	field := connectOffline(newFileConfig(rand.Text(), "field"))
	h264Keyframe := client.EncodedFrame{Payload: []byte("\x00\x00\x00\x01\x67"), Keyframe: true}
	require.False(t, field.SendFrame(client.FramePlan{}, h264Keyframe))
	require.Contains(t, field.GetStatus().Detail, "the configured codec is VP8")

	_, isPlanned := field.PlanCapturedFrame(client.Capture{})
	require.False(t, isPlanned)
	require.Contains(t, field.GetStatus().Detail, "Capture.Time is zero")

	expert := connectOffline(newFileConfig(rand.Text(), "expert"))
	_, encode := expert.PlanCapturedFrame(client.Capture{Time: time.Now()})
	require.False(t, encode)
	require.Contains(t, expert.GetStatus().Detail, "only the field peer sends video")
}
