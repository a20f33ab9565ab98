package registry

import (
	"cmp"
	"errors"
	"fmt"
	"math"

	"github.com/galewright/galewright/internal/wire"
)

// The expert measures freezes. For those that it cannot report, because it is replaced or the session ends,
// the registry keeps an estimate of the outage in progress, and discards it if the expert outlasts the outage.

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
		if freeze.Estimated {
			return errors.New("a peer's freeze must not be marked as estimated")
		}
	}
	return nil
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

// EstimateOpenFreeze returns the part of the current outage, up to timeMs, that no recorded freeze covers, or nil.
func (s *Session) EstimateOpenFreeze(timeMs int64) *wire.Freeze {
	open := s.Freezes.GetOpen()
	if open.GetUnfinished() {
		timeMs = open.GetEndedAtMs()
	}
	startedAtMs := max(open.GetStartedAtMs(), s.Freezes.GetLatest().GetEndedAtMs())
	if open == nil || timeMs-startedAtMs < wire.MinFreezeDuration.Milliseconds() {
		return nil
	}
	estimate := open.CloneVT()
	estimate.StartedAtMs, estimate.DurationMs, estimate.Estimated = startedAtMs, clampDuration(timeMs-startedAtMs), true
	return estimate
}

func clampDuration(durationMs int64) uint32 { return uint32(min(max(durationMs, 0), math.MaxUint32)) }

func (m *mutation) loadFreezeLog() *FreezeLog {
	m.session.Freezes = cmp.Or(m.session.Freezes, new(FreezeLog))
	return m.session.Freezes
}

func (m *mutation) recordReportedFreezes(report *wire.RecordFreezes) {
	log, expert := m.loadFreezeLog(), m.session.Expert
	for _, freeze := range report.Freezes {
		if freeze.Sequence <= expert.LastFreezeSequence {
			continue
		}
		expert.LastFreezeSequence, freeze.Sequence = freeze.Sequence, 0
		freeze.StartedAtMs += m.timeMs - report.PeerClockMs
		// A report that arrives after the end may describe the outage that the end has estimated.
		overlapsEstimate := log.Latest.GetEstimated() &&
			freeze.GetEndedAtMs() > log.Latest.StartedAtMs && freeze.StartedAtMs < log.Latest.GetEndedAtMs()
		if !overlapsEstimate || !m.session.HasEnded() {
			m.recordFreeze(freeze)
		}
		if freeze.Unfinished {
			log.Open = nil
		}
	}
}

func (m *mutation) recordFreeze(freeze *wire.Freeze) {
	log := m.loadFreezeLog()
	encoded, _ := freeze.MarshalVT() // Generated encoders have no failure case.
	log.History = append(log.History[max(0, len(log.History)+1-wire.MaxFreezeCount):], encoded)
	log.Count, log.TotalMs = log.Count+1, log.TotalMs+uint64(freeze.DurationMs)
	if log.Latest == nil || freeze.StartedAtMs >= log.Latest.StartedAtMs {
		log.Latest = freeze
	}
	m.recordEvent(&Event{Kind: EventKind_FREEZE_RECORDED, Freeze: freeze})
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
		open.Unfinished, open.DurationMs = true, clampDuration(m.timeMs-int64(*m.expertAgeMs)-open.StartedAtMs)
	}
}

// endOutage follows a recovery on a path of kind, or the end of the session.
func (m *mutation) endOutage(kind wire.PathKind) {
	log := m.session.Freezes
	if log.GetOpen() == nil {
		return
	}
	switch estimate := m.session.EstimateOpenFreeze(m.timeMs); {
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
