package registry

import (
	"cmp"
	"slices"

	"github.com/galewright/galewright/internal/server/registry/timeline"
	"github.com/galewright/galewright/internal/wire"
)

const (
	// maxAbsenceCount limits the absences that a session keeps.
	maxAbsenceCount = 16
	// maxOverlapMs is the overlap that dating errors can cause between two consecutive freezes.
	maxOverlapMs = 250
)

// isFinal reports whether no observation can change record: the expert has measured it, or it precedes the horizon of t.
func isFinal(record *wire.Freeze, t *wire.PictureTimeline) bool {
	return !record.Estimated || record.StartedAtMs < t.HorizonMs
}

func measureOverlapMs(a, b *wire.Freeze) int64 {
	return min(a.GetEndedAtMs(), b.GetEndedAtMs()) - max(a.StartedAtMs, b.StartedAtMs)
}

// subtractRecords shortens derived so that it overlaps none of finals, and reports whether a freeze remains.
func subtractRecords(derived *wire.Freeze, finals []*wire.Freeze) bool {
	for _, final := range finals {
		switch leadMs := final.StartedAtMs - derived.StartedAtMs; {
		case measureOverlapMs(derived, final) <= maxOverlapMs:
		case leadMs > derived.GetEndedAtMs()-final.GetEndedAtMs():
			derived.DurationMs = wire.ClampDurationMs(leadMs)
		default:
			excludeBefore(derived, final.GetEndedAtMs())
		}
	}
	return int64(derived.DurationMs) >= wire.MinFreezeDuration.Milliseconds()
}

// excludeBefore moves the start of freeze to timeMs if that is later, and keeps its end.
func excludeBefore(freeze *wire.Freeze, timeMs int64) {
	if timeMs > freeze.StartedAtMs {
		freeze.StartedAtMs, freeze.DurationMs = timeMs, wire.ClampDurationMs(freeze.GetEndedAtMs()-timeMs)
	}
}

func compareStarts(a, b *wire.Freeze) int { return cmp.Compare(a.StartedAtMs, b.StartedAtMs) }

// storeRecords replaces the records that are not final with derived. getWallOffsetMs returns the wall clock's lead over a record's times.
// If defersEstimates, a later command adds the new records that are estimated.
func (m *mutation) storeRecords(derived timeline.Records, getWallOffsetMs func(*wire.Freeze) int64, defersEstimates bool) {
	log := m.session.Freezes
	history := m.session.ListFreezes(wire.MaxFreezeCount)
	var finals, outdated []*wire.Freeze
	for _, record := range history {
		if isFinal(record, log.Timeline) {
			finals = append(finals, record)
		} else {
			outdated = append(outdated, record)
		}
	}
	if log.Count > uint64(len(history)) && len(history) > 0 {
		// The deleted records may cover any time before the oldest that is kept.
		oldestMs := slices.MinFunc(history, compareStarts).StartedAtMs
		derived.Freezes = slices.DeleteFunc(derived.Freezes, func(freeze *wire.Freeze) bool { return freeze.StartedAtMs < oldestMs-maxOverlapMs })
	}
	finals = append(finals, storeAbsences(log, derived.Absences, finals, getWallOffsetMs)...)
	previous := slices.Clone(history)
	for _, freeze := range derived.Freezes {
		if !subtractRecords(freeze, finals) {
			continue
		}
		index := slices.IndexFunc(outdated, func(record *wire.Freeze) bool { return measureOverlapMs(record, freeze) > maxOverlapMs })
		if index < 0 && defersEstimates && freeze.Estimated {
			continue
		} else if index < 0 {
			freeze.Id, freeze.ClockOffsetMs = log.CountRecorded()+1, getWallOffsetMs(freeze)
			history = append(history, freeze)
			m.replaceRecord(EventKind_FREEZE_RECORDED, nil, freeze)
			continue
		}
		record := outdated[index]
		outdated = slices.Delete(outdated, index, index+1)
		if freeze.Id, freeze.ClockOffsetMs, freeze.Revision = record.Id, record.ClockOffsetMs, record.Revision; !freeze.EqualVT(record) {
			freeze.Revision++
			history[slices.Index(history, record)] = freeze
			m.replaceRecord(EventKind_FREEZE_REVISED, record, freeze)
		}
	}
	for _, record := range outdated {
		history = slices.DeleteFunc(history, func(other *wire.Freeze) bool { return other == record })
		record.Revision++
		m.replaceRecord(EventKind_FREEZE_WITHDRAWN, record, nil)
	}
	if !slices.Equal(history, previous) {
		log.setHistory(history)
	}
}

// replaceRecord updates the totals and records the event. previous or next may be nil.
func (m *mutation) replaceRecord(kind EventKind, previous, next *wire.Freeze) {
	log := m.session.Freezes
	log.TotalMs += uint64(next.GetDurationMs()) - uint64(previous.GetDurationMs())
	if previous == nil {
		log.Count++
	} else if next == nil {
		log.Count, log.WithdrawnCount = log.Count-1, log.WithdrawnCount+1
	}
	m.recordEvent(&Event{Kind: kind, Freeze: cmp.Or(next, previous)})
}

func (log *FreezeLog) setHistory(history []*wire.Freeze) {
	log.History, log.Latest, log.LongestMs = nil, nil, log.EvictedLongestMs
	for index, record := range history {
		if log.LongestMs = max(log.LongestMs, record.DurationMs); index < len(history)-wire.MaxFreezeCount {
			log.EvictedLongestMs = max(log.EvictedLongestMs, record.DurationMs)
			continue
		}
		encoded, _ := record.MarshalVT() // Generated encoders have no failure case.
		if log.History = append(log.History, encoded); log.Latest == nil || record.StartedAtMs >= log.Latest.StartedAtMs {
			log.Latest = record
		}
	}
}

// storeAbsences replaces the absences after the horizon with derived, and returns the earlier ones.
func storeAbsences(log *FreezeLog, derived, finalFreezes []*wire.Freeze, getWallOffsetMs func(*wire.Freeze) int64) (finals []*wire.Freeze) {
	stored := log.Absences
	finals = slices.DeleteFunc(slices.Clone(stored), func(absence *wire.Freeze) bool { return absence.StartedAtMs >= log.Timeline.HorizonMs })
	absences := slices.Clone(finals)
	for _, absence := range derived {
		absence.ClockOffsetMs = getWallOffsetMs(absence)
		if index := slices.IndexFunc(stored, func(other *wire.Freeze) bool { return measureOverlapMs(other, absence) > 0 }); index >= 0 {
			absence.ClockOffsetMs = stored[index].ClockOffsetMs
		}
		if subtractRecords(absence, finals) && subtractRecords(absence, finalFreezes) {
			absences = append(absences, absence)
		}
	}
	log.Absences = absences[max(0, len(absences)-maxAbsenceCount):]
	return finals
}

// CountRecorded includes the withdrawn records. log may be nil.
func (log *FreezeLog) CountRecorded() uint64 { return log.GetCount() + log.GetWithdrawnCount() }
