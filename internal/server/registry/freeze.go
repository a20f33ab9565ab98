package registry

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/galewright/galewright/internal/server/registry/timeline"
	"github.com/galewright/galewright/internal/wire"
)

// A session keeps the observations of the expert's picture in a timeline, and the records that they prove in its history.

// maxPeerClockMs keeps the arithmetic on a peer's clock from overflowing. It is over 8,000 years.
const maxPeerClockMs int64 = 1 << 48

// storedReportDelayMs is the time in which a new instance of the expert reports the observations of its store.
const storedReportDelayMs = 5000

// ListFreezes returns up to maxCount of the freezes that were recorded last, in that order.
func (s *Session) ListFreezes(maxCount int) []*wire.Freeze {
	history := s.Freezes.GetHistory()
	var freezes []*wire.Freeze
	for _, encoded := range history[max(0, len(history)-maxCount):] {
		freeze := new(wire.Freeze)
		if err := freeze.UnmarshalVT(encoded); err != nil {
			panic(fmt.Errorf("registry: decode freeze history: %w", err))
		}
		freezes = append(freezes, freeze)
	}
	return freezes
}

// GetLongestFreezeMs returns the duration of the longest recorded freeze, or 0.
func (s *Session) GetLongestFreezeMs() uint32 {
	longestMs := s.Freezes.GetLongestMs()
	if longestMs == 0 {
		for _, freeze := range s.ListFreezes(wire.MaxFreezeCount) {
			longestMs = max(longestMs, freeze.DurationMs)
		}
	}
	return longestMs
}

func (m *mutation) loadFreezeLog() *FreezeLog {
	m.session.Freezes = cmp.Or(m.session.Freezes, new(FreezeLog))
	return m.session.Freezes
}

// getSharedTimeMs returns the command's time on the clock that dates freezes.
func (m *mutation) getSharedTimeMs() int64 { return m.timeMs - m.clockOffsetMs }

// getSharedCreationMs returns the session's creation on that clock.
func (s *Session) getSharedCreationMs() int64 {
	return s.CreatedAtMs - s.Freezes.GetCreatedClockOffsetMs()
}

func validateEvidence(evidence *wire.PictureEvidence) error {
	if count := len(evidence.Observations); count > wire.MaxFreezeCount {
		return fmt.Errorf("the evidence has %d observations, limit %d", count, wire.MaxFreezeCount)
	}
	for _, o := range evidence.Observations {
		switch {
		case o.SizeVT() > maxFreezeSize:
			return fmt.Errorf("an observation has %d encoded bytes, limit %d", o.SizeVT(), maxFreezeSize)
		case o.Kind < wire.ObservationKind_PICTURES_SHOWN || o.Kind > wire.ObservationKind_CALL_LEFT:
			return fmt.Errorf("kind %d is not that of a peer's observation", o.Kind)
		case o.StartMs < 0 || o.EndMs < o.StartMs || o.EndMs > maxPeerClockMs:
			return fmt.Errorf("an observation lasts from %d to %d, expected a range within 0 to %d", o.StartMs, o.EndMs, maxPeerClockMs)
		case !o.IsWait() && (o.StartBoundary != wire.WaitBoundary_UNOBSERVED || o.IsFinished()):
			return errors.New("only a wait has boundaries")
		}
	}
	return ValidateClockChanges(evidence.ClockChanges)
}

// ValidateClockChanges returns an error if changes exceed their limits.
func ValidateClockChanges(changes []*wire.ClockChange) error {
	if len(changes) > wire.MaxClockChangeCount {
		return fmt.Errorf("there are %d clock changes, limit %d", len(changes), wire.MaxClockChangeCount)
	}
	for _, change := range changes {
		if change.StepMs < -maxPeerClockMs || change.StepMs > maxPeerClockMs {
			return fmt.Errorf("step_ms is %d, expected at most %d in either direction", change.StepMs, maxPeerClockMs)
		}
	}
	return nil
}

// IsPlausibleTime reports whether timeMs, a peer's reading of the shared clock, is set and safe for arithmetic.
func IsPlausibleTime(timeMs int64) bool { return timeMs > 0 && timeMs <= maxPeerClockMs }

func validateFreezes(report *wire.RecordFreezes, rules *formatRules) error {
	if rules.arbitratesFreezes || report.GetEvidence() == nil {
		return validateFinishedFreezes(report)
	}
	if len(report.Freezes) > 0 {
		// A leader of an earlier format takes these.
		if err := validateFinishedFreezes(report); err != nil {
			return err
		}
	}
	return validateEvidence(report.Evidence)
}

// BuildTimeline returns a copy of the session's timeline that also has evidence, which may be nil and which it modifies.
func (s *Session) BuildTimeline(evidence *wire.PictureEvidence, now timeline.Reading) *wire.PictureTimeline {
	created := timeline.Reading{ClockID: cmp.Or(s.CreatedClockId, now.ClockID), TimeMs: s.getSharedCreationMs()}
	built := s.Freezes.GetTimeline().CloneVT()
	if built == nil {
		built = timeline.New(created)
		s.convertEstimates(built, s.HasEnded() && !slices.ContainsFunc(evidence.GetObservations(), isSessionEnd))
	}
	timeline.Add(built, evidence, now)
	latest := s.Freezes.GetLatest()
	built.Observations = slices.DeleteFunc(built.Observations, func(o *wire.Observation) bool {
		if o.ClockId == created.ClockID {
			// No report can make a session's freezes longer than the session.
			o.StartMs = max(o.StartMs, created.TimeMs-wire.MinFreezeDuration.Milliseconds())
		}
		isRecorded := o.IsWait() && !o.IsFirstWait() && latest != nil && isFinal(latest, built) &&
			min(o.EndMs, latest.GetEndedAtMs())-max(o.StartMs, latest.StartedAtMs) > maxOverlapMs && !o.IsFinished()
		return o.EndMs < o.StartMs || isRecorded
	})
	return built
}

