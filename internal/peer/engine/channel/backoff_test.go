package channel_test

import (
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/galewright/galewright/internal/wire"
)

// connectNextDial returns the time until the next dial, which reaches its node after 50 ms.
func (f *fixture) connectNextDial() time.Duration {
	startedAt := f.now
	f.advanceUntilDial()
	gap := f.now - startedAt
	f.advanceBy(50 * time.Millisecond)
	f.HandleSocketConnect(f.now, f.getLastDialID())
	return gap
}

// newSaturatedFixture returns a channel whose node has just stated nodeDelayMs.
func newSaturatedFixture(nodeDelayMs uint32) *fixture {
	f := newFixture()
	f.Submit(0, &wire.Request{})
	f.advanceBy(50 * time.Millisecond)
	f.HandleMessage(f.now, 1, &wire.ServerMessage{Pong: f.getLastSent().Ping, NodeDelayMs: nodeDelayMs})
	f.Cancel(0)
	return f
}

func TestPeerDialsRarelyWhileNodesAreReachedButSlow(t *testing.T) {
	f := newUnconnectedFixture("ws://a", "ws://b", "ws://c")
	f.connectNextDial()
	require.Less(t, f.connectNextDial(), 1100*time.Millisecond, "one paused node costs no more than a silent one")
	startedAt := f.now
	for range 20 {
		f.connectNextDial()
	}
	require.InDelta(t, 63, (f.now - startedAt).Seconds(), 12)
}

func TestPeerDialsAsUsualOnceItsLinkIsDownAgain(t *testing.T) {
	f := newUnconnectedFixture("ws://a", "ws://b", "ws://c")
	for range 3 {
		f.connectNextDial()
	}
	f.advanceUntilDial()
	dialCount := len(f.dialedURLs)
	f.advanceBy(6 * time.Second)
	require.InDelta(t, 10, len(f.dialedURLs)-dialCount, 2)
}

func TestRefusedHandshakeDelaysNoDial(t *testing.T) {
	f := newUnconnectedFixture("ws://a", "ws://b", "ws://c", "ws://d")
	for range 3 {
		require.Less(t, f.connectNextDial(), 100*time.Millisecond)
		f.HandleSocketClose(f.now, f.getLastDialID(), "untrusted certificate")
	}
}

func TestSaturatedNodeGetsBoundedTimeForItsPong(t *testing.T) {
	for nodeDelayMs, expected := range map[uint32]time.Duration{
		0: 400 * time.Millisecond, 250: 2400 * time.Millisecond, math.MaxUint32: 8400 * time.Millisecond,
	} {
		f := newSaturatedFixture(nodeDelayMs)
		for f.sent = nil; len(f.sent) == 0 || f.getLastSent().Ping == 0; {
			f.advanceBy(10 * time.Millisecond)
		}
		pingedAt := f.now
		f.advanceUntilDial()
		require.InDelta(t, expected.Seconds(), (f.now - pingedAt).Seconds(), 0.05)
	}
}

func TestSaturatedNodeGetsFewerPingsUnlessTheAddressChanges(t *testing.T) {
	f := newSaturatedFixture(250)
	f.Submit(0, &wire.Request{})
	f.advanceBy(500 * time.Millisecond)
	require.NotEmpty(t, f.getLastSent().Requests)
	require.Zero(t, f.getLastSent().Ping)
	f.HandleAddressChange(f.now)
	f.advanceBy(time.Millisecond)
	require.NotZero(t, f.getLastSent().Ping)
}

func TestFirstConnectionAfterAnOutageOfAllNodesGetsTheLongHold(t *testing.T) {
	f := newUnconnectedFixture("ws://a", "ws://b", "ws://c")
	for range 3 {
		f.advanceUntilDial()
		f.HandleSocketClose(f.now, f.getLastDialID(), "connection refused")
	}
	f.connectNextDial()
	require.Greater(t, f.connectNextDial(), 1500*time.Millisecond)
}

func TestSaturatedNodeKeepsItsPeerForABoundedTimeAfterUnavailable(t *testing.T) {
	for nodeDelayMs, expected := range map[uint32]time.Duration{0: 0, 250: 4 * time.Second} {
		f := newFixture()
		request := &wire.Request{}
		answerPings := func() {
			f.advanceBy(50 * time.Millisecond)
			f.HandleMessage(f.now, 1, &wire.ServerMessage{Pong: f.getLastSent().Ping, NodeDelayMs: nodeDelayMs})
		}
		f.SetReport(&wire.Report{})
		for range 200 {
			answerPings()
		}
		f.Submit(0, request)
		unavailableAt, dialCount := f.now, len(f.dialedURLs)
		for len(f.dialedURLs) == dialCount && f.now < unavailableAt+time.Minute {
			f.HandleReply(f.now, &wire.Reply{RequestId: request.Id, Result: wire.Result_UNAVAILABLE, DelayMs: 500})
			answerPings()
		}
		require.InDelta(t, expected.Seconds(), (f.now - unavailableAt).Seconds(), 0.1)
	}
}
