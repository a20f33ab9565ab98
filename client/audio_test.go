package client_test

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/galewright/galewright/client"
	"github.com/galewright/galewright/internal/wire/token"
)

const packetDuration = 20 * time.Millisecond

// audioCall is a call in which only the field peer speaks.
type audioCall struct {
	speaker, listener *client.Session
	receivedCount     atomic.Int64
	// callbackDelay is the time for which the listener's next callback blocks.
	callbackDelay atomic.Int64
	// maxReportedDelay is the greatest Status.AudioDelay.
	maxReportedDelay atomic.Int64
}

// startAudioCall returns once the listener receives audio.
func startAudioCall(t *testing.T, sessionID string) *audioCall {
	t.Parallel()
	call := new(audioCall)
	config := newFileConfig(sessionID, token.RoleExpert)
	config.Events.AudioReceived = func([]byte) {
		time.Sleep(time.Duration(call.callbackDelay.Swap(0)))
		call.receivedCount.Add(1)
	}
	config.Events.StatusChanged = func(status client.Status) {
		call.maxReportedDelay.Store(max(call.maxReportedDelay.Load(), int64(status.AudioDelay)))
	}
	call.speaker, call.listener = mustConnect(newFileConfig(sessionID, token.RoleField)), mustConnect(config)
	t.Cleanup(func() {
		require.NoError(t, call.speaker.Close())
		require.NoError(t, call.listener.Close())
	})
	call.speakUntil(t, func() bool { return call.receivedCount.Load() > 50 })
	return call
}

func (c *audioCall) speakUntil(t *testing.T, isDone func() bool) {
	require.Eventually(t, func() bool {
		c.speaker.SendAudio([]byte{0}, packetDuration)
		return isDone()
	}, 20*time.Second, packetDuration)
}

func (c *audioCall) requireLateAudio(t *testing.T, minDelay time.Duration) {
	c.speakUntil(t, func() bool { return time.Duration(c.maxReportedDelay.Load()) >= minDelay })
}

func TestListenerIsToldOfTheBacklogOfAPausedSpeaker(t *testing.T) {
	const pause = 3 * time.Second
	call := startAudioCall(t, "paused-speaker")
	time.Sleep(pause)
	for range pause / packetDuration {
		call.speaker.SendAudio([]byte{0}, packetDuration)
	}
	call.requireLateAudio(t, pause-time.Second)
}

func TestListenerIsToldOfTheDelayOfItsOwnCallback(t *testing.T) {
	const delay = 3 * time.Second
	call := startAudioCall(t, "slow-callback")
	call.callbackDelay.Store(int64(delay))
	call.requireLateAudio(t, delay-time.Second)
}
