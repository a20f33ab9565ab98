package scenario

import (
	"math/rand/v2"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/galewright/galewright/internal/platform/clock"
)

func expandExample(t *testing.T, scale float64, oldAndNew ...string) *Plan {
	t.Helper()
	plan, err := parseExample(t, oldAndNew...).Expand(scale)
	require.NoError(t, err)
	return plan
}

func expandEvents(t *testing.T, events ...string) *Plan {
	t.Helper()
	return expandExample(t, 0.1, "{at_s: 30, kind: link_down, target: some, for_s: 5}", strings.Join(events, "\n  - "))
}

func TestScaleFactor(t *testing.T) {
	for scale, expected := range map[float64][2]int{0.01: {3, 3}, 0.07: {3, 7}, 0.3: {4, 30}, 10: {120, 1000}} {
		plan := expandExample(t, scale)
		require.Equal(t, expected, [2]int{plan.Cluster.SignalingCount, plan.Cluster.RelayCount})
		require.InEpsilon(t, 400*scale, plan.Cluster.AdmissionPerSecond, 1e-9)
		require.InEpsilon(t, 200_000*scale, plan.Cluster.RelayMbps*float64(expected[1]), 1e-9)
		require.InEpsilon(t, 1000*scale, len(plan.Sessions), 1e-9)
	}
	require.Len(t, expandExample(t, 0.01, "sessions: 1000", "sessions: 2").Sessions, 1)
	_, err := parseExample(t).Expand(11)
	require.ErrorContains(t, err, "scale factor 11 is outside")
	_, err = parseExample(t, "sessions: 1000", "sessions: 2000000").Expand(2)
	require.ErrorContains(t, err, "4000000 sessions")
}

func TestPlanDependsOnlyOnFileAndScale(t *testing.T) {
	first, second := expandExample(t, 1), expandExample(t, 1)
	require.Equal(t, first, second)
	require.Equal(t, first.DrawFileSize(3, 7), second.DrawFileSize(3, 7))
	require.NotEqual(t, first.DrawFileSize(3, 7), first.DrawFileSize(3, 8))
	require.NotEqual(t, first.listSites("some"), expandExample(t, 1, "seed: 1", "seed: 2").listSites("some"))
}

func TestSharesAndJoinTimes(t *testing.T) {
	plan := expandExample(t, 1, "relay_only: 0.25", "join_at_s: {uniform: [5, 6]}")
	senderCount := 0
	for _, session := range plan.Sessions {
		require.True(t, !session.Initial && Interval{5 * time.Second, 6 * time.Second}.Contains(session.JoinAt))
		if session.SendsFiles {
			senderCount++
		}
	}
	require.Equal(t, 100, senderCount)
}

func TestSetsFilterThenSlice(t *testing.T) {
	plan := expandExample(t, 1, "events:", `  rest: {from: [users], slice: [0.1, 1]}
  complement: {except: [some]}
  union: {from: [rest, some, users]}
  relayed: {relay_only: true}
  filtered: {regions: [2, 3], relay_only: false}
  half: {regions: [2, 3], relay_only: false, slice: [0.5, 1]}
events:`)
	require.Equal(t, plan.listSites("complement"), plan.listSites("rest"))
	require.Equal(t, plan.listSites(AllSet), plan.listSites("union"))
	require.InDelta(t, 0.1*float64(len(plan.Sites)), len(plan.listSites("some")), 0.5)
	require.InDelta(t, 0.25*float64(len(plan.Sites)), len(plan.listSites("relayed")), 0.5)
	require.InDelta(t, 0.5*float64(len(plan.listSites("filtered"))), len(plan.listSites("half")), 0.5)
	for _, site := range plan.Sites {
		require.Equal(t, site.Region != 1 && !site.RelayOnly, slices.Contains(plan.listSites("filtered"), site.Index))
	}
}

func TestDistributionMeans(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	for expected, distribution := range map[float64]Distribution{
		6.5: uniform{3, 10}, 1.818: boundedPareto{1, 10, 2}, 1.463: newZipf(4, 2),
	} {
		sum := 0.0
		for range 100_000 {
			sum += distribution.Draw(random)
		}
		require.InEpsilon(t, expected, sum/100_000, 0.01)
	}
}

func TestEventsActOncePerTargetAndRepetition(t *testing.T) {
	population := expandExample(t, 0.1)
	siteCount, sessionCount := len(population.Sites), len(population.Sessions)
	for keys, expectedCount := range map[string]int{
		"link_down, target: all":                                    2 * siteCount,
		"link_down, target: all, link: radio":                       siteCount,
		"link_down, target: all, side: expert":                      sessionCount,
		"peer_crash, target: all":                                   sessionCount,
		"node_crash, role: relay, share: 1, repeat: 9, every_s: 40": 3,
	} {
		plan := expandEvents(t, "{at_s: 1, kind: "+keys+"}")
		require.Len(t, plan.Occurrences, expectedCount, keys)
		require.Equal(t, Interval{time.Second, clock.Never}, plan.Occurrences[0].Interval)
	}
}

