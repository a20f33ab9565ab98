package client_test

import (
	"crypto/rand"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.uber.org/goleak"

	"github.com/galewright/galewright/client"
)

func TestConnectRejectsInvalidConfig(t *testing.T) {
	for expectedText, change := range map[string]func(*client.Config){
		"Token and Store are required": func(c *client.Config) { c.Store = nil },
		"no signaling URL":             func(c *client.Config) { c.URLs = nil },
		"expected wss://host:port":     func(c *client.Config) { c.URLs = []string{"127.0.0.1:1"} },
		"an expert needs a Decoder":    func(c *client.Config) { c.Video.Disabled = false },
		"frame rate 1000":              func(c *client.Config) { c.Video.FrameRate = 1000 },
		"bitrate range 2 to 1":         func(c *client.Config) { c.Video.MinBitrate, c.Video.MaxBitrate = 2, 1 },
	} {
		config := newFileConfig(rand.Text(), "expert")
		change(&config)
		_, err := client.Connect(t.Context(), config)
		require.ErrorIs(t, err, client.ErrInvalidConfig)
		require.ErrorContains(t, err, expectedText)
	}
}

func TestCloseReleasesGoroutinesAndRefusesActions(t *testing.T) {
	existing, sessionID := goleak.IgnoreCurrent(), rand.Text()
	sessions := []*client.Session{mustConnect(newFileConfig(sessionID, "field")), mustConnect(newFileConfig(sessionID, "expert"))}
	for _, session := range sessions {
		require.Eventually(t, func() bool { return session.GetStatus().Status == client.Healthy }, time.Minute, 10*time.Millisecond)
	}
	for _, session := range sessions {
		require.NoError(t, session.Close())
		require.NoError(t, session.Close())
		require.Equal(t, client.Ended, session.GetStatus().Status)
		require.ErrorIs(t, session.SetMuted(true), client.ErrEnded)
		_, err := session.SendFile("session_test.go")
		require.ErrorIs(t, err, client.ErrEnded)
	}
	// A transport may release its paths after Close has returned.
	err := goleak.Find(existing)
	for deadline := time.Now().Add(10 * time.Second); err != nil && time.Now().Before(deadline); {
		err = goleak.Find(existing)
	}
	require.NoError(t, err)
}
