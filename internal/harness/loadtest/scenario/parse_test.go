package scenario

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/galewright/galewright/internal/wire"
)

const example = `version: 1
name: example
seed: 1
duration_s: 90
cluster: {signaling: 12, relay: 100, admission_per_s: 400, relay_mbps: 2000}
region: {uniform: [1, 4]}
video: {fps: 15, min_kbps: 300, max_kbps: 1000, keyframe_ratio: 5}
links:
  wired: &wired {up_kbps: 10000, down_kbps: 20000, rtt_ms: 20}
  radio: {<<: *wired, rtt_ms: 70, loss: 0.01}
groups:
  users:
    sessions: 1000
    site_size: {zipf: [4, 2]}
    field_links: [radio, wired]
    expert_link: wired
    relay_only: 0.25
    files: {share: 0.1, size_bytes: {pareto: [1000, 5000, 0.6]}}
sets:
  some: {from: [users], slice: [0, 0.1]}
events:
  - {at_s: 30, kind: link_down, target: some, for_s: 5}
expect:
  - {metric: stall_s, target: some, window_s: [25, 60], stat: p99.9, max: 5, basis: goal}
`

// parseExample parses the example after replacing each old string by the new one that follows it.
func parseExample(t *testing.T, oldAndNew ...string) *Scenario {
	t.Helper()
	parsed, err := Parse([]byte(strings.NewReplacer(oldAndNew...).Replace(example)))
	require.NoError(t, err)
	return parsed
}

func TestParseAppliesDefaultsAndMergeKeys(t *testing.T) {
	parsed := parseExample(t)
	require.Equal(t, Link{
		Capacity: [2]Capacity{{Kbps: 10000}, {Kbps: 20000}}, RTT: 70 * time.Millisecond, Loss: 0.01,
		LossBurst: 1, ExtraDelayMilliseconds: constant(10), QueueBytes: 250000, MTUBytes: 1500,
	}, parsed.Links["radio"])
	require.Equal(t, []Event{{
		Kind: LinkDown, At: 30 * time.Second, RepeatCount: 1, ForSeconds: constant(5),
		Target: "some", Side: Field, Blocked: [2]Path{PathAll, PathAll},
	}}, parsed.Events)
	require.Equal(t, []Expectation{{
		Metric: Stall, Target: "some", Window: Interval{25 * time.Second, time.Minute},
		Stat: "p99.9", Percentile: 99.9, Max: new(5.0), Basis: BasisGoal,
	}}, parsed.Expectations)
}

func TestParseReadsLinkCostAndLinkMetric(t *testing.T) {
	parsed := parseExample(t, "loss: 0.01", "cost: metered", "stall_s", "link_bytes, link: radio")
	require.Equal(t, wire.CostMetered, parsed.Links["radio"].Cost)
	require.Equal(t, wire.CostUnmetered, parsed.Links["wired"].Cost)
	require.Equal(t, "radio", parsed.Expectations[0].Link)
}

func TestParseIgnoresLineEndingsAndByteOrderMark(t *testing.T) {
	require.Equal(t, parseExample(t), parseExample(t, "\n", " \r\n\r\n", "version", "\uFEFFversion"))
}

