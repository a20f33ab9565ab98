package channel_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/galewright/galewright/internal/peer/engine/channel"
	"github.com/galewright/galewright/internal/wire"
)

// newFlowingFixture returns a channel of a working call in a cluster of five nodes.
func newFlowingFixture() *fixture {
	f := newUnconnectedFixture("ws://a", "ws://b", "ws://c", "ws://d", "ws://e")
	f.KnownVersion = 1
	f.SetMedia(f.now, channel.MediaFlowing, "wifi")
	return f
}

// shedNextDial accepts the next dial, answers its ping, and closes it with retryAfterMs.
func (f *fixture) shedNextDial(retryAfterMs uint32) {
	f.advanceUntilDial()
	id := f.getLastDialID()
	f.HandleSocketOpen(f.now, id, "wifi")
	f.HandleMessage(f.now, id, &wire.ServerMessage{Pong: f.getLastSent().Ping})
	f.HandleMessage(f.now, id, &wire.ServerMessage{Error: &wire.SocketError{Code: wire.ErrorCode_NODE_OVERLOADED, RetryAfterMs: retryAfterMs}})
}

func TestPeerFollowsARollingRestartWithinItsLease(t *testing.T) {
	f := newFlowingFixture()
	for range 20 {
		startedAt := f.now
		f.shedNextDial(199)
		require.Less(t, f.now-startedAt, wire.HealthLease-time.Second)
	}
}

func TestShedPeerSkipsNodesThatAreDown(t *testing.T) {
	for isRefused, maxDelay := range map[bool]time.Duration{true: 100 * time.Millisecond, false: wire.HealthLease - time.Second} {
		f := newFlowingFixture()
		f.shedNextDial(500)
		f.advanceUntilDial()
		for range 2 {
			startedAt := f.now
			if isRefused {
				f.HandleSocketClose(f.now, f.getLastDialID(), "connection refused")
			}
			f.advanceUntilDial()
			require.Less(t, f.now-startedAt, maxDelay)
		}
	}
}

func TestPeerThatEveryNodeShedsDialsRarely(t *testing.T) {
	f := newFlowingFixture()
	startedAt := f.now
	for range 21 {
		f.shedNextDial(500)
	}
	require.InDelta(t, 160, (f.now - startedAt).Seconds(), 40)
}

func TestShedPeerReturnsSoonToANodeWhoseRegistryAnswersAgain(t *testing.T) {
	for state, maxDelay := range map[channel.MediaState]time.Duration{
		channel.MediaFlowing: 2 * time.Second, channel.MediaTransferring: 600 * time.Millisecond,
	} {
		f := newFlowingFixture()
		f.SetMedia(f.now, state, "wifi")
		nodeURL, id := f.advanceUntilDial(), f.getLastDialID()
		f.HandleSocketOpen(f.now, id, "wifi")
		refusal := &wire.SocketError{Code: wire.ErrorCode_NODE_OVERLOADED, RetryAfterMs: 999, KeepsSocket: true}
		f.HandleMessage(f.now, id, &wire.ServerMessage{Error: refusal})

		startedAt := f.now
		require.False(t, f.HandleMessage(f.now, id, &wire.ServerMessage{Welcome: new(wire.Welcome)}))
		require.Equal(t, nodeURL, f.advanceUntilDial())
		require.LessOrEqual(t, f.now-startedAt, maxDelay)
	}
}
