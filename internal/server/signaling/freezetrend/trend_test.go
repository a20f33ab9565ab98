package freezetrend_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/galewright/galewright/internal/server/signaling/freezetrend"
	"github.com/galewright/galewright/internal/server/signaling/nodewire"
	"github.com/galewright/galewright/internal/wire"
)

var (
	now    = time.Unix(1_800_000_000, 0)
	period = nodewire.NewFreezePeriod(now, 15)
)

func newFreeze(age time.Duration, durationMs uint32) *wire.Freeze {
	return &wire.Freeze{StartedAtMs: now.Add(-age).UnixMilli(), DurationMs: durationMs}
}

func addSession(sum *freezetrend.Sum, region, site string, records ...*wire.Freeze) {
	sum.AddSession(freezetrend.Session{ID: "call-" + site, Region: region, Site: site, Records: records})
}

func listGroups(summary *nodewire.FreezeSummary, dimension nodewire.FreezeDimension) []*nodewire.FreezeGroup {
	return slices.DeleteFunc(slices.Clone(summary.Groups), func(group *nodewire.FreezeGroup) bool { return group.Dimension != dimension })
}

func TestWorstSiteSurvivesAFlapOfThousands(t *testing.T) {
	for siteCount, hasOmittedGroups := range map[int]bool{4000: false, 16_000: true} {
		sums := []*freezetrend.Sum{freezetrend.NewSum(period), freezetrend.NewSum(period)}
		addSession(sums[0], "asia", "ship", newFreeze(20*time.Minute, 1000), newFreeze(time.Minute, 78_000))
		for index := range siteCount {
			addSession(sums[index%2], "europe", fmt.Sprint(index), newFreeze(time.Minute, 5000))
		}
		merged := freezetrend.MergeSummaries([]*nodewire.FreezeSummary{sums[0].BuildSummary(), sums[1].BuildSummary()})
		require.Equal(t, hasOmittedGroups, merged.HasOmittedGroups)
		require.Len(t, merged.Minutes, 1)
		for _, europe := range []*nodewire.FreezeGroup{merged.Minutes[0].Regions[0], merged.Groups[0]} {
			require.Equal(t, []any{"europe", uint64(siteCount), uint64(5000 * siteCount)}, []any{europe.Name, europe.Count, europe.TotalMs})
		}
		sites := listGroups(merged, nodewire.FreezeDimension_BY_SITE)
		require.Len(t, sites, freezetrend.MaxGroupCount)
		require.Equal(t, "call-ship", sites[0].LongestSessionId)
		require.EqualValues(t, 78_000, sites[0].TotalMs)
	}
}

func TestWorstSessionsCoverBothOrders(t *testing.T) {
	sum := freezetrend.NewSum(period)
	var expected []string
	for index := range uint32(500) {
		addSession(sum, "", fmt.Sprint("long", index), newFreeze(time.Minute, 10_000+index))
		addSession(sum, "", fmt.Sprint("often", index), slices.Repeat([]*wire.Freeze{newFreeze(time.Minute, 2000+index)}, 10)...)
		if index >= 500-freezetrend.WorstSessionCount {
			expected = append(expected, fmt.Sprint("call-long", index), fmt.Sprint("call-often", index))
		}
	}
	var names []string
	for _, group := range listGroups(sum.BuildSummary(), nodewire.FreezeDimension_BY_SESSION) {
		names = append(names, group.Name)
	}
	require.ElementsMatch(t, expected, names)
}

func TestFreezesAtTheEdgesOfThePeriodAreSummed(t *testing.T) {
	sum, approximate := freezetrend.NewSum(period), newFreeze(15*time.Minute, 120_000)
	approximate.IsApproximate = true
	// The second record was dated by a clock that was ahead.
	sum.AddSession(freezetrend.Session{ID: "a", Records: []*wire.Freeze{approximate, newFreeze(-time.Hour, 1000)}, HasDeletedRecords: true})
	sum.AddSession(freezetrend.Session{ID: "b", Open: newFreeze(time.Hour, 3_600_000)})
	summary := sum.BuildSummary()
	require.Equal(t, []*nodewire.FreezeGroup{{
		Dimension: nodewire.FreezeDimension_TOTAL, Count: 3, OpenCount: 1, ApproximateCount: 1,
		TotalMs: 3_721_000, LongestMs: 3_600_000, LongestSessionId: "b",
	}}, listGroups(summary, nodewire.FreezeDimension_TOTAL))
	require.Len(t, summary.Minutes, 1)
	require.Equal(t, period.LastMinute, summary.Minutes[0].Minute)
	require.Zero(t, summary.TruncatedSessionCount, "the deleted records precede the period")
}
