package simulation

import (
	"cmp"
	"fmt"
	"io"
	"os"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/galewright/galewright/internal/harness/loadtest/scenario"
	"github.com/galewright/galewright/internal/wire"
)

// listFreezeFaults returns every kind of fault under which the true gaps and their dates are defined.
func listFreezeFaults() []faultKind {
	return slices.DeleteFunc(slices.Clone(faultKinds), func(kind faultKind) bool {
		// runRandomFreezes steps the nodes' clocks itself, because it must know the offsets. These sessions send no file.
		return kind.name == "node clock step" || kind.name == "source edit"
	})
}

func (sim *simulator) convertFreezes(freezes []*wire.Freeze) (gaps []pictureGap) {
	for _, freeze := range freezes {
		start := sim.Now() + time.UnixMilli(freeze.GetWallStartMs()).Sub(sim.getWallTime())
		gaps = append(gaps, pictureGap{start, start + time.Duration(freeze.DurationMs)*time.Millisecond})
	}
	return gaps
}

// measureOverlap returns the sum of the parts of others that lie in g.
func (g pictureGap) measureOverlap(others ...pictureGap) (overlap time.Duration) {
	for _, other := range others {
		overlap += max(min(g.end, other.end)-max(g.start, other.start), 0)
	}
	return overlap
}

// measureDistance returns the least sum of the differences between the starts and the ends of g and one of others.
func (g pictureGap) measureDistance(others []pictureGap) time.Duration {
	// A record without a gap is nearest where its date is within the run.
	distance := time.Minute + g.start.Abs()
	for _, other := range others {
		distance = min(distance, (g.start-other.start).Abs()+(g.end-other.end).Abs())
	}
	return distance
}

func (s *session) listFreezeRecords() []*wire.Freeze {
	state := s.simulator.cluster.readSession(s.id)
	return slices.Concat(state.ListFreezes(wire.MaxFreezeCount), state.Freezes.GetAbsences())
}

// compareFreezeRecords returns how the session's records differ from what its expert saw, and the number of
// records that are exempt because they are marked as approximate.
func (s *session) compareFreezeRecords() (differences []string, approximateCount int) {
	records := s.listFreezeRecords()
	recorded := s.simulator.convertFreezes(records)
	exempt := s.simulator.convertFreezes(slices.DeleteFunc(records, func(record *wire.Freeze) bool { return !record.IsApproximate }))
	return compareGaps(s.listPictureGaps(0), recorded, exempt), len(exempt)
}

// compareGaps returns how recorded differs from seen, except around exempt, which is a subset of recorded.
func compareGaps(seen, recorded, exempt []pictureGap) (differences []string) {
	for _, record := range recorded {
		duration := record.end - record.start
		switch {
		case duration < wire.MinFreezeDuration:
			differences = append(differences, fmt.Sprintf("the record %v is too short", record))
		case slices.Contains(exempt, record):
		case duration > freezeTolerance && !slices.ContainsFunc(seen, func(gap pictureGap) bool {
			return duration-record.measureOverlap(gap) <= freezeTolerance
		}):
			differences = append(differences, fmt.Sprintf("the record %v is no single gap", record))
		}
	}
	for _, gap := range seen {
		if (gap.end-gap.start-gap.measureOverlap(recorded...)).Abs() > freezeTolerance && gap.measureOverlap(exempt...) == 0 {
			differences = append(differences, fmt.Sprintf("the gap %v is not recorded exactly once", gap))
		}
	}
	if differences != nil {
		differences = append(differences, fmt.Sprintf("the expert saw %v, and the registry has %v", seen, recorded))
	}
	return differences
}

// findSurvivor returns the instance that ran throughout gap, or nil. One that started just before may not have had the call yet.
func (p *peer) findSurvivor(gap pictureGap) (survivor *instance) {
	for _, candidate := range p.instances {
		if candidate.startedAt < gap.start-freezeTolerance {
			survivor = candidate
		} else if candidate.startedAt < gap.end+freezeTolerance/2 {
			return nil
		}
	}
	return survivor
}

