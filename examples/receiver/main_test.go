package main

import (
	"context"
	"errors"
	"net/http"
	"net/http/httptest"
	"net/netip"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	standardwebhooks "github.com/standard-webhooks/standard-webhooks/libraries/go"
	"github.com/stretchr/testify/require"

	"github.com/galewright/galewright/client"
	"github.com/galewright/galewright/internal/harness/signalingtest"
	"github.com/galewright/galewright/internal/harness/testsupport"
	"github.com/galewright/galewright/internal/server/admin"
	"github.com/galewright/galewright/internal/server/admin/webhook"
	"github.com/galewright/galewright/internal/server/signaling"
	"github.com/galewright/galewright/internal/wire"
	"github.com/galewright/galewright/internal/wire/token"
)

const sessionID = "blade-17.upload"

// fixture is a cluster whose webhooks reach a pool.
type fixture struct {
	pool        *receiverPool
	cluster     *signalingtest.Cluster
	endpointURL string
	fieldStore  client.Store
}

func startFixture(t *testing.T, idleTimeout time.Duration, dialer client.Dialer) fixture {
	const apiKey = "full-0123456789abcdef0123456789abcdef"
	secret, adminListener := webhook.GenerateSecret(), testsupport.Listen(t)
	verifier, err := standardwebhooks.NewWebhook(secret)
	require.NoError(t, err)
	pool := &receiverPool{
		adminURL: "http://" + adminListener.Addr().String(), apiKey: apiKey,
		outputDirectory: t.TempDir(), idleTimeout: idleTimeout, dialer: dialer,
	}
	t.Cleanup(pool.receivers.Wait)
	require.NoError(t, pool.resumeReceivers(t.Context()))
	endpoint := httptest.NewUnstartedServer(newWebhookHandler(t.Context(), verifier, ".upload", pool))
	t.Cleanup(endpoint.Close)
	server, err := admin.NewServer(admin.Config{
		Listener: adminListener, WebhookURL: "http://" + endpoint.Listener.Addr().String(),
		Secrets: admin.Secrets{APIKeys: []string{apiKey}, WebhookSecrets: []string{secret}},
	})
	require.NoError(t, err)
	t.Cleanup(server.Close)
	cluster := signalingtest.StartWith(t, func(config signaling.Config) (*signaling.Node, error) {
		return server.StartSignaling(config)
	}, 1)
	cluster.StartRelay("relay")
	pool.urls = []string{cluster.GetURL(1)}
	endpoint.Start()
	return fixture{pool, cluster, endpoint.URL, client.NewDirectoryStore(t.TempDir())}
}

// sendFile starts a field peer that offers a file with name as its name and content.
func (f fixture) sendFile(t *testing.T, name string) *client.Session {
	field, err := client.Connect(t.Context(), client.Config{
		URLs: f.pool.urls, Token: client.StaticToken(f.cluster.IssueToken(sessionID, token.RoleField, time.Now())),
		Store: f.fieldStore, Video: client.VideoConfig{Disabled: true},
	})
	require.NoError(t, err)
	t.Cleanup(func() { field.Close() })
	path := filepath.Join(t.TempDir(), name)
	require.NoError(t, os.WriteFile(path, []byte(name), 0o600))
	_, err = field.SendFile(path)
	require.NoError(t, err)
	return field
}

func (f fixture) hasFile(name string) bool {
	content, _ := os.ReadFile(filepath.Join(f.pool.outputDirectory, sessionID, name))
	return string(content) == name
}

func TestOfferStartsAReceiverThatDisconnectsWhenIdle(t *testing.T) {
	f := startFixture(t, 200*time.Millisecond, nil)
	unsigned, err := http.Post(f.endpointURL, "application/json", strings.NewReader(`{"type": "transfer.offered"}`))
	require.NoError(t, err)
	require.NoError(t, unsigned.Body.Close())
	require.Equal(t, http.StatusUnauthorized, unsigned.StatusCode)

	// The second upload finds a session whose expert has been there and gone.
	for _, name := range []string{"first.txt", "second.txt"} {
		field := f.sendFile(t, name)
		testsupport.WaitUntil(t, "the file has arrived and its receiver has disconnected", func() bool {
			_, err := os.Stat(f.pool.getPendingPath(sessionID))
			return f.hasFile(name) && os.IsNotExist(err)
		})
		require.NoError(t, field.Close())
	}
}

// blockingDialer opens sockets that receive nothing while outage is locked.
type blockingDialer struct{ outage sync.RWMutex }