// HasFreezeHistory reports whether the session has worked, or an observation of its picture is stored.
func (s *Session) HasFreezeHistory() bool {
	return s.RecoveredEpoch != 0 || s.Freezes.GetTimeline() != nil
}

// observe adds observations to those that the command stores when it has applied.
func (m *mutation) observe(observations ...*wire.Observation) {
	m.evidence = cmp.Or(m.evidence, new(wire.PictureEvidence))
	m.evidence.Observations = append(m.evidence.Observations, observations...)
}

func (m *mutation) observeReport(role wire.Role, report *wire.RecordFreezes) {
	switch {
	case m.rules.arbitratesFreezes:
		m.recordReportedFreezes(role, report)
		return
	case report.Evidence == nil:
		m.observeFinishedFreezes(role, report)
		return
	}
	for _, observation := range report.Evidence.Observations {
		observation.IsIndirect = observation.IsIndirect || role != wire.Role_EXPERT
		// An instance that started after the session's end is the only one beyond the current generation.
		observation.Generation = min(observation.Generation, m.session.Expert.GetPeer().GetGeneration()+1)
	}
	m.observe(report.Evidence.Observations...)
	m.evidence.ClockChanges = append(m.evidence.ClockChanges, report.Evidence.ClockChanges...)
}

// observeRegistration starts the wait of the expert's new instance. previous may be nil.
func (m *mutation) observeRegistration(previous *Participant) {
	if m.rules.arbitratesFreezes {
		m.markExpertReplaced()
		return
	}
	if previous == nil || !m.session.HasFreezeHistory() {
		return
	}
	current := m.session.Expert
	wait := wire.NewInstant(wire.ObservationKind_PICTURE_AWAITED, current.Peer.Generation, m.getSharedTimeMs())
	wait.StartBoundary, wait.FollowsPictures = wire.WaitBoundary_AT_PROGRAM_START, m.session.RecoveredEpoch != 0
	wait.RouteBefore = m.session.DescribeActiveRoute()
	if previous.Subject != current.Subject || previous.Peer.Instance.StoreId != current.Peer.Instance.StoreId {
		wait.Cause, wait.Source = wire.Reason_REPLACED, wire.FreezeSource_EXPERT_HANDOVER
	}
	m.observe(wait)
}

// DescribeActiveRoute returns what the registry knows of the route that carried the most recent recovery.
func (s *Session) DescribeActiveRoute() *wire.FreezeRoute {
	config := s.FindPlacement(s.Grant.ActivePath).GetConfig()
	return &wire.FreezeRoute{PathKind: config.GetKind(), RelayId: config.GetRelayId()}
}

func (m *mutation) observeEnd() {
	if m.rules.arbitratesFreezes {
		m.finishFreezes()
	} else if m.session.HasFreezeHistory() {
		// The leader's observation of the end comes first, and so keeps any presumption.
		m.observe(wire.NewInstant(wire.ObservationKind_SESSION_CLOSED, 0, m.getSharedTimeMs()))
		m.storeEvidence()
	}
}

// observeRecovery follows evidence that the session works.
func (m *mutation) observeRecovery() {
	if log := m.session.Freezes; log != nil {
		log.LastPicture = nil
		timeline.MarkWorking(log.Timeline)
	}
}

// storeEvidence merges what the command has observed, and brings the records up to date.
func (m *mutation) storeEvidence() {
	if m.evidence == nil {
		return
	}
	if !m.session.HasEnded() {
		// The leader attaches the end to a request that may leave the session running.
		m.evidence.Observations = slices.DeleteFunc(m.evidence.Observations, isSessionEnd)
	}
	now := timeline.Reading{ClockID: m.clockID, TimeMs: m.getSharedTimeMs()}
	built, log := m.session.BuildTimeline(m.evidence, now), m.loadFreezeLog()
	if log.Timeline == nil {
		log.EvictedLongestMs = m.session.GetLongestFreezeMs()
	}
	log.Timeline, log.Open, log.LastPicture, log.HasEarlierPicture = built, nil, nil, false
	present := timeline.NewPresent(built, now)
	// A new instance is about to report what its predecessor has stored, which would revise a record made now.
	newest := timeline.GetNewest(built.Observations)
	defersEstimates := newest.IsFirstWait() && !newest.IsFinished() && present.StartMs-newest.StartMs < storedReportDelayMs
	getWallOffsetMs := func(record *wire.Freeze) int64 {
		// The guessed difference between two clocks can be wrong by all the time since the timeline's previous change.
		created := timeline.FindRelatedClock(built, m.session.CreatedClockId, record.StartedAtMs)
		if created != nil && created.GroupId != present.ClockId {
			return log.CreatedClockOffsetMs - created.ShiftMs
		}
		return m.timeMs - present.StartMs
	}
	m.storeRecords(timeline.DeriveRecords(built.Observations, present), getWallOffsetMs, defersEstimates)
	timeline.Compact(built)
	m.evidence = nil
}

func isSessionEnd(o *wire.Observation) bool { return o.Kind == wire.ObservationKind_SESSION_CLOSED }
