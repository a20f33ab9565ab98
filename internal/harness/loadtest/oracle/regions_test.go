package oracle

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/galewright/galewright/internal/harness/loadtest/scenario"
)

func TestRoundTripIncludesTheDetourToTheNearestRunningRelay(t *testing.T) {
	plan, err := scenario.ParsePlan([]byte(`{
	  version: 1, name: test, seed: 1, duration_s: 30, region: 3, expect: [],
	  cluster: {admission_per_s: 1, relay_mbps: 1},
	  regions: [{signaling: 1, relay: 1}, {signaling: 1, relay: 1, rtt_ms: [90]},
	    {signaling: 1, relay: 1, rtt_ms: [170, 210]}],
	  video: {fps: 10, min_kbps: 200, max_kbps: 1500, keyframe_ratio: 5},
	  groups: {users: {sessions: 1, field_links: [wired], expert_link: wired, relay_only: 1}},
	  links: {wired: {up_kbps: 9000, down_kbps: 9000, rtt_ms: 10}},
	  events: [{at_s: 20, kind: link_move, target: all, region: 2}]}`))
	require.NoError(t, err)
	fault := RelayFault{Interval: scenario.Interval{Start: 10 * time.Second, End: time.Minute}, Relay: 2, Loss: 1}
	var roundTripsMs []int64
	for _, connection := range New(plan, nil, []RelayFault{fault}).ListConnections(0) {
		roundTripsMs = append(roundTripsMs, connection.RTT.Milliseconds())
	}
	require.Equal(t, []int64{20, 20 + 2*170, 20 + 210}, roundTripsMs)
}