func TestErrorsNameLineAndKey(t *testing.T) {
	const event = "link_down, target: some, for_s: 5"
	for _, test := range [][3]string{
		{"version: 1", "version: 2", `line 1: version: expected one of [1], found "2"`},
		{"loss: 0.01", "cost: free", `line 10: links.radio.cost: uplink cost "free", expected one of`},
		{"stall_s", "link_bytes", `missing key "link"`},
		{"stall_s", "stall_s, link: radio", `expect[0].link: unknown key`},
		{"seed: 1", "Seed: 1", "line 3: Seed: unknown key; expected one of [version name seed"},
		{"seed: 1", "seed: 1.5", "line 3: seed: expected a 64-bit integer"},
		{"seed: 1", "seed: 1\nseed: 2", `line 4: mapping key "seed" already defined`},
		{"name: example\n", "", `line 1: missing key "name"`},
		{"duration_s: 90", "duration_s: 90s", `line 4: duration_s: expected a number from 0.001 to 604800, found "90s"`},
		{"relay: 100", "relay: 2.5", "line 5: cluster.relay: expected an integer"},
		{"[1, 4]", "[4, 1]", "line 6: region.uniform[1]: expected a number from 4"},
		{"[1, 4]", "[1]", "line 6: region.uniform: expected a list of length 2, found a list of length 1"},
		{"uniform", "normal", "line 6: region.normal: unknown key"},
		{"max_kbps: 1000", "max_kbps: 100", "line 7: video.max_kbps: expected a number from 300"},
		{"up_kbps: 10000, ", "", `line 9: links.wired: missing key "up_kbps" or "up_trace"`},
		{", rtt_ms: 20", "", `line 9: links.wired: missing key "rtt_ms"`},
		{"up_kbps: 10000", "up_trace: ../a",
			"line 9: links.wired.up_trace: expected the name of a file in the trace directory"},
		{"loss: 0.01", "up_trace: a", "line 10: links.radio.up_trace: conflicts with up_kbps"},
		{"loss: 0.01", "loss: .nan", "line 10: links.radio.loss: expected a number from 0 to 1"},
		{"loss: 0.01", "loss: 0,01", "line 10: links.radio.01: unknown key"},
		{"rtt_ms: 70", "rtt_ms: 070", "line 10: links.radio.rtt_ms: 070 has a leading zero"},
		{"[radio, wired]", "[]", "line 15: groups.users.field_links: expected 1 to 8 link names"},
		{"expert_link: wired", "expert_link: fiber",
			`line 16: groups.users.expert_link: expected one of [wired radio], found "fiber"`},
		{"relay_only: 0.25", "relay_only:", "line 17: groups.users.relay_only: expected a number"},
		{"from: [users]", "from: [some]", "line 20: sets.some.from[0]: expected one of [all users]"},
		{"  some:", "  users:", `line 20: sets.users: "users" is already the name`},
		{"at_s: 30", "at_s: 91", "line 22: events[0].at_s: expected a number from 0 to 90"},
		{"kind: link_down, ", "", `line 22: events[0]: missing key "kind"`},
		{"link_down", "link_up", "line 22: events[0].kind: expected one of [link_down"},
		{"link_down", "link_readdress", "line 22: events[0].for_s: unknown key"},
		{"for_s: 5", "repeat: 2", `line 22: events[0]: missing key "every_s"`},
		{"for_s: 5", "side: expert, link: radio",
			`line 22: events[0].link: no group has the link "radio" on the expert side`},
		{event, "peer_action, target: some, action: send_file", `line 22: events[0]: missing key "size_bytes"`},
		{event, "peer_set, target: some, values: {loss: 1}", "line 22: events[0].values.loss: unknown key"},
		{event, "node_loss, role: relay, share: 1, loss: 1", `line 22: events[0]: missing key "toward"`},
		{"stall_s", "stalls", "line 24: expect[0].metric: expected one of"},
		{"p99.9", "p101", "line 24: expect[0].stat: expected min, max, mean or a percentile"},
		{"[25, 60]", "[90, 99]", "line 24: expect[0].window_s: [90, 99] includes no time"},
		{"max: 5, ", "", `line 24: expect[0]: missing key "min" or "max"`},
		{"expect:", "---\nexpect:", "content after its first YAML document"},
		{"  some:", "\tsome:", "indentation with tabs"},
		{example, "", "scenario is empty"},
		{example, strings.Repeat("#", maxFileBytes+1), "exceeds the limit of 262144 bytes"},
	} {
		_, err := Parse([]byte(strings.Replace(example, test[0], test[1], 1)))
		require.ErrorContains(t, err, test[2])
	}
}

func TestListTracesIncludesThoseOfEvents(t *testing.T) {
	parsed := parseExample(t, "up_kbps: 10000", "up_trace: b", "link_down", "link_set, values: {down_trace: a}")
	require.Equal(t, []string{"a", "b"}, parsed.ListTraces())
}

func FuzzParseAndExpand(f *testing.F) {
	f.Add([]byte(example))
	f.Add([]byte(strings.Replace(example, "link_down",
		"link_set, values: {up_kbps: 0}, repeat: 2, every_s: 1, spread_s: 1", 1)))
	f.Fuzz(func(t *testing.T, text []byte) {
		parsed, err := Parse(text)
		if err != nil {
			return
		}
		plan, err := parsed.Expand(minScale)
		if err != nil {
			return
		}
		require.Len(t, plan.ListSessions(AllSet), len(plan.Sessions))
		for _, occurrence := range plan.Occurrences {
			require.True(t, 0 <= occurrence.Start && occurrence.Start < parsed.Duration && occurrence.Start <= occurrence.End)
		}
	})
}
