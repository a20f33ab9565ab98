package leader

import "github.com/galewright/galewright/internal/wire"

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
	s.setSize(s.shard.registry.MeasureSession(s.state))
}

// getLatestFreeze returns the estimate of the freeze in progress, or else the latest recorded one, or nil.
func (s *session) getLatestFreeze() (freeze *wire.Freeze, isOpen bool) {
	if open := s.estimateOpenFreeze(); open != nil && s.state.ExcludeRecorded(open) {
		return open, true
	}
	return s.state.Freezes.GetLatest(), false
}

// getLongestFreezeMs includes the freeze in progress.
func (s *session) getLongestFreezeMs() uint32 {
	latest, _ := s.getLatestFreeze()
	return max(s.state.GetLongestFreezeMs(), latest.GetDurationMs())
}
