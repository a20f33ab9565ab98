package pool

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/galewright/galewright/internal/server/relay/control"
)

const testEgressLimit = 2_000_000_000

// newPoolWithLoads returns a pool without goroutines, whose relays "00", "01", ...
// have just reported loads.
func newPoolWithLoads(seed uint64, loads ...*control.Load) *Pool {
	p := &Pool{config: Config{Random: rand.New(rand.NewPCG(seed, 0))}}
	for index, load := range loads {
		id := fmt.Sprintf("%02d", index)
		p.relays = append(p.relays, &relay{
			hello: &control.Hello{
				RelayId:        id,
				StunUrls:       []string{id},
				EgressLimit:    testEgressLimit,
				MaxPathRate:    200_000_000,
				MaxAllocations: 10000,
			},
			connection: &connection{},
			load:       load,
			reportedAt: time.Now(),
		})
	}
	return p
}

func (p *Pool) advanceWithReports(delay time.Duration) {
	time.Sleep(delay)
	for _, r := range p.relays {
		r.reportedAt = time.Now()
	}
}

// countPlacements places up to limit paths, and counts them by relay ID.
func countPlacements(p *Pool, request Request, limit int) map[string]int {
	counts := map[string]int{}
	for range limit {
		if placement, err := p.Place(request); err == nil {
			counts[placement.RelayID]++
		}
	}
	return counts
}

func TestStormFromAllNodesSpreadsEvenly(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		totals := map[string]int{}
		for node := range uint64(12) { // No node sees the others' placements.
			p := newPoolWithLoads(node, make([]*control.Load, 30)...)
			for id, count := range countPlacements(p, Request{}, 667) {
				totals[id] += count
			}
		}
		require.Len(t, totals, 30)
		for _, count := range totals {
			require.InEpsilon(t, 267, count, 0.06)
		}
	})
}

func TestPlacementCountsUnusedReservations(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		for _, load := range []*control.Load{
			{EgressRate: 500_000_000}, {StartingPathCount: 500}, {StandbyPathCount: 2500},
		} {
			counts := countPlacements(newPoolWithLoads(1, load, nil), Request{}, 700)
			require.Equal(t, map[string]int{"00": 100, "01": 600}, counts)
		}
	})
}

func TestFullRelayRefusesStandbyPathsFirst(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		for _, load := range []*control.Load{
			{ActivePathCount: testEgressLimit/MinPathRate - 10}, {StandbyPathCount: 9990},
		} {
			p := newPoolWithLoads(1, load)
			_, err := p.Place(Request{Standby: true})
			require.ErrorIs(t, err, ErrNoCapacity)
			require.Equal(t, 10, countPlacements(p, Request{}, 20)["00"])
			p.advanceWithReports(2 * placementDelay)
			require.Equal(t, 10, countPlacements(p, Request{}, 20)["00"], "abandoned placements stop counting")
			p.advanceWithReports(2 * placementDelay)
			_, err = p.Place(Request{Standby: true, IsUrgent: true})
			require.NoError(t, err)
		}
	})
}

func TestRatesFollowHeadroom(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p := newPoolWithLoads(
			1, nil, &control.Load{EgressRate: testEgressLimit, ActivePathCount: 999},
			&control.Load{ActivePathCount: 5000},
		)
		idle, err := p.Activate("00")
		require.NoError(t, err)
		require.Equal(t, Placement{RelayID: "00", StartRate: maxStartRate, RateCap: 200_000_000}, idle)
		saturated, err := p.Activate("01")
		require.NoError(t, err)
		require.Equal(t, Placement{RelayID: "01", StartRate: MinPathRate, RateCap: 2_000_000}, saturated)
		_, err = p.Activate("02")
		require.ErrorIs(t, err, ErrNoCapacity)
	})
}

func TestSilentAndDrainingRelaysGetNothing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p := newPoolWithLoads(1, nil, nil, nil)
		time.Sleep(1500 * time.Millisecond)
		p.relays[1].reportedAt, p.relays[1].draining = time.Now(), true
		p.relays[2].reportedAt = time.Now()
		require.Equal(t, map[string]int{"02": 20}, countPlacements(p, Request{Avoid: []string{"02"}}, 20))
		require.Equal(t, []string{"02"}, p.ListSTUNURLs(nil))
		for _, id := range []string{"00", "01", "unknown"} {
			_, err := p.Activate(id)
			require.ErrorIs(t, err, ErrRelayUnavailable)
		}
	})
}

func TestLossyRelayIsAvoidedUntilFailuresDecay(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		load := &control.Load{ActivePathCount: 300}
		p := newPoolWithLoads(1, load, load, load)
		p.ReportFailure("01")
		for range 10 {
			p.ReportFailure("00")
		}
		require.Equal(t, map[string]int{"01": 20}, countPlacements(p, Request{Avoid: []string{"02"}}, 20))
		p.advanceWithReports(3 * failureHalfLife)
		require.Len(t, countPlacements(p, Request{}, 20), 3)
	})
}

func TestRegionalOutageMakesNoRelaySuspect(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		load := &control.Load{ActivePathCount: 300}
		p := newPoolWithLoads(1, load, load, load)
		for range 200 {
			p.ReportFailure(p.relays[p.config.Random.IntN(3)].hello.RelayId)
		}
		require.Len(t, countPlacements(p, Request{}, 20), 3)
	})
}

func TestStandbyGoesToAnotherZoneWhileOneHasCapacity(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p := newPoolWithLoads(1, nil, nil, &control.Load{EgressRate: testEgressLimit / 2, AllocationCount: 8990})
		for index, zone := range []string{"a", "a", "b"} {
			p.relays[index].hello.Zone = zone
		}
		request := Request{Standby: true, Avoid: []string{"00"}}
		require.Equal(t, map[string]int{"02": 50}, countPlacements(p, request, 50))
		p.relays[2].load.AllocationCount = 9000
		require.Equal(t, map[string]int{"01": 50}, countPlacements(p, request, 50))
	})
}
