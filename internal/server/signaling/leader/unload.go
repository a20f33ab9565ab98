package leader

import (
	"slices"
	"time"

	"github.com/galewright/galewright/internal/wire"
)

// An ended session needs soft state only while its peers still send. Otherwise the registry holds it packed.

// unloadDelay spans two reports, and keeps the session's work budgets for longer than their bursts.
const unloadDelay = wire.HealthLease

// unloadIfIdle packs an ended session whose peers are silent. Their next message loads it again.
func (s *session) unloadIfIdle(now time.Time) {
	if s.isRemoved || !s.state.IsSettled() || len(s.requests) > 0 || s.admissionEntry != nil || s.isMaintaining {
		return
	}
	activeAt := selectLater(s.loadedAt, selectLater(s.peers[0].heardAt, s.peers[1].heardAt))
	if s.hasPassed(activeAt.Add(unloadDelay), now) {
		s.shard.removeSession(s)
		s.shard.registry.PackSession(s.state.Id)
	}
}

// removeSession discards soft state.
func (s *shard) removeSession(removed *session) {
	removed.isRemoved = true
	s.timers.Cancel(&removed.timer)
	s.leaseTimers.Cancel(&removed.leaseTimer)
	for index := range removed.peers {
		delete(s.sockets, removed.peers[index].socket)
	}
	s.statusCounts[removed.status]--
	s.index.Remove(&removed.row)
	removed.setSize(0)
	delete(s.sessions, removed.state.Id)
}

// countStatuses returns the number of sessions, indexed by status.
func (s *shard) countStatuses() []uint64 {
	counts := slices.Clone(s.statusCounts[:])
	packedCount, _ := s.registry.MeasurePackedSessions()
	counts[wire.Status_ENDED] += uint64(packedCount)
	return counts
}

// getSize returns the encoded size of the sessions that counts toward the shard's limits.
func (s *shard) getSize() int {
	_, packedSize := s.registry.MeasurePackedSessions()
	return s.loadedSize + max(packedSize-packedAllowance, 0)
}
