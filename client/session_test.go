package client_test

import (
	"context"
	"crypto/rand"
	"errors"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.uber.org/goleak"

	"github.com/galewright/galewright/client"
	"github.com/galewright/galewright/internal/harness/testsupport"
	"github.com/galewright/galewright/internal/platform/clock"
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
	sessions := []*client.Session{
		mustConnect(newFileConfig(sessionID, "field")),
		mustConnect(newFileConfig(sessionID, "expert")),
	}
	for _, session := range sessions {
		poller.WaitUntil(
			t, "the session is healthy", func() bool { return session.GetStatus().Status == client.Healthy },
		)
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

func TestOnlyTheEndOfASessionMarksItsStore(t *testing.T) {
	directory := t.TempDir()
	config := newFileConfig(rand.Text(), "field")
	config.Store = client.NewDirectoryStore(directory)
	markerPattern := filepath.Join(directory, ".galewright", "ended", "*")

	offlineConfig := config
	offlineConfig.Dialer = offlineDialer{}
	offline := mustConnect(offlineConfig)
	require.NoError(t, offline.Leave())
	require.NoError(t, offline.Close())
	require.Empty(t, mustSucceed(filepath.Glob(markerPattern)), "the registry has not recorded the leave")

	<-mustConnect(config).Done()
	require.Len(t, mustSucceed(filepath.Glob(markerPattern)), 1)
}

func TestTokenDelayCountsTowardDegradedStatus(t *testing.T) {
	for tokenDelay, expected := range map[time.Duration]client.StatusCode{
		time.Second: client.Connecting, 15 * time.Second: client.Degraded,
	} {
		config, manual := newFileConfig(rand.Text(), "field"), &manualClock{Clock: clock.NewSystem()}
		getToken := config.Token
		config.Clock, config.Dialer = manual, offlineDialer{}
		config.Token = func(ctx context.Context) (string, error) {
			manual.now += tokenDelay
			return getToken(ctx)
		}
		session := mustConnect(config)
		require.Equal(t, expected, session.GetStatus().Status, tokenDelay)
		require.NoError(t, session.Close())
	}
}

func TestExpertAdoptsFrameRateOfFieldPeer(t *testing.T) {
	for _, frameRate := range []int{5, 1} {
		sessionID := rand.Text()
		fieldConfig, expertConfig := newFileConfig(sessionID, "field"), newFileConfig(sessionID, "expert")
		fieldConfig.Video = client.VideoConfig{FrameRate: frameRate}
		expertConfig.Video, expertConfig.Decoder = client.VideoConfig{}, discardingDecoder{}
		field, expert := mustConnect(fieldConfig), mustConnect(expertConfig)
		camera := testsupport.Poller{Timeout: 30 * time.Second, Interval: time.Second / time.Duration(frameRate)}
		camera.WaitUntil(t, "both peers are healthy", func() bool {
			if plan, encode := field.PlanCapturedFrame(client.Capture{Time: time.Now()}); encode {
				field.SendFrame(plan, encodeFrame(plan.Bitrate, plan.Keyframe))
			}
			return field.GetStatus().Status == client.Healthy && expert.GetStatus().Status == client.Healthy
		})
		require.NoError(t, errors.Join(field.Close(), expert.Close()))
	}
}
