package registry

import "github.com/galewright/galewright/internal/wire"

// Before format 3, the state machine estimated freezes from attempts and from Command.ExpertAgeMs.
// These functions replay such commands.

// estimateOutage returns the part of the current outage, up to timeMs, that no recorded freeze covers, or nil.
func (s *Session) estimateOutage(timeMs int64) *wire.Freeze {
	open := s.Freezes.GetOpen()
	if open.GetUnfinished() {
		timeMs = open.GetEndedAtMs()
	}
	startedAtMs := max(open.GetStartedAtMs(), s.Freezes.GetLatest().GetEndedAtMs())
	if open == nil || timeMs-startedAtMs < wire.MinFreezeDuration.Milliseconds() {
		return nil
	}
	estimate := open.CloneVT()
	estimate.StartedAtMs, estimate.DurationMs, estimate.Estimated = startedAtMs, wire.ClampDurationMs(timeMs-startedAtMs), true
	return estimate
}

func (m *mutation) recordReportedOutage(freeze *wire.Freeze) {
	log := m.session.Freezes
	// A report that arrives after the end may describe the outage that the end has estimated.
	if !overlapsEstimate(freeze, log.Latest) || !m.session.HasEnded() {
		m.recordFreeze(freeze)
	}
	if freeze.Unfinished {
		log.Open = nil
	}
}

// beginOutage opens the estimate, unless one is open or the session has never worked.
func (m *mutation) beginOutage(cause wire.Reason) {
	if m.expertAgeMs == nil || m.session.RecoveredEpoch == 0 || m.session.Freezes.GetOpen() != nil {
		return
	}
	m.loadFreezeLog().Open = &wire.Freeze{
		StartedAtMs: m.timeMs - int64(*m.expertAgeMs), Cause: cause,
		RouteBefore: &wire.FreezeRoute{PathKind: m.grant.FindPath(wire.PathID(m.grant.ActivePath)).GetKind()},
	}
}

// expertReplaced makes the registry record the outage, since the new instance measures only from its first evidence.
func (m *mutation) expertReplaced() {
	if m.beginOutage(wire.Reason_REPLACED); m.session.Freezes.GetOpen() != nil {
		m.session.Freezes.Open.Estimated = true
	}
}

// suspendOutage ends the estimate when the expert was last heard, so that an abandoned call is no freeze of a day.
func (m *mutation) suspendOutage() {
	if open := m.session.Freezes.GetOpen(); open != nil && !open.Unfinished && m.expertAgeMs != nil {
		open.Unfinished, open.DurationMs = true, wire.ClampDurationMs(m.timeMs-int64(*m.expertAgeMs)-open.StartedAtMs)
	}
}

// endOutage follows a recovery on a path of kind, or the end of the session.
func (m *mutation) endOutage(kind wire.PathKind) {
	log := m.session.Freezes
	if log.GetOpen() == nil || m.format >= format3 {
		return
	}
	switch estimate := m.session.estimateOutage(m.timeMs); {
	case estimate == nil:
	case m.session.HasEnded():
		estimate.Unfinished = true
		m.recordFreeze(estimate)
	case log.Open.Estimated:
		estimate.RouteAfter = &wire.FreezeRoute{PathKind: kind}
		m.recordFreeze(estimate)
	}
	log.Open = nil
}
