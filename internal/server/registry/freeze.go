package registry

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"slices"

	"github.com/galewright/galewright/internal/wire"
)

// The expert measures freezes. The shard leader estimates those that the expert cannot report, because it
// has left or the session ends, and stores the start of one that a new instance must complete.

// freezeDatingToleranceMs is the error of a freeze's date, from the report's transit and the leaders' wall clocks.
const freezeDatingToleranceMs = 2000

// maxReloadMs is the longest time without an expert that is part of a freeze. A degraded session is absent sooner.
const maxReloadMs = 15_000

func validateFreezes(report *wire.RecordFreezes) error {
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
	if role != wire.Role_EXPERT {
		return rejectAsInvalid(errors.New("only the expert reports freezes"))
	}
	if version < format3 && slices.ContainsFunc(report.Freezes, (*wire.Freeze).GetEstimated) {
		return rejectAsInvalid(errors.New("a freeze that spans a restart needs registry format 3"))
	}
	return applied
}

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

// ExcludeRecorded shortens estimate to the part after the latest recorded freeze, and reports whether that is a freeze.
func (s *Session) ExcludeRecorded(estimate *wire.Freeze) bool {
	latest := s.Freezes.GetLatest()
	if latest.GetStartedAtMs() <= estimate.GetEndedAtMs() {
		excludeBefore(estimate, latest.GetEndedAtMs())
	}
	// An expert that reports an unfinished freeze has left the call.
	hasExpertLeft := latest.GetUnfinished() && !latest.Estimated
	return !hasExpertLeft && int64(estimate.DurationMs) >= wire.MinFreezeDuration.Milliseconds()
}

// excludeBefore moves the start of freeze to timeMs if that is later, and keeps its end.
func excludeBefore(freeze *wire.Freeze, timeMs int64) {
	if timeMs > freeze.StartedAtMs {
		freeze.StartedAtMs, freeze.DurationMs = timeMs, clampDuration(freeze.GetEndedAtMs()-timeMs)
	}
}

func overlapsEstimate(freeze, estimate *wire.Freeze) bool {
	return estimate.GetEstimated() &&
		freeze.GetEndedAtMs() > estimate.StartedAtMs && freeze.StartedAtMs < estimate.GetEndedAtMs()
}

func clampDuration(durationMs int64) uint32 { return uint32(min(max(durationMs, 0), math.MaxUint32)) }

func (m *mutation) loadFreezeLog() *FreezeLog {
	m.session.Freezes = cmp.Or(m.session.Freezes, new(FreezeLog))
	return m.session.Freezes
}

func (m *mutation) recordReportedFreezes(report *wire.RecordFreezes) {
	m.loadFreezeLog()
	expert := m.session.Expert
	for _, freeze := range report.Freezes {
		if freeze.Sequence <= expert.LastFreezeSequence {
			continue
		}
		expert.LastFreezeSequence, freeze.Sequence = freeze.Sequence, 0
		freeze.StartedAtMs += m.timeMs - report.PeerClockMs
		if m.format >= format3 {
			m.recordReportedFreeze(freeze)
		} else {
			m.recordReportedOutage(freeze)
		}
	}
}

func (m *mutation) recordReportedFreeze(freeze *wire.Freeze) {
	log := m.session.Freezes
	if open := log.Open; open != nil && freeze.GetEndedAtMs() > open.StartedAtMs {
		if log.Open = nil; freeze.SpansRestart {
			continueFreeze(freeze, open)
		}
	}
	if (freeze.SpansRestart || overlapsEstimate(freeze, log.Latest)) && !m.session.ExcludeRecorded(freeze) {
		return
	}
	m.recordPossiblePart(freeze)
}

// continueFreeze completes the first freeze of an instance with what the leader knew of its predecessor.
func continueFreeze(freeze, open *wire.Freeze) {
	// A start from the field peer is more exact than the leader's, which depends on reports that may have been delayed.
	if freeze.IsStartUnknown {
		freeze.StartedAtMs, freeze.DurationMs = open.StartedAtMs, clampDuration(freeze.GetEndedAtMs()-open.StartedAtMs)
	} else if open.IsStartUnknown && open.StartedAtMs-freeze.StartedAtMs > maxReloadMs {
		excludeBefore(freeze, open.StartedAtMs)
	}
	freeze.RouteBefore = open.RouteBefore
	if open.Source == wire.FreezeSource_NO_FREEZE_SOURCE {
		return
	}
	if freeze.EndedBy == freeze.Source.GetUsualEnd() {
		freeze.EndedBy = open.Source.GetUsualEnd()
	}
	freeze.Cause, freeze.Source = open.Cause, open.Source
}

// recordPossiblePart records as much of freeze as the session's age allows, unless the wall clock has been set back.
func (m *mutation) recordPossiblePart(freeze *wire.Freeze) {
	freeze.IsStartUnknown = false
	if ageMs := m.timeMs - m.session.CreatedAtMs; ageMs >= 0 {
		maxDurationMs := ageMs + freezeDatingToleranceMs - int64(m.loadFreezeLog().TotalMs)
		excludeBefore(freeze, max(m.session.CreatedAtMs-freezeDatingToleranceMs, freeze.GetEndedAtMs()-maxDurationMs))
	}
	if freeze.DurationMs > 0 {
		m.recordFreeze(freeze)
	}
}

// applyEstimate stores or records the leader's estimate, which is nil if the session ends without a freeze.
func (m *mutation) applyEstimate(estimate *wire.Freeze) {
	if estimate == nil && m.session.Freezes == nil {
		return
	}
	log := m.loadFreezeLog()
	if log.Open = nil; estimate.GetEndedBy() == wire.FreezeEnd_NO_FREEZE_END {
		log.Open = estimate
	} else if m.session.ExcludeRecorded(estimate) {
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
