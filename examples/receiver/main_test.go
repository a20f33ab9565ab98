package main

import (
	"context"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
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
	"github.com/galewright/galewright/internal/wire/token"
)

func TestOfferStartsAReceiverThatDisconnectsWhenIdle(t *testing.T) {
	const apiKey, sessionID = "full-0123456789abcdef0123456789abcdef", "blade-17.upload"
	secret, adminListener := webhook.GenerateSecret(), testsupport.Listen(t)
	verifier, err := standardwebhooks.NewWebhook(secret)
	require.NoError(t, err)
	pool := &receiverPool{
		adminURL: "http://" + adminListener.Addr().String(), apiKey: apiKey,
		outputDirectory: t.TempDir(), idleTimeout: 200 * time.Millisecond,
	}
	ctx, cancel := context.WithCancel(t.Context())
	defer pool.receivers.Wait()
	defer cancel()
	require.NoError(t, pool.resumeReceivers(ctx))
	endpoint := httptest.NewUnstartedServer(newWebhookHandler(ctx, verifier, ".upload", pool))
	defer endpoint.Close()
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

	unsigned, err := http.Post(endpoint.URL, "application/json", strings.NewReader(`{"type": "transfer.offered"}`))
	require.NoError(t, err)
	require.NoError(t, unsigned.Body.Close())
	require.Equal(t, http.StatusUnauthorized, unsigned.StatusCode)

	store := client.NewDirectoryStore(t.TempDir())
	// The second upload finds a session whose expert has been there and gone.
	for _, name := range []string{"first.txt", "second.txt"} {
		field, err := client.Connect(ctx, client.Config{
			URLs: pool.urls, Token: client.StaticToken(cluster.IssueToken(sessionID, token.RoleField, time.Now())),
			Store: store, Video: client.VideoConfig{Disabled: true},
		})
		require.NoError(t, err)
		path := filepath.Join(t.TempDir(), name)
		require.NoError(t, os.WriteFile(path, []byte(name), 0o600))
		_, err = field.SendFile(path)
		require.NoError(t, err)
		testsupport.WaitUntil(t, "the file has arrived and its receiver has disconnected", func() bool {
			content, _ := os.ReadFile(filepath.Join(pool.outputDirectory, sessionID, name))
			_, err := os.Stat(pool.getPendingPath(sessionID))
			return string(content) == name && os.IsNotExist(err)
		})
		require.NoError(t, field.Close())
	}
}
