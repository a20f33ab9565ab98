package gateway

import (
	"time"

	"github.com/galewright/galewright/internal/server/mesh"
	"github.com/galewright/galewright/internal/server/signaling/nodewire"
)

// A restart loses a node's reservations. The leaders still know the joined sessions, so they announce the sockets that
// those need, and no gateway takes new sessions while that demand fills the cluster.

const (
	// DemandInterval separates a node's announcements of an unchanged set of shards.
	DemandInterval = time.Second
	// demandTimeout lets a demand outlast one lost announcement.
	demandTimeout = 5 * DemandInterval / 2
)

type socketDemand struct {
	count     uint64
	expiresAt time.Time
}

// RecordSocketDemand takes the announcement of a leader. The cluster has nodeCount nodes, which are taken to have equal limits.
func (g *Gateway) RecordSocketDemand(leader mesh.NodeID, count uint64, nodeCount int) {
	c := g.capacity
	c.demands[leader], c.nodeCount = socketDemand{count, g.config.Clock.Now().Add(demandTimeout)}, nodeCount
}

// recordFirstLeader follows the first leader of each shard, who announces its demand within DemandInterval.
func (c *capacity) recordFirstLeader(now time.Time) {
	c.demandKnownAt = now.Add(DemandInterval + 2*TickInterval)
}

// checkClusterCapacity precedes each forward of a socket that no leader has accepted.
func (s *Socket) checkClusterCapacity(now time.Time) {
	c := s.gateway.capacity
	if s.identity.UncheckedSocketLimit = 0; s.identity.SessionKnown || c.nodeCount == 0 {
		return
	}
	switch demand, limit := c.sumDemands(now), c.getClusterLimit(); {
	case demand >= limit:
		s.identity.Shedding = nodewire.Shedding_SHED_UNJOINED
	// The demand lags, so the other nodes are taken to have as many unpaired peers as this one.
	case demand+uint64(c.unpairedCount*c.nodeCount) > limit:
		s.identity.Shedding = max(s.identity.Shedding, nodewire.Shedding_SHED_FIRST_PEER)
	case now.Before(c.demandKnownAt):
		s.identity.UncheckedSocketLimit = limit
	}
}

func (c *capacity) sumDemands(now time.Time) (total uint64) {
	for _, demand := range c.demands {
		if now.Before(demand.expiresAt) {
			total += demand.count
		}
	}
	return total
}

// updateClusterRoom counts only the capacity of nodes that have just announced a demand.
func (c *capacity) updateClusterRoom(now time.Time) {
	liveCount := 0
	for _, demand := range c.demands {
		if now.Before(demand.expiresAt) {
			liveCount++
		}
	}
	c.hasClusterRoom = liveCount > 1 && !now.Before(c.demandKnownAt) && 3*c.sumDemands(now) <= uint64(2*liveCount*c.getNewSessionLimit())
}