// hasWitness reports whether a program that survived record knew the time of the picture before it.
func (s *session) hasWitness(record pictureGap, endedBy wire.FreezeEnd) bool {
	if s.expert.findSurvivor(record) != nil {
		return true
	}
	// A record that ends with the expert's departure is only the first part of its gap.
	for _, gap := range s.listPictureGaps(0) {
		if endedBy == wire.FreezeEnd_EXPERT_LEFT && gap.measureOverlap(record) > 0 {
			record.end = max(record.end, gap.end)
		}
	}
	// A device cannot tell a step of its wall clock from a sleep, which its monotonic clock does not count.
	field := s.field.findSurvivor(record)
	if field == nil || slices.ContainsFunc(field.clockStepTimes, func(stepAt time.Duration) bool {
		return stepAt > record.start-freezeTolerance && stepAt < record.end
	}) {
		return false
	}
	successor := s.expert.instances[slices.IndexFunc(s.expert.instances, func(candidate *instance) bool {
		return candidate.startedAt >= record.start-freezeTolerance
	})]
	var last scenario.Interval
	for _, control := range field.arrival.controls {
		if control.Start < successor.startedAt {
			last = control
		}
	}
	// The field peer can prove a heartbeat timely only if its delay and the way back take under a second.
	return last.Start > record.start-freezeTolerance/2 && last.End-last.Start+field.arrival.roundTrip/2 < 900*time.Millisecond
}

// listKnowableGaps joins two gaps if the expert's instance ended within a second of the first picture between
// them, and no instance of the field peer that outlived the second gap had heard from it since that picture.
func (s *session) listKnowableGaps() (gaps []pictureGap) {
	for _, gap := range s.listPictureGaps(0) {
		if count := len(gaps); count > 0 && s.isPictureLost(gaps[count-1].end, gap) {
			gaps[count-1].end = gap.end
		} else {
			gaps = append(gaps, gap)
		}
	}
	return gaps
}

func (s *session) isPictureLost(shownAt time.Duration, next pictureGap) bool {
	index := slices.IndexFunc(s.expert.instances, func(expert *instance) bool {
		return expert.endedAt >= next.start && expert.endedAt-shownAt < wire.MinFreezeDuration
	})
	return index >= 0 && !slices.ContainsFunc(s.field.instances, func(field *instance) bool {
		return (field.endedAt == 0 || field.endedAt > next.end) && slices.ContainsFunc(field.arrival.controls, func(control scenario.Interval) bool {
			return control.Start >= shownAt && control.Start <= s.expert.instances[index].endedAt
		})
	})
}

// measureUnobservedTime returns for how long in gap no expert ran whose store was opened again, and the longest time for
// which an instance that ended in it had not heard from a node.
func (s *session) measureUnobservedTime(gap pictureGap) (withoutExpert, withoutSignaling time.Duration) {
	var observed time.Duration
	for _, expert := range s.expert.instances {
		endedAt := cmp.Or(expert.endedAt, s.simulator.Now())
		if expert.diskNumber == s.expert.getNewestInstance().diskNumber {
			observed += gap.measureOverlap(pictureGap{expert.startedAt, endedAt})
		}
		if endedAt >= gap.start && endedAt <= gap.end {
			withoutSignaling = max(withoutSignaling, endedAt-max(expert.nodeHeardAt, expert.startedAt))
		}
	}
	return max(gap.end-gap.start-observed, 0), withoutSignaling
}

// measureHandover returns for how long in record a new instance of the expert ran beside its predecessor. The pictures of
// that time were on the other device, so the new one has waited although listPictureGaps has no gap.
func (s *session) measureHandover(record pictureGap) (duration time.Duration) {
	for index, successor := range s.expert.instances[1:] {
		duration = max(duration, record.measureOverlap(pictureGap{successor.startedAt, s.expert.instances[index].endedAt}))
	}
	return duration
}

// checkApproximateRecord bounds the error of record, one of recorded, by the time that nobody observed. It must belong to
// a gap or a handover. It may miss the time without an expert, and include the pictures that no report could tell of.
func (s *session) checkApproximateRecord(record pictureGap, seen, recorded []pictureGap) (differences []string) {
	index := slices.IndexFunc(seen, func(gap pictureGap) bool { return gap.measureOverlap(record) > 0 })
	if index < 0 && record.end-record.start-s.measureHandover(record) > freezeTolerance {
		return []string{fmt.Sprintf("the approximate record %v is none of the gaps %v", record, seen)}
	} else if index < 0 {
		return nil
	}
	gap := seen[index]
	withoutExpert, withoutSignaling := s.measureUnobservedTime(gap)
	if missing := gap.end - gap.start - gap.measureOverlap(recorded...); missing > withoutExpert+freezeTolerance {
		differences = append(differences, fmt.Sprintf("%v of the gap %v have no record, but only %v were unobserved", missing, gap, withoutExpert))
	}
	if excess := record.end - record.start - record.measureOverlap(seen...); excess > withoutSignaling+freezeTolerance {
		differences = append(differences, fmt.Sprintf("the record %v has %v of pictures, but only %v were unreported", record, excess, withoutSignaling))
	}
	return differences
}

