package registry

import (
	"errors"
	"fmt"
	"math"
	"slices"

	"github.com/galewright/galewright/internal/wire"
)

// Before format 5, the peers and the shard leader each wrote finished freezes, and the registry arbitrated among
// them. These functions replay such commands.

// freezeDatingToleranceMs is the error of a freeze's date, from the report's transit and the leaders' wall clocks.
const freezeDatingToleranceMs = 2000

// sameStartToleranceMs is the difference between two dates of one instant, if a peer has stated both.
const sameStartToleranceMs = 250

// maxStartErrorMs is the longest range of possible starts whose middle is within freezeDatingToleranceMs of each,
// with a margin for the error of a peer's date.
const maxStartErrorMs = 2 * (freezeDatingToleranceMs - sameStartToleranceMs)

func validateFinishedFreezes(report *wire.RecordFreezes) error {
	if count := len(report.GetFreezes()); count == 0 || count > wire.MaxFreezeCount {
		return fmt.Errorf("the request has %d freezes, expected 1 to %d", count, wire.MaxFreezeCount)
	}
	for _, freeze := range report.Freezes {
		if size := freeze.SizeVT(); size > maxFreezeSize {
			return fmt.Errorf("a freeze has %d encoded bytes, limit %d", size, maxFreezeSize)
		}
		sentAtMs := max(report.PeerClockMs, 0)
		if freeze.StartedAtMs < sentAtMs-wire.MaxFreezeAgeMs || freeze.StartedAtMs > sentAtMs-int64(freeze.DurationMs) {
			return fmt.Errorf("a freeze of %d ms starts at %d, expected it in the %d ms before sent_at_ms, which is %d",
				freeze.DurationMs, freeze.StartedAtMs, wire.MaxFreezeAgeMs, report.PeerClockMs)
		}
		if freeze.Estimated && !freeze.SpansRestart {
			return errors.New("a peer's freeze must not be marked as estimated unless it spans a restart")
		}
	}
	return nil
}

func checkFreezes(role wire.Role, report *wire.RecordFreezes, version format) Result {
	isMeasured := func(freeze *wire.Freeze) bool { return !freeze.GetEstimated() }
	if role != wire.Role_EXPERT && (version < format4 || slices.ContainsFunc(report.Freezes, isMeasured)) {
		return rejectAsInvalid(errors.New("only the expert reports freezes"))
	}
	if version < format3 && slices.ContainsFunc(report.Freezes, (*wire.Freeze).GetEstimated) {
		return rejectAsInvalid(errors.New("a freeze that spans a restart needs registry format 3"))
	}
	return applied
}

// excludeRecorded shortens estimate to the part after the latest recorded freeze, and reports whether that is a freeze.
func (s *Session) excludeRecorded(estimate *wire.Freeze) bool {
	latest := s.Freezes.GetLatest()
	if latest.GetStartedAtMs() <= estimate.GetEndedAtMs() {
		excludeBefore(estimate, latest.GetEndedAtMs())
	}
	return s.isRecordable(estimate)
}

func (s *Session) isRecordable(estimate *wire.Freeze) bool {
	latest := s.Freezes.GetLatest()
	// An expert that reports an unfinished freeze has left the call.
	hasExpertLeft := latest.GetUnfinished() && !latest.Estimated
	return !hasExpertLeft && int64(estimate.DurationMs) >= wire.MinFreezeDuration.Milliseconds()
}

func overlapsEstimate(freeze, estimate *wire.Freeze) bool {
	return estimate.GetEstimated() &&
		freeze.GetEndedAtMs() > estimate.StartedAtMs && freeze.StartedAtMs < estimate.GetEndedAtMs()
}

func (m *mutation) recordReportedFreezes(role wire.Role, report *wire.RecordFreezes) {
	m.loadFreezeLog()
	reporter := m.session.getParticipant(role)
	for _, freeze := range report.Freezes {
		if freeze.Sequence <= reporter.LastFreezeSequence {
			continue
		}
		reporter.LastFreezeSequence, freeze.Sequence = freeze.Sequence, 0
		freeze.StartedAtMs += m.getSharedTimeMs() - report.PeerClockMs
		switch {
		case role == wire.Role_FIELD:
			// The field peer repeats freezes that have ended, so they say nothing about the open one.
			if m.session.excludeHistory(freeze) {
				m.recordPossiblePart(freeze)
			}
		case m.format >= format4:
			m.recordReportedFreeze(freeze)
		case m.format == format3:
			m.recordFormat3Freeze(freeze)
		default:
			m.recordReportedOutage(freeze)
		}
	}
}

