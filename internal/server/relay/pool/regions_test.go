package pool

import (
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/galewright/galewright/internal/server/relay/control"
)

func TestPathsGoToTheNearestRegionWithCapacity(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p := newPoolWithLoads(1, &control.Load{}, &control.Load{}, &control.Load{}, &control.Load{})
		for index, region := range []string{"far", "near", "near", "second"} {
			p.relays[index].hello.Region = region
		}
		regions := []string{"near", "second", "far"}
		counts := countPlacements(p, Request{Regions: regions}, 100)
		require.Equal(t, 100, counts["01"]+counts["02"])
		require.Equal(t, map[string]int{"02": 10}, countPlacements(p, Request{Regions: regions, Avoid: []string{"01"}}, 10))
		require.Equal(t, map[string]int{"03": 10},
			countPlacements(p, Request{Regions: regions, Avoid: []string{"01"}, Standby: true}, 10))
		require.Equal(t, map[string]int{"03": 10}, countPlacements(p, Request{Regions: regions, AvoidRegion: "near"}, 10))
		urls := p.ListSTUNURLs(regions)
		require.Contains(t, []string{"01", "02"}, urls[0])
		require.Equal(t, "03", urls[1])
		require.Len(t, p.SampleEndpoints(1), 3, "one relay of each region")

		p.relays[1].load.ActivePathCount, p.relays[2].draining = testEgressLimit/maxStartRate, true
		tolerant := Request{Regions: regions, NearRegionCount: 2}
		require.Equal(t, map[string]int{"01": 10}, countPlacements(p, tolerant, 10), "its paths send little")
		p.relays[1].load.EgressRate = testEgressLimit
		require.Equal(t, map[string]int{"03": 10}, countPlacements(p, tolerant, 10))
		require.Equal(t, map[string]int{"01": 10}, countPlacements(p, Request{Regions: regions, NearRegionCount: 1}, 10))
		tolerant.Standby, tolerant.Avoid = true, []string{"03"}
		require.Equal(t, map[string]int{"00": 10}, countPlacements(p, tolerant, 10), "a spilled call must not return")

		p.relays[1].load.ActivePathCount = testEgressLimit / MinPathRate
		require.Equal(t, map[string]int{"03": 10}, countPlacements(p, Request{Regions: regions}, 10))
	})
}