// checkRandomFreezes allows the mark approximate only on a record without a witness, bounds its error, and holds all others
// to the tolerance. A record may be dated by a node's clock that is wrong by one of clockOffsets.
func (s *session) checkRandomFreezes(clockOffsets []time.Duration) (differences []string) {
	var exempt []pictureGap
	records, seen := s.listFreezeRecords(), s.listKnowableGaps()
	recorded := s.simulator.convertFreezes(records)
	for index, dated := range recorded {
		for _, offset := range clockOffsets {
			if shifted := (pictureGap{dated.start - offset, dated.end - offset}); shifted.measureDistance(seen) < recorded[index].measureDistance(seen) {
				recorded[index] = shifted
			}
		}
		if records[index].IsApproximate && s.hasWitness(recorded[index], records[index].EndedBy) {
			differences = append(differences, fmt.Sprintf("the record %v is approximate although it has a witness", recorded[index]))
		} else if records[index].IsApproximate {
			exempt = append(exempt, recorded[index])
		}
	}
	for _, record := range exempt {
		differences = append(differences, s.checkApproximateRecord(record, seen, recorded)...)
	}
	return append(differences, compareGaps(seen, recorded, exempt)...)
}

// runRandomFreezes returns the differences of one seed, and its number of approximate records.
// If stepsNodeClocks, those steps accompany its faults.
func runRandomFreezes(seed uint64, stepsNodeClocks bool, timeline io.Writer) (differences []string, approximateCount int) {
	sim := newSimulator(seed, timeline)
	chosen := newSessionConfig(drawElement[time.Duration](sim, 5, 40, 300)*time.Millisecond, 5*time.Millisecond)
	sim.runScript(config{nodeCount: 3, relayCount: 2, sessions: []sessionConfig{chosen}}, func() {
		s := sim.sessions[0]
		sim.RunFor(3 * joinDuration)
		faultPhase, kinds := drawElement[time.Duration](sim, 12, 12, 30)*time.Second, listFreezeFaults()
		sim.faults.endAt = sim.Now() + faultPhase
		for _, index := range sim.Random.Perm(len(kinds))[:drawElement(sim, 2, 4, len(kinds))] {
			sim.faults.kinds = append(sim.faults.kinds, kinds[index])
		}
		sim.faults.kinds = append(sim.faults.kinds,
			drawElement(sim, faultKinds[0], faultKind{"peer crash", crashPeer}))
		for range 2 + sim.Random.IntN(6) {
			sim.Schedule(sim.DrawDuration(faultPhase), func() { sim.injectRandomFault(s) })
		}
		var clockOffsets []time.Duration
		for _, node := range sim.cluster.servers {
			if stepsNodeClocks && sim.drawBool(0.5) {
				offset := drawElement[time.Duration](sim, 1, -1) * sim.drawLogUniform(time.Second, 48*time.Hour)
				clockOffsets = append(clockOffsets, offset)
				sim.Schedule(sim.DrawDuration(faultPhase), func() {
					sim.Schedule(sim.drawFaultDuration(), setTemporarily(sim, node.Address, &node.wallClockOffset, offset, 0))
				})
			}
		}
		sim.RunFor(faultPhase + 30*time.Second)
		// The backoff of paths can last as long, and a report follows its freeze.
		if gaps := s.listPictureGaps(sim.Now()); len(gaps) > 0 && sim.Now()-gaps[len(gaps)-1].end < freezeTolerance {
			sim.RunFor(5 * time.Second)
		}
		differences = s.checkRandomFreezes(clockOffsets)
		_, approximateCount = s.compareFreezeRecords()
	})
	return differences, approximateCount
}

func checkRandomFreezeSeeds(t *testing.T, stepsNodeClocks bool) {
	var totalApproximateCount atomic.Int64
	checkSeed := func(seed uint64, timeline io.Writer) {
		differences, approximateCount := runRandomFreezes(seed, stepsNodeClocks, timeline)
		totalApproximateCount.Add(int64(approximateCount))
		if approximateCount > 0 {
			t.Logf("seed %d: %d approximate records", seed, approximateCount)
		}
		if differences != nil {
			t.Errorf("seed %d: %s", seed, strings.Join(differences, "; "))
		}
	}
	if *replaySeed != 0 {
		checkSeed(*replaySeed, os.Stdout)
	} else {
		forEachSeed(t, func(seed uint64) { checkSeed(seed, nil) })
	}
	assert.LessOrEqual(t, totalApproximateCount.Load(), int64(*seedCount/100+1), "the mark must stay an exception")
}

func TestFreezeRecordsMatchUnderRandomFaults(t *testing.T) { checkRandomFreezeSeeds(t, false) }

func TestFreezeRecordsMatchWhileNodeClocksStep(t *testing.T) { checkRandomFreezeSeeds(t, true) }
