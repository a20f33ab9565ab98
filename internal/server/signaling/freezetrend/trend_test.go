package freezetrend_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/galewright/galewright/internal/server/signaling/freezetrend"
	"github.com/galewright/galewright/internal/server/signaling/nodewire"
)

var now = time.Unix(1_800_000_000, 0)

func addFreeze(trend *freezetrend.Trend, age time.Duration, durationMs uint32, region, site string) {
	trend.AddFreeze(now, freezetrend.Freeze{
		SessionID: "call-" + site, StartedAt: now.Add(-age), DurationMs: durationMs,
		Names: map[nodewire.FreezeDimension]string{
			nodewire.FreezeDimension_BY_REGION: region, nodewire.FreezeDimension_BY_SITE: site,
		},
	})
}

func TestWorstSiteSurvivesAFlapOfThousands(t *testing.T) {
	var first, second freezetrend.Trend
	addFreeze(&first, time.Minute, 78_000, "asia", "ship")
	for index := range 8000 {
		addFreeze([]*freezetrend.Trend{&first, &second}[index%2], time.Minute, 5000, "europe", fmt.Sprint(index))
	}
	addFreeze(&second, 20*time.Minute, 1000, "asia", "ship")

	merged := freezetrend.MergeSummaries([]*nodewire.FreezeSummary{first.Summarize(now, 15), nil, second.Summarize(now, 15)})
	require.Len(t, merged.Minutes, 1)
	require.Len(t, merged.Groups, 2+freezetrend.MaxGroupCount)
	for _, europe := range []*nodewire.FreezeGroup{merged.Minutes[0].Regions[0], merged.Groups[0]} {
		require.Equal(t, []any{"europe", uint64(8000), uint64(40_000_000)}, []any{europe.Name, europe.Count, europe.TotalMs})
	}
	require.Equal(t, "call-ship", merged.Groups[2].LongestSessionId)
	require.EqualValues(t, 78_000, merged.Groups[2].TotalMs)
	require.Len(t, second.Summarize(now, 60).Minutes, 2)
	require.Empty(t, second.Summarize(now.Add(time.Hour), 60).Minutes)
}
