package relay_test

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/galewright/galewright/internal/harness/relaytest"
	"github.com/galewright/galewright/internal/harness/testsupport"
	"github.com/galewright/galewright/internal/server/relay"
)

func TestPeerThatWaitsAloneDoesNotHoldDrain(t *testing.T) {
	t.Parallel()
	clock := new(manualClock)
	r := relaytest.Start(t, clock.install)
	path := r.Reserve()
	c := newClient(t, r, path)
	peer, _ := c.connectPeer()
	path.PeerAbsent = true
	r.Update(path)
	waitForPathCounts(t, r, 0, 1)
	expired, cancel := context.WithCancel(t.Context())
	cancel()
	require.Error(t, r.Server.Drain(expired))
	clock.advance(15 * time.Second)
	c.sendChannelData("probe")
	requirePacket(t, peer, "probe")
	waitForStats(t, r, "the probe is counted", func(s relay.Stats) bool { return s.ForwardedPackets == 1 })
	require.NoError(t, r.Server.Drain(expired))
	waitForPathCounts(t, r, 0, 0)
}

func TestDrainOfAStoppingRelayCannotBeCancelled(t *testing.T) {
	t.Parallel()
	r := relaytest.Start(t)
	require.NoError(t, r.Server.Drain(t.Context()))
	testsupport.WaitUntil(t, "the relay is draining", func() bool {
		status, _ := r.Pool.GetStatus(r.Config.ID)
		return status.Draining
	})
	require.ErrorContains(t, r.Pool.SetDraining(r.Config.ID, false), "shutting down")
}

// A call reads absent while its peers cannot reach signaling.
func TestSlowCallWithoutSignalingHoldsDrain(t *testing.T) {
	t.Parallel()
	clock := new(manualClock)
	r := relaytest.Start(t, clock.install)
	path := r.Reserve()
	c := newClient(t, r, path)
	peer, relayed := c.connectPeer()
	path.PeerAbsent = true
	r.Update(path)
	waitForPathCounts(t, r, 0, 1)
	expired, cancel := context.WithCancel(t.Context())
	cancel()
	require.Error(t, r.Server.Drain(expired))
	for index := range uint64(2) {
		clock.advance(10 * time.Second)
		sendPacket(t, peer, relayed, "speech")
		c.requireChannelData("speech")
		c.sendChannelData("report")
		requirePacket(t, peer, "report")
		waitForStats(t, r, "the packets are counted", func(s relay.Stats) bool { return s.ForwardedPackets == 2*(index+1) })
		require.Error(t, r.Server.Drain(expired))
	}
}