func (m *mutation) recordReportedFreeze(freeze *wire.Freeze) {
	log := m.session.Freezes
	if freeze.StartErrorMs = nil; freeze.IsApproximate && freeze.GetAbsenceMs() > 0 && freeze.EndedBy != wire.FreezeEnd_EXPERT_LEFT {
		// The expert is unsure of the last picture, with which the absence starts.
		freeze.IsApproximate, freeze.StartErrorMs = false, new(uint32(math.MaxUint32))
	}
	endedAtMs := m.session.EndedAtMs - log.EndedClockOffsetMs
	if m.session.HasEnded() && freeze.Unfinished && freeze.GetEndedAtMs() > endedAtMs {
		// The expert has waited until it learned of the end.
		if freeze.DurationMs = wire.ClampDurationMs(endedAtMs - freeze.StartedAtMs); !m.session.isRecordable(freeze) {
			return
		}
	}
	isFirstPicture := freeze.DurationMs == 0 && !log.HasEarlierPicture
	switch open := log.Open; {
	case open == nil || freeze.GetEndedAtMs() <= open.StartedAtMs:
	case isFirstPicture && open.StartErrorMs == nil:
		log.Open = nil
	case freeze.SpansRestart:
		log.Open = nil
		if !freeze.IsStartUnknown {
			m.recordLostFreeze(open, getLastPictureMs(freeze))
		}
		continueFreeze(freeze, skipRecorded(open, log.Latest, freeze.StartedAtMs))
	case open.SpansRestart && freeze.GetEndedAtMs() < open.GetEndedAtMs():
		// The earlier instance stored this freeze. The restart followed it.
		excludeBefore(open, freeze.GetEndedAtMs())
		open.Cause, open.Source = wire.Reason_NO_REASON, wire.FreezeSource_NO_FREEZE_SOURCE
	default:
		log.Open = nil
	}
	if freeze.IsStartUnknown && !isFirstPicture {
		markUnknownStart(freeze)
	}
	m.recordStart(freeze)
	if m.session.excludeHistory(freeze) {
		m.recordPossiblePart(freeze)
	}
}

// excludeHistory shortens a reported freeze to the part after every record of the same time, if either of the two
// is estimated. It reports whether the rest must be recorded.
func (s *Session) excludeHistory(freeze *wire.Freeze) bool {
	mayBeRecorded := freeze.SpansRestart
	for _, record := range s.ListFreezes(wire.MaxFreezeCount) {
		isLater := record.StartedAtMs >= freeze.GetEndedAtMs()-sameStartToleranceMs
		if !isLater && (freeze.SpansRestart || overlapsEstimate(freeze, record)) {
			excludeBefore(freeze, record.GetEndedAtMs())
			mayBeRecorded = true
		}
	}
	if freeze.SpansRestart {
		s.excludeAbsences(freeze)
	}
	return !mayBeRecorded || s.isRecordable(freeze)
}

// excludeAbsences shortens freeze to the part after every absence that ends in it. An instance on
// another device does not know of an absence, so its first freeze spans that.
func (s *Session) excludeAbsences(freeze *wire.Freeze) {
	var returnTimesMs []int64
	for _, absence := range s.Freezes.GetAbsences() {
		returnTimesMs = append(returnTimesMs, absence.GetEndedAtMs())
	}
	if open := s.Freezes.GetOpen(); open.GetAbsenceMs() > 0 {
		returnTimesMs = append(returnTimesMs, open.StartedAtMs)
	}
	for _, returnedAtMs := range returnTimesMs {
		if returnedAtMs <= freeze.GetEndedAtMs()+sameStartToleranceMs {
			excludeBefore(freeze, returnedAtMs)
		}
	}
}

func (m *mutation) recordUnrecordedPart(freeze *wire.Freeze) {
	if (freeze.SpansRestart || overlapsEstimate(freeze, m.session.Freezes.Latest)) && !m.session.excludeRecorded(freeze) {
		return
	}
	m.recordPossiblePart(freeze)
}

// markUnknownStart makes an instance's first freeze approximate, because its predecessor's last picture has no known time.
func markUnknownStart(freeze *wire.Freeze) {
	durationMs := max(freeze.DurationMs, wire.ClampDurationMs(wire.MinFreezeDuration.Milliseconds()))
	freeze.StartedAtMs, freeze.DurationMs = freeze.GetEndedAtMs()-int64(durationMs), durationMs
	freeze.IsApproximate = true
}

// isAnnounced reports whether the expert itself has dated the start of open.
func isAnnounced(open *wire.Freeze) bool {
	return open.StartErrorMs != nil && *open.StartErrorMs == 0 && open.Cause != wire.Reason_NO_REASON
}