func TestLinksOfASiteShareSpreadAndDuration(t *testing.T) {
	plan := expandEvents(t,
		"{at_s: 1, kind: link_down, target: all, spread_s: 2, for_s: {uniform: [3, 9]}, repeat: 2, every_s: 10}")
	radio, wired := plan.ListLinkOccurrences(0), plan.ListLinkOccurrences(1)
	require.Equal(t, radio[0].Interval, wired[0].Interval)
	require.Equal(t, 10*time.Second, radio[1].Start-radio[0].Start)
	require.NotEqual(t, 10*time.Second, radio[1].End-radio[0].End)
	require.NotEqual(t, radio[0].Start, plan.ListLinkOccurrences(plan.Sites[1].FieldLinks[0])[0].Start)
	require.Equal(t, []time.Duration{radio[0].Start, radio[0].End, radio[1].Start, radio[1].End}, ListTransitions(radio))
}

func TestLaterOverlappingEffectWinsUntilItEnds(t *testing.T) {
	plan := expandEvents(t,
		"{at_s: 2, kind: link_set, target: all, values: {loss: 0.5}, for_s: 1}",
		"{at_s: 1, kind: link_set, target: all, values: {loss: 0.2, mtu_bytes: 500}, for_s: 3}",
		"{at_s: 1, kind: peer_set, target: all, values: {media: false, sync_ms: 5, clock_offset_s: -1}}",
		"{at_s: 1, kind: peer_crash, target: all, for_s: 2, repeat: 2, every_s: 1}")
	for second, expected := range []float64{0.01, 0.2, 0.5, 0.2, 0.01} {
		instant := time.Duration(second) * time.Second
		require.Equal(t, expected, plan.ResolveLinkState(0, instant).Loss)
		require.Equal(t, expected > 0.01, plan.ResolvePeerState(0, Field, instant).Crashed)
	}
	require.Equal(t, 500, plan.ResolveLinkState(0, 2*time.Second).MTUBytes)
	require.Equal(t, PeerState{Writable: true, SyncDelay: 5 * time.Millisecond, ClockOffset: -time.Second},
		plan.ResolvePeerState(0, Field, time.Minute))
	require.Equal(t, PeerState{Writable: true, Media: true}, plan.ResolvePeerState(0, Expert, time.Second))
}

func TestPickNodes(t *testing.T) {
	plan := expandEvents(t, "{at_s: 1, kind: node_pause, role: relay, share: 0.5, pick: busiest}",
		"{at_s: 2, kind: node_pause, role: relay, share: 0}")
	require.Equal(t, []int{1, 3}, plan.PickNodes(plan.Occurrences[0], []int64{5, 9, 1, 7}))
	require.Len(t, plan.PickNodes(plan.Occurrences[1], make([]int64, 4)), 1)
}

func TestPickFirstSelectsTheSameNodesInEveryRepetition(t *testing.T) {
	plan := expandEvents(t, "{at_s: 1, kind: node_pause, role: relay, share: 0.25, pick: first, for_s: 1, repeat: 3, every_s: 2}")
	require.Len(t, plan.Occurrences, 3)
	for _, occurrence := range plan.Occurrences {
		require.Equal(t, []int{0, 1}, plan.PickNodes(occurrence, make([]int64, 8)))
	}
}

func TestLibraryCoversEveryKindActionAndMetricWithNonEmptyTargets(t *testing.T) {
	paths, err := filepath.Glob("../../../../scenarios/*.yaml")
	require.NoError(t, err)
	kinds, actions, metrics := map[Kind]bool{}, map[Action]bool{}, map[Metric]bool{}
	for _, path := range paths {
		text, err := ReadFile(path)
		require.NoError(t, err)
		loaded, err := Parse(text)
		require.NoError(t, err)
		require.Equal(t, filepath.Base(path), loaded.Name+".yaml")
		scale := 1.0
		if loaded.Groups[0].SessionCount >= 10_000 {
			scale = minScale
		}
		plan, err := loaded.Expand(scale)
		require.NoError(t, err, path)
		occurred := map[int]bool{}
		for _, occurrence := range plan.Occurrences {
			event := occurrence.Event
			occurred[event.Index], kinds[event.Kind], actions[event.Action] = true, true, true
		}
		require.Len(t, occurred, len(loaded.Events), path)
		for _, expectation := range loaded.Expectations {
			require.NotEmpty(t, plan.listSites(expectation.Target), path)
			metrics[expectation.Metric] = true
		}
	}
	delete(actions, "")
	require.Equal(t, [3]int{15, 11, 24}, [3]int{len(kinds), len(actions), len(metrics)})
}
