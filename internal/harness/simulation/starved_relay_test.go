package simulation

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/galewright/galewright/internal/server/admission"
	"github.com/galewright/galewright/internal/server/relay/control"
)

// pauseRepeatedly stops r for 0.3 to 1.7 s in every 2 s, until endAt.
func (r *relay) pauseRepeatedly(endAt time.Duration) {
	sim := r.simulator
	if sim.Now() >= endAt {
		return
	}
	duration := 300*time.Millisecond + sim.DrawDuration(1400*time.Millisecond)
	r.resumesAt = sim.Now() + duration
	sim.Schedule(duration, func() { r.evidence.AddPause(sim.getWallTime(), duration-control.ReportInterval/2) })
	sim.Schedule(2*time.Second, func() { r.pauseRepeatedly(endAt) })
}

// runBlackoutBesideStarvedRelay stops a third of the relays and half of the field links, while starve impairs another
// relay. It returns each call's time in gaps of over 300 ms between pictures while its link was up, in ascending order.
func runBlackoutBesideStarvedRelay(t *testing.T, seed uint64, sessionCount int, starve func(r *relay, endAt time.Duration)) []time.Duration {
	const relayCount, faultDuration, pollInterval, minGap = 6, 35 * time.Second, 50 * time.Millisecond, 300 * time.Millisecond
	chosen := config{nodeCount: 3, relayCount: relayCount, hasRegions: true, admission: admission.Config{RatePerSecond: 4}}
	for index := range sessionCount {
		chosen.sessions = append(chosen.sessions, newTicketSessionConfig(index%3 == 0))
	}
	sim, frozenTimes := newSimulator(seed, nil), make([]time.Duration, sessionCount)
	result := sim.runScript(chosen, func() {
		sim.RunFor(70 * time.Second)
		defer startRelays(sim)
		for _, r := range sim.relays[:relayCount/3] {
			r.stopProcess()
		}
		endAt, shownAt, frames := sim.Now()+faultDuration, slices.Repeat([]time.Duration{sim.Now()}, sessionCount), map[*session]any{}
		sim.Schedule(2*time.Second, func() { starve(sim.relays[relayCount-1], endAt) })
		for index, s := range sim.sessions[:sessionCount/2] {
			sim.Schedule(3*time.Second+sim.DrawDuration(4*time.Second), func() {
				duration := 6*time.Second + sim.DrawDuration(18*time.Second)
				sim.Schedule(duration, s.field.impairLinks(bothDirections, blackout))
				s.field.uplinks[0].generation++
				shownAt[index] = sim.Now() + duration
			})
		}
		for sim.Now() < endAt {
			sim.RunFor(pollInterval)
			for index, s := range sim.sessions {
				if frame := s.expert.getNewestInstance().referenceFrame; frames[s] != frame {
					frames[s], shownAt[index] = frame, max(shownAt[index], sim.Now())
				} else if sim.Now()-shownAt[index] > minGap {
					frozenTimes[index] += pollInterval
				}
			}
		}
	})
	assert.Empty(t, result.Failures)
	slices.Sort(frozenTimes)
	return frozenTimes
}

func makeLossy(r *relay, endAt time.Duration) {
	r.loss, r.delay = 0.5, 300*time.Millisecond
	r.simulator.Schedule(endAt-r.simulator.Now(), func() { r.loss, r.delay = 0, 0 })
}

func TestNoCallStaysFrozenOnAStarvedRelayInABlackout(t *testing.T) {
	for name, test := range map[string]struct {
		starve        func(*relay, time.Duration)
		maxFrozenTime time.Duration
	}{"pauses": {(*relay).pauseRepeatedly, 4 * time.Second}, "loss": {makeLossy, 6500 * time.Millisecond}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			assert.Less(t, slices.Max(runBlackoutBesideStarvedRelay(t, 1, 60, test.starve)), test.maxFrozenTime)
		})
	}
}
