package simulation

import (
	"fmt"
	"io"
	"os"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/galewright/galewright/internal/wire"
)

// listFreezeFaults returns every kind of fault under which the true gaps and their dates are defined.
func listFreezeFaults() []faultKind {
	kinds := slices.DeleteFunc(slices.Clone(faultKinds), func(kind faultKind) bool {
		// Records are dated by the nodes' clocks. These sessions send no file.
		return slices.Contains([]string{"node clock step", "source edit", "peer suspension"}, kind.name)
	})
	// A device that sleeps shows nothing, and its clock does not count that time.
	return append(kinds, faultKind{"peer suspension", func(sim *simulator, target *peer) func() {
		if running := target.getRunningInstance(); running != nil {
			return running.suspendInstance(target.role == wire.Role_FIELD && sim.drawBool(0.3))
		}
		return nil
	}})
}

func (sim *simulator) convertFreezes(freezes []*wire.Freeze) (gaps []pictureGap) {
	for _, freeze := range freezes {
		start := sim.Now() + time.UnixMilli(freeze.StartedAtMs).Sub(sim.getWallTime())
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

// compareFreezeRecords returns how the session's records differ from what its expert saw, and the number of
// records that are exempt because they are marked as approximate.
func (s *session) compareFreezeRecords() (differences []string, approximateCount int) {
	state, seen := s.simulator.cluster.readSession(s.id), s.listPictureGaps(0)
	records := slices.Concat(state.ListFreezes(wire.MaxFreezeCount), state.Freezes.GetAbsences())
	recorded := s.simulator.convertFreezes(records)
	var approximate []pictureGap
	for index, record := range recorded {
		duration := record.end - record.start
		switch {
		case duration < wire.MinFreezeDuration:
			differences = append(differences, fmt.Sprintf("the record %v is too short", record))
		case records[index].IsApproximate:
			approximate = append(approximate, record)
		case duration > freezeTolerance && !slices.ContainsFunc(seen, func(gap pictureGap) bool {
			return duration-record.measureOverlap(gap) <= freezeTolerance
		}):
			differences = append(differences, fmt.Sprintf("the record %v is no single gap", record))
		}
	}
	for _, gap := range seen {
		if (gap.end-gap.start-gap.measureOverlap(recorded...)).Abs() > freezeTolerance && gap.measureOverlap(approximate...) == 0 {
			differences = append(differences, fmt.Sprintf("the gap %v is not recorded exactly once", gap))
		}
	}
	if differences != nil {
		differences = append(differences, fmt.Sprintf("the expert saw %v, and the registry has %v", seen, recorded))
	}
	return differences, len(approximate)
}

func TestFreezeRecordsMatchUnderRandomFaults(t *testing.T) {
	runSeed := func(seed uint64, timeline io.Writer) (approximateCount int) {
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
			sim.RunFor(faultPhase + 30*time.Second)
			var differences []string
			if differences, approximateCount = s.compareFreezeRecords(); differences != nil {
				t.Errorf("seed %d: %s", seed, strings.Join(differences, "; "))
			} else if approximateCount > 0 {
				t.Logf("seed %d has %d approximate records", seed, approximateCount)
			}
		})
		return approximateCount
	}
	if *replaySeed != 0 {
		runSeed(*replaySeed, os.Stdout)
		return
	}
	var approximateCount atomic.Int64
	forEachSeed(t, func(seed uint64) { approximateCount.Add(int64(runSeed(seed, nil))) })
	t.Logf("%d records of %d seeds are marked as approximate", approximateCount.Load(), *seedCount)
	assert.LessOrEqual(t, approximateCount.Load(), int64(*seedCount/100+1), "the mark must stay an exception")
}
