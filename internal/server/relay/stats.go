package relay

import (
	"sync/atomic"

	"github.com/galewright/galewright/internal/server/relay/rendezvous"
)

// Stats is a snapshot of a relay's gauges, and of its counters since it started.
type Stats struct {
	// Gauges.
	Draining           bool
	ControlConnections int
	PathCount          int
	AllocationCount    int

	Tickets rendezvous.Stats

	// ForwardedPackets and ForwardedBytes count what passed all limits. They are
	// updated every 500 ms.
	ForwardedPackets uint64
	ForwardedBytes   uint64

	AllocationsCreated     uint64
	AllocationsRefused     uint64 // by a quota or the port range
	AuthenticationFailures uint64 // wrong, stale or unreserved credentials
	Migrations             uint64 // sources permitted by a connectivity check, and moved allocations

	DroppedByEgressLimit uint64
	DroppedByRateCap     uint64
	DroppedByStreamQueue uint64 // a TCP or TLS client reads too slowly
	DroppedNotPermitted  uint64 // no allocation, permission or channel
	DroppedMalformed     uint64
	DroppedReplies       uint64 // by Config.UnauthenticatedRate
}

// counters are the parts of Stats that change without Server.mutex.
type counters struct {
	migrations, rateCap, streamQueue, notPermitted, malformed, replies atomic.Uint64
}

// GetStats returns the relay's current statistics.
func (s *Server) GetStats() Stats {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	stats := s.stats
	stats.Draining = s.draining
	stats.ControlConnections = len(s.links)
	stats.PathCount = len(s.paths)
	stats.AllocationCount = s.allocationCount
	stats.Tickets = s.tickets.table.GetStats()
	stats.Migrations = s.counters.migrations.Load()
	stats.DroppedByEgressLimit = s.egress.droppedCount.Load()
	stats.DroppedByRateCap = s.counters.rateCap.Load()
	stats.DroppedByStreamQueue = s.counters.streamQueue.Load()
	stats.DroppedNotPermitted = s.counters.notPermitted.Load()
	stats.DroppedMalformed = s.counters.malformed.Load()
	stats.DroppedReplies = s.counters.replies.Load()
	return stats
}

// usage is one allocation's traffic since it was last collected. Counting per
// allocation keeps the cores from sharing a cache line for every packet.
type usage struct {
	packets, bytes, droppedBytes atomic.Uint64
}

func (u *usage) countForwarded(cost packetCost) {
	u.packets.Add(uint64(cost.packetCount))
	u.bytes.Add(uint64(cost.byteCount))
}

// collectUsageLocked moves the usage of a into the totals, and returns the bytes offered to the egress.
func (s *Server) collectUsageLocked(a *allocation) uint64 {
	u := &a.usage
	byteCount := u.bytes.Swap(0)
	a.path.forwardedBytes += byteCount
	s.stats.ForwardedBytes += byteCount
	s.stats.ForwardedPackets += u.packets.Swap(0)
	return byteCount + u.droppedBytes.Swap(0)
}
