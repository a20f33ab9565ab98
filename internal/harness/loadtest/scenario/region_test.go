package scenario

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

const regionalScenario = `{
  version: 1, name: test, seed: 1, duration_s: 30, expect: [],
  cluster: {admission_per_s: 10, relay_mbps: 10},
  regions: [{signaling: 4, relay: 20}, {signaling: 4, relay: 0, rtt_ms: [90]},
    {signaling: 1, relay: 10, rtt_ms: [170, 210]}],
  region: {uniform: [1, 4]},
  video: {fps: 15, min_kbps: 100, max_kbps: 200, keyframe_ratio: 3},
  links: {wired: {up_kbps: 1000, down_kbps: 1000, rtt_ms: 20}},
  groups: {ships: {sessions: 1, region: 2, expert_region: 1, field_links: [wired], expert_link: wired}},
  events: [{at_s: 5, kind: link_move, target: ships, region: 3, for_s: 5}]}`

func TestRegionsScaleAndMove(t *testing.T) {
	parsed, err := Parse([]byte(regionalScenario))
	require.NoError(t, err)
	plan, err := parsed.Expand(0.1)
	require.NoError(t, err)
	signaling, relays := plan.Regions.ListNodeRegions()
	require.Equal(t, []int{1, 2, 3}, signaling)
	require.Equal(t, []int{1, 1, 3}, relays)
	require.Equal(t, Cluster{SignalingCount: 3, RelayCount: 3, AdmissionPerSecond: 1, RelayMbps: 10}, plan.Cluster)
	require.Equal(t, 210*time.Millisecond, plan.Regions.GetRoundTrip(2, 3))
	require.Equal(t, 170*time.Millisecond, plan.Regions.GetRoundTrip(3, 1))

	field, expert := plan.ListLinks(0, Field)[0], plan.ListLinks(0, Expert)[0]
	for instant, expected := range map[time.Duration]int{0: 2, 7 * time.Second: 3, 10 * time.Second: 2} {
		require.Equal(t, expected, plan.ResolveLinkState(field, instant).Region)
		require.Equal(t, 1, plan.ResolveLinkState(expert, instant).Region)
	}
}

func TestInvalidRegionsAreRefused(t *testing.T) {
	for _, test := range []struct{ old, replacement, message string }{
		{"[170, 210]", "[170]", "one for each earlier region"},
		{"region: 2,", "region: 4,", "a region from 1 to 3"},
		{"{uniform: [1, 4]}", "{zipf: [4, 1]}", "a region from 1 to 3"},
		{"region: 3,", "region: 4,", "events[0].region"},
		{"region: 3,", "region: 3, side: expert,", "only a field link"},
		{"cluster: {", "cluster: {relay: 3, ", "unknown key"},
	} {
		_, err := Parse([]byte(strings.Replace(regionalScenario, test.old, test.replacement, 1)))
		require.ErrorContains(t, err, test.message)
	}
}
