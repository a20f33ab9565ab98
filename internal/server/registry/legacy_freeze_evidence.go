package registry

import (
	"slices"

	"github.com/galewright/galewright/internal/wire"
)

// These functions turn what earlier releases have stored or still send into observations.

// observeFinishedFreezes takes the report of a peer that sends no evidence.
func (m *mutation) observeFinishedFreezes(role wire.Role, report *wire.RecordFreezes) {
	reporter := m.session.getParticipant(role)
	// Only the expert's last freeze across a restart can have ended at its current instance.
	restartIndex := -1
	for index, freeze := range report.Freezes {
		if role == wire.Role_EXPERT && freeze.Cause == wire.Reason_REPLACED {
			restartIndex = index
		}
	}
	for index, freeze := range report.Freezes {
		if freeze.Sequence <= reporter.LastFreezeSequence {
			continue
		}
		reporter.LastFreezeSequence = freeze.Sequence
		freeze.StartedAtMs += m.getSharedTimeMs() - report.PeerClockMs
		var generation uint64
		if (index == restartIndex || !freeze.Estimated) && freeze.GetEndedAtMs() >= m.session.findFirstWaitMs() {
			generation = reporter.Peer.Generation
		}
		m.observe(freeze.ListObservations(generation)...)
	}
}

// findFirstWaitMs returns when the expert's current instance began to wait, or 0 if the timeline does not say.
func (s *Session) findFirstWaitMs() int64 {
	for _, o := range slices.Backward(s.Freezes.GetTimeline().GetObservations()) {
		if o.IsFirstWait() && o.Generation == s.Expert.Peer.Generation {
			return o.StartMs
		}
	}
	return 0
}

// convertEstimates gives a new timeline what formats 2 to 4 have stored beside the records, which are final.
// hasEnded is true if an earlier command has ended the session.
func (s *Session) convertEstimates(created *wire.PictureTimeline, hasEnded bool) {
	log := s.Freezes
	for _, record := range append(slices.Clone(log.GetAbsences()), log.GetLatest()) {
		created.HorizonMs = max(created.HorizonMs, record.GetEndedAtMs())
	}
	add := func(kind wire.ObservationKind, timeMs int64) *wire.Observation {
		added := wire.NewInstant(kind, 0, timeMs)
		added.ClockId, created.Observations = created.Clocks[0].GroupId, append(created.Observations, added)
		return added
	}
	switch open, last := log.GetOpen(), log.GetLastPicture(); {
	case hasEnded:
		add(wire.ObservationKind_SESSION_CLOSED, s.EndedAtMs-log.GetEndedClockOffsetMs())
	case open != nil:
		if !open.IsStartUnknown || open.AbsenceMs != nil {
			add(wire.ObservationKind_PICTURES_SHOWN, getLastPictureMs(open)).EndErrorMs = new(open.GetStartErrorMs())
		}
		wait := add(wire.ObservationKind_PICTURE_AWAITED, open.StartedAtMs)
		wait.EndMs, wait.IsIndirect, wait.StartBoundary = open.GetEndedAtMs(), true, wire.WaitBoundary_AT_PICTURE
		wait.Cause, wait.Source, wait.RouteBefore = open.Cause, open.Source, open.RouteBefore
		if open.SpansRestart {
			wait.StartBoundary, wait.FollowsPictures = wire.WaitBoundary_AT_PROGRAM_START, true
		}
	case last != nil:
		add(wire.ObservationKind_PICTURES_SHOWN, last.StartedAtMs).EndErrorMs = last.StartErrorMs
		if last.EndedBy == wire.FreezeEnd_EXPERT_LEFT {
			add(wire.ObservationKind_VIEWER_STOPPED, last.StartedAtMs)
		}
	}
}