// recordLostFreeze records open if an expert has announced it, but has had a picture at shownAtMs without reporting its end.
func (m *mutation) recordLostFreeze(open *wire.Freeze, shownAtMs int64) {
	isRecorded := m.session.Freezes.Latest.GetEndedAtMs()-open.StartedAtMs >= wire.MinFreezeDuration.Milliseconds()
	if isAnnounced(open) && !isRecorded && shownAtMs-open.StartedAtMs > freezeDatingToleranceMs {
		lost := open.CloneVT()
		lost.DurationMs, lost.EndedBy = wire.ClampDurationMs(shownAtMs-open.StartedAtMs), open.Source.GetUsualEnd()
		lost.SpansRestart, lost.IsApproximate = false, true
		m.recordPossiblePart(lost)
	}
}

// skipRecorded returns open, unless latest shows that the leader has missed the end of a freeze. The last
// picture then came between that end and limitMs.
func skipRecorded(open, latest *wire.Freeze, limitMs int64) *wire.Freeze {
	endedAtMs := latest.GetEndedAtMs()
	if latest.GetUnfinished() || endedAtMs-open.StartedAtMs < wire.MinFreezeDuration.Milliseconds() || endedAtMs > limitMs {
		return open
	}
	return &wire.Freeze{StartedAtMs: endedAtMs, StartErrorMs: new(wire.ClampDurationMs(limitMs - endedAtMs))}
}

// continueFreeze completes the first freeze of an instance with what the leader knew of its predecessor.
func continueFreeze(freeze, open *wire.Freeze) {
	// Each source can miss pictures, so the later one is nearer. A time that no peer has dated includes a report's delay.
	missedMs := getLastPictureMs(open) - getLastPictureMs(freeze)
	hasMissedPictures := open.StartErrorMs != nil && missedMs >= wire.MinFreezeDuration.Milliseconds() &&
		// Otherwise the leader's picture is the one that ended freeze.
		freeze.GetEndedAtMs()-open.StartedAtMs > sameStartToleranceMs
	// A late heartbeat leaves open whether pictures followed. The expert may have told the leader that none did.
	if isAnnounced(open) && max(missedMs, -missedMs) < wire.MinFreezeDuration.Milliseconds() {
		freeze.IsApproximate = freeze.IsApproximate && freeze.Unfinished
	}
	switch leadMs := freeze.StartedAtMs - open.StartedAtMs; {
	case freeze.IsStartUnknown, hasMissedPictures:
		freeze.StartedAtMs, freeze.DurationMs = open.StartedAtMs, wire.ClampDurationMs(freeze.GetEndedAtMs()-open.StartedAtMs)
		freeze.AbsenceMs, freeze.StartErrorMs = open.AbsenceMs, open.StartErrorMs
		// The leader may know only when an instance started.
		freeze.IsStartUnknown = open.StartErrorMs == nil && open.AbsenceMs == nil
	case open.IsStartUnknown && freeze.AbsenceMs == nil && -leadMs > wire.MaxReloadDuration.Milliseconds():
		freeze.AbsenceMs = new(wire.ClampDurationMs(-leadMs))
		excludeBefore(freeze, open.StartedAtMs)
	}
	inheritCause(freeze, open)
}

func inheritCause(freeze, open *wire.Freeze) {
	freeze.RouteBefore = open.RouteBefore
	if open.Source == wire.FreezeSource_NO_FREEZE_SOURCE {
		return
	}
	if freeze.EndedBy == freeze.Source.GetUsualEnd() {
		freeze.EndedBy = open.Source.GetUsualEnd()
	}
	freeze.Cause, freeze.Source = open.Cause, open.Source
}

// getLastPictureMs returns the start of freeze, or of the absence before it.
func getLastPictureMs(freeze *wire.Freeze) int64 {
	return freeze.StartedAtMs - int64(freeze.GetAbsenceMs())
}

// recordStart records any absence before freeze. Whichever comes first starts in the middle of its possible starts. If those
// are too far apart it is approximate, and starts as if the expert's reports had continued until its last picture.
func (m *mutation) recordStart(freeze *wire.Freeze) {
	first, errorMs := freeze, int64(freeze.GetStartErrorMs())
	if freeze.GetAbsenceMs() > 0 {
		first = &wire.Freeze{StartedAtMs: getLastPictureMs(freeze), DurationMs: freeze.GetAbsenceMs()}
	}
	if errorMs > maxStartErrorMs {
		first.IsApproximate, errorMs = true, wire.ReportInterval.Milliseconds()
	}
	if excludeBefore(first, first.StartedAtMs+errorMs/2); first != freeze {
		m.recordAbsence(first)
	}
}

// recordAbsence lists the part of absence that follows all earlier records.
func (m *mutation) recordAbsence(absence *wire.Freeze) {
	log := m.session.Freezes
	absence.ClockOffsetMs = m.clockOffsetMs
	excludeBefore(absence, max(m.session.getSharedCreationMs(), log.Latest.GetEndedAtMs()))
	if count := len(log.Absences); count > 0 {
		excludeBefore(absence, log.Absences[count-1].GetEndedAtMs())
	}
	if int64(absence.DurationMs) >= wire.MinFreezeDuration.Milliseconds() {
		log.Absences = append(log.Absences[max(0, len(log.Absences)+1-maxAbsenceCount):], absence)
	}
}