func (d *blockingDialer) DialSocket(ctx context.Context, nodeURL string, local netip.Addr) (client.Socket, error) {
	socket, err := client.NewWebSocketDialer(nil, nil).DialSocket(ctx, nodeURL, local)
	if err != nil {
		return nil, err
	}
	return blockingSocket{socket, &d.outage}, nil
}

type blockingSocket struct {
	client.Socket
	outage *sync.RWMutex
}

func (s blockingSocket) ReadMessage() ([]byte, error) {
	message, err := s.Socket.ReadMessage()
	s.outage.RLock()
	defer s.outage.RUnlock()
	return message, err
}

func TestOfferDuringASignalingOutageIsReceivedAfterIt(t *testing.T) {
	const idleTimeout = time.Second
	var dialer blockingDialer
	f := startFixture(t, idleTimeout, &dialer)
	field := f.sendFile(t, "first.txt")
	testsupport.WaitUntil(t, "the first file has arrived", func() bool { return f.hasFile("first.txt") })
	// The receiver learns of the completion meanwhile, and is still connected.
	time.Sleep(idleTimeout / 2)
	require.NoError(t, field.Close())

	dialer.outage.Lock()
	time.AfterFunc(3*idleTimeout, dialer.outage.Unlock)
	f.sendFile(t, "second.txt")
	testsupport.WaitUntil(t, "the second file has arrived", func() bool { return f.hasFile("second.txt") })
}

func TestLateOfferDoesNotCreateADeletedSession(t *testing.T) {
	f := startFixture(t, time.Minute, nil)
	require.NoError(t, f.pool.startReceiver(t.Context(), sessionID))
	testsupport.WaitUntil(t, "the offer is discarded", func() bool {
		_, err := os.Stat(f.pool.getPendingPath(sessionID))
		return os.IsNotExist(err)
	})
	require.NoDirExists(t, filepath.Join(f.pool.outputDirectory, sessionID))
}

// interruptReceiver leaves the store and the marker of a receiver that has reached no node.
func interruptReceiver(t *testing.T, pool *receiverPool, hasPartialFile bool) {
	store := client.NewDirectoryStore(filepath.Join(pool.outputDirectory, sessionID))
	stored, err := store.OpenSession(sessionID, client.Expert)
	require.NoError(t, err)
	if hasPartialFile {
		file, _, err := stored.OpenFile(1, 1, &client.FileInfo{Name: "a", Size: 1, ChunkSize: wire.ChunkSize, Digest: make([]byte, 32)})
		require.NoError(t, err)
		require.NoError(t, file.Close())
	}
	require.NoError(t, errors.Join(stored.Close(), createMarker(pool.getPendingPath(sessionID))))
}

// The SDK publishes a verified file once a node has told it that the session is gone.
func TestInterruptedReceiverStillConnectsAfterItsSessionIsDeleted(t *testing.T) {
	f := startFixture(t, time.Minute, nil)
	interruptReceiver(t, f.pool, true)
	require.NoError(t, f.pool.resumeReceivers(t.Context()))
	testsupport.WaitUntil(t, "the receiver has connected", func() bool { return f.pool.checkSession(t.Context(), sessionID) == nil })
}

func TestInterruptedReceiverWithoutAFileDoesNotCreateADeletedSession(t *testing.T) {
	f := startFixture(t, time.Minute, nil)
	interruptReceiver(t, f.pool, false)
	require.NoError(t, f.pool.resumeReceivers(t.Context()))
	testsupport.WaitUntil(t, "the offer is discarded", func() bool {
		_, err := os.Stat(f.pool.getPendingPath(sessionID))
		return errors.Is(err, os.ErrNotExist)
	})
	require.ErrorIs(t, f.pool.checkSession(t.Context(), sessionID), errSessionNotFound)
}

// refusingDialer stands for the closed listeners of a cluster that awaits a restore.
type refusingDialer struct{}

func (refusingDialer) DialSocket(context.Context, string, netip.Addr) (client.Socket, error) {
	return nil, syscall.ECONNREFUSED
}

func TestOfferIsRetriedWhileAnEmptyClusterAwaitsItsRestore(t *testing.T) {
	f := startFixture(t, time.Minute, refusingDialer{})
	err := f.pool.receiveFiles(t.Context(), sessionID, nil, false)
	require.ErrorIs(t, err, syscall.ECONNREFUSED)
	require.NotErrorIs(t, err, errSessionNotFound, "this error discards the offer")
}
