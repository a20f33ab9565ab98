package leader

import (
	"time"

	"github.com/galewright/galewright/internal/server/signaling/nodewire"
	"github.com/galewright/galewright/internal/wire"
)

// getOutageAgeMs returns the time since the expert last reported health, for Command.ExpertAgeMs. s may be nil.
func (s *session) getOutageAgeMs() *uint32 {
	if s == nil {
		return nil
	}
	return new(nodewire.ToMilliseconds(s.shard.config.Clock.Now().Sub(s.expertHealthyAt)))
}

// getObservationAgeMs returns the time since the expert was last known to see the outage. An expert
// whose last report was healthy saw none of it, whatever else it sent afterwards.
func (s *session) getObservationAgeMs(now time.Time) *uint32 {
	expert := s.getPeer(wire.Role_EXPERT)
	if isHealthyOrPaused(expert.report.GetStatus()) {
		return s.getOutageAgeMs()
	}
	return new(nodewire.ToMilliseconds(now.Sub(expert.heardAt)))
}

// hasHealthyReport reports whether either peer has evidence, in which case only signaling can have failed.
func (s *session) hasHealthyReport(now time.Time) bool {
	return isHealthyOrPaused(s.getReport(wire.Role_FIELD, now).GetStatus()) ||
		isHealthyOrPaused(s.getReport(wire.Role_EXPERT, now).GetStatus())
}

// publishFreezes counts the freezes that have been recorded since the last call. They do not change the version.
func (s *session) publishFreezes() {
	count := s.state.Freezes.GetCount()
	if count == s.publishedFreezeCount {
		return
	}
	for _, freeze := range s.state.ListFreezes(int(count - s.publishedFreezeCount)) {
		histogram := s.shard.leader.recoveredFreezes
		if freeze.Unfinished {
			histogram = s.shard.leader.unfinishedFreezes
		}
		histogram.AddFreeze(freeze.DurationMs)
	}
	s.publishedFreezeCount = count
	s.setSize(s.state.SizeVT())
}

// getLatestFreeze returns the estimate of the freeze in progress, or else the latest recorded one, or nil.
func (s *session) getLatestFreeze(wallTime time.Time) (freeze *wire.Freeze, isOpen bool) {
	if open := s.state.EstimateOpenFreeze(wallTime.UnixMilli()); open != nil {
		return open, true
	}
	return s.state.Freezes.GetLatest(), false
}
