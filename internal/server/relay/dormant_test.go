package relay_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/galewright/galewright/internal/harness/relaytest"
	"github.com/galewright/galewright/internal/harness/testsupport"
	"github.com/galewright/galewright/internal/server/relay"
	"github.com/galewright/galewright/internal/server/relay/pool"
)

func waitForPathCounts(t *testing.T, r *relaytest.Relay, activeCount, standbyCount int) {
	t.Helper()
	testsupport.WaitUntil(t, "the relay reports the expected paths", func() bool {
		status, _ := r.Pool.GetStatus(r.Config.ID)
		return status.ActivePathCount == activeCount && status.StandbyPathCount == standbyCount
	})
}

func waitForCapacity(t *testing.T, r *relaytest.Relay) {
	t.Helper()
	testsupport.WaitUntil(t, "the relay takes a new path", func() bool {
		_, err := r.Pool.Place(pool.Request{})
		return err == nil
	})
}

func TestPathWithoutTrafficHoldsNoCapacityButStillForwards(t *testing.T) {
	t.Parallel()
	clock := new(manualClock)
	r := relaytest.Start(t, clock.install, func(config *relay.Config) {
		config.EgressLimit, config.MaxAllocations = pool.MinPathRate, 1
	})
	c := newClient(t, r, r.Reserve())
	peer, _ := c.connectPeer()
	for index := range uint64(2) {
		c.sendChannelData("media")
		requirePacket(t, peer, "media")
		waitForStats(t, r, "the packet is counted", func(s relay.Stats) bool { return s.ForwardedPackets == index+1 })
		waitForPathCounts(t, r, 1, 0)
		_, err := r.Pool.Place(pool.Request{})
		require.ErrorIs(t, err, pool.ErrNoCapacity)
		clock.advance(30 * time.Second)
		waitForCapacity(t, r)
	}

	// The step of the clock has also ended the shard's lease, until the next snapshot.
	later := r.Reserve()
	waitForStats(t, r, "the later path is reserved", func(s relay.Stats) bool { return s.PathCount == 2 })
	newClient(t, r, later).allocate()
}

func TestPathOfAnAbsentPeerCountsOnlyAsAStandbyWhileItIsUsed(t *testing.T) {
	t.Parallel()
	r := relaytest.Start(t)
	path := r.Reserve()
	waitForPathCounts(t, r, 1, 0)
	path.PeerAbsent = true
	r.Update(path)
	waitForPathCounts(t, r, 0, 0)
	newClient(t, r, path).allocate()
	waitForPathCounts(t, r, 0, 1)
}