// recordPossiblePart records as much of freeze as the session's age allows, unless the wall clock has been set back.
func (m *mutation) recordPossiblePart(freeze *wire.Freeze) {
	if freeze.IsStartUnknown = false; m.format >= format4 {
		freeze.AbsenceMs, freeze.StartErrorMs, freeze.ClockOffsetMs = nil, nil, m.clockOffsetMs
	}
	if ageMs := m.getSharedTimeMs() - m.session.getSharedCreationMs(); ageMs >= 0 {
		if m.format >= format4 {
			// A smaller step back shortens that age. The leader's clock covers its own term, and the shard clock earlier ones.
			ageMs = max(ageMs, m.sessionAgeMs, int64(m.clockMs-m.session.CreatedClockMs))
		}
		maxDurationMs := ageMs + freezeDatingToleranceMs - int64(m.loadFreezeLog().TotalMs)
		excludeBefore(freeze, max(m.getSharedTimeMs()-ageMs-freezeDatingToleranceMs, freeze.GetEndedAtMs()-maxDurationMs))
	}
	if freeze.DurationMs > 0 {
		m.recordFreeze(freeze)
	}
}

// finishFreezes records the freeze or the absence that lasts until the session's end.
func (m *mutation) finishFreezes() {
	if m.endOutage(wire.PathKind_NO_PATH_KIND); m.format < format3 {
		return
	}
	if m.clockOffsetMs != 0 {
		m.loadFreezeLog().EndedClockOffsetMs = m.clockOffsetMs
	}
	// The estimate for an expert that has returned includes its absence.
	left := m.session.Freezes.GetLastPicture()
	if m.format >= format4 && m.freezeEstimate == nil && left.GetEndedBy() == wire.FreezeEnd_EXPERT_LEFT {
		m.recordStart(&wire.Freeze{
			StartedAtMs: m.getSharedTimeMs(), AbsenceMs: new(wire.ClampDurationMs(m.getSharedTimeMs() - left.StartedAtMs)),
			StartErrorMs: left.StartErrorMs,
		})
	}
	m.applyEstimate(m.freezeEstimate)
}

// applyEstimate stores or records the leader's estimate, which is nil if the session ends without a freeze.
func (m *mutation) applyEstimate(estimate *wire.Freeze) {
	if estimate == nil && m.session.Freezes == nil {
		return
	}
	log := m.loadFreezeLog()
	log.Open, log.LastPicture = nil, nil
	switch endedBy := estimate.GetEndedBy(); {
	case estimate == nil:
		return
	case m.format < format4:
		m.applyFormat3Estimate(estimate)
		return
	case endedBy == wire.FreezeEnd_NO_FREEZE_END && estimate.DurationMs == 0 && !estimate.SpansRestart:
		log.LastPicture = estimate
		return
	case endedBy == wire.FreezeEnd_NO_FREEZE_END:
		log.Open = estimate
		return
	case endedBy == wire.FreezeEnd_EXPERT_LEFT:
		log.LastPicture = &wire.Freeze{StartedAtMs: estimate.GetEndedAtMs(), EndedBy: endedBy}
		if estimate.DurationMs == 0 && estimate.AbsenceMs == nil {
			log.LastPicture.StartErrorMs = estimate.StartErrorMs
		}
	}
	m.recordStart(estimate)
	if m.session.excludeRecorded(estimate) {
		m.recordPossiblePart(estimate)
	}
}

func (m *mutation) recordFreeze(freeze *wire.Freeze) {
	log := m.loadFreezeLog()
	if m.format >= format3 {
		log.LongestMs = max(m.session.GetLongestFreezeMs(), freeze.DurationMs)
	}
	encoded, _ := freeze.MarshalVT() // Generated encoders have no failure case.
	log.History = append(log.History[max(0, len(log.History)+1-wire.MaxFreezeCount):], encoded)
	log.Count, log.TotalMs = log.Count+1, log.TotalMs+uint64(freeze.DurationMs)
	if log.Latest == nil || freeze.StartedAtMs >= log.Latest.StartedAtMs {
		log.Latest = freeze
	}
	m.recordEvent(&Event{Kind: EventKind_FREEZE_RECORDED, Freeze: freeze})
}

func (m *mutation) markExpertReplaced() {
	if m.expertReplaced(); m.format >= format4 && m.session.RecoveredEpoch != 0 {
		m.loadFreezeLog().HasEarlierPicture = true
	}
}
