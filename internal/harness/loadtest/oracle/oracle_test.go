package oracle

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/galewright/galewright/internal/harness/loadtest/scenario"
	"github.com/galewright/galewright/internal/harness/loadtest/trace"
)

// newPlan has one site of two sessions. A keyframe at min_kbps has 100 kbit and a
// frame lasts 100 ms, so the floor is 0.25 s on the fast link and 0.8 s on the slow one.
func newPlan(t *testing.T, events ...string) *scenario.Plan {
	for index, keys := range events {
		events[index] = "{at_s: 10, for_s: 10, target: all, kind: " + keys + "}"
	}
	plan, err := scenario.ParsePlan(fmt.Appendf(nil, `{
	  version: 1, name: test, seed: 1, duration_s: 30, region: 1, expect: [], events: [%s],
	  cluster: {signaling: 3, relay: 3, admission_per_s: 1, relay_mbps: 1},
	  video: {fps: 10, min_kbps: 200, max_kbps: 1500, keyframe_ratio: 5},
	  groups: {users: {sessions: 2, site_size: 2, field_links: [slow, fast], expert_link: office}},
	  links: {
	    slow: {up_kbps: 1000, down_kbps: 1000, rtt_ms: 580},
	    fast: {up_kbps: 2000, down_kbps: 2000, rtt_ms: 80},
	    office: {up_kbps: 9000, down_kbps: 9000, rtt_ms: 20}}}`, strings.Join(events, ", ")))
	require.NoError(t, err)
	return plan
}

func formatConnections(connections []Connection) (text string) {
	for _, connection := range connections {
		text += fmt.Sprintf("[%v,%v):%v ",
			connection.Start.Seconds(), connection.End.Seconds(), connection.Floor.Round(time.Millisecond).Seconds())
	}
	return strings.TrimSpace(text)
}

const (
	uninterrupted = "[0,30):0.25"
	interrupted   = "[0,10):0.25 [20,30):0.25"
)

func TestLinkEvents(t *testing.T) {
	for events, expected := range map[string]string{
		"link_down":                interrupted,
		"link_down, link: fast":    "[0,10):0.25 [10,20):0.8 [20,30):0.25",
		"link_down, link: slow":    uninterrupted,
		"link_down, dir: down":     interrupted,
		"link_down, path: control": uninterrupted,
		"link_down, path: direct":  uninterrupted,

		"link_down, path: direct; link_down, path: relay, side: expert":                interrupted,
		"link_set, values: {loss: 0.06}; link_set, values: {loss: 0.06}, side: expert": interrupted,

		"link_set, values: {loss: 0.1}":      uninterrupted,
		"link_set, values: {mtu_bytes: 400}": uninterrupted,
		"link_set, values: {down_kbps: 0}":   interrupted,
		"link_set, values: {up_kbps: 599}":   interrupted,
		"link_set, values: {up_kbps: 600}":   "[0,10):0.25 [10,20):0.367 [20,30):0.25",
	} {
		connections := New(newPlan(t, strings.Split(events, "; ")...), nil, nil).ListConnections(1)
		require.Equal(t, expected, formatConnections(connections), events)
		require.Equal(t, 100*time.Millisecond, connections[0].RTT)
	}
}

func TestRelayedRouteNeedsOneRelayWithLittleLoss(t *testing.T) {
	plan := newPlan(t, "link_down, path: direct")
	newFault := func(relay int, start, end time.Duration, loss float64) RelayFault {
		return RelayFault{Interval: scenario.Interval{Start: start * time.Second, End: end * time.Second}, Relay: relay, Loss: loss}
	}
	faults := []RelayFault{
		newFault(0, 0, 99, 1), newFault(1, 5, 18, 1), newFault(2, 12, 25, 0.05), newFault(2, 15, 25, 0.01),
	}
	require.Equal(t, "[0,15):0.25 [18,30):0.25", formatConnections(New(plan, nil, faults).ListConnections(0)))
}

func TestTraceCapacityIsAveragedPerWindow(t *testing.T) {
	plan := newPlan(t, "link_set, values: {up_trace: bursts}")
	plan.Sites[0].TraceOffset = 0.5
	// 50 opportunities in one window are 1,200 kbit/s.
	bursts, err := trace.Parse(strings.NewReader(strings.Repeat("1200\n", 50) + "10000"))
	require.NoError(t, err)
	connections := New(plan, trace.Library{"bursts": bursts}, nil).ListConnections(0)
	require.Equal(t, "[0,10):0.25 [16,16.5):0.283 [20,30):0.25", formatConnections(connections))
}
