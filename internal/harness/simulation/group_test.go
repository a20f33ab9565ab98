package simulation

import (
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/galewright/galewright/internal/harness/loadtest/history"
	"github.com/galewright/galewright/internal/harness/loadtest/report"
	"github.com/galewright/galewright/internal/harness/loadtest/scenario"
	"github.com/galewright/galewright/internal/server/admission"
)

// groupHeader starts a scenario of one site.
const groupHeader = `
version: 1
name: group
cluster: {signaling: 3, relay: 3, sfu: 2, sfu_legs: 100, admission_per_s: 400, relay_mbps: 200}
region: 1
speech: {kbps: 8, packet_ms: 100}
links:
  cellular: {up_kbps: 4000, down_kbps: 15000, rtt_ms: 70, jitter_ms: 20, loss: 0.01, loss_burst: 2, nat_timeout_s: 40}
  geo: {up_kbps: 2000, down_kbps: 10000, rtt_ms: 600, jitter_ms: 20, loss: 0.005, nat_timeout_s: 40}
  narrow: {up_kbps: 300, down_kbps: 400, rtt_ms: 50, nat_timeout_s: 40}
  office: {up_kbps: 50000, down_kbps: 50000, rtt_ms: 15, nat_timeout_s: 120}
`

// groupScript is a scenario of one group call with three experts, without its header.
type groupScript struct {
	durationSeconds int
	// group replaces the call's keys, and admissionRate the default budget.
	group         string
	admissionRate float64
	// hasOneLeg leaves the devices without standby legs.
	hasOneLeg bool
	// hasFullVideo costs five times as much.
	hasFullVideo   bool
	events, expect []string
}

// run returns the simulation's failures, the violations and the missed expectations. timeline may be nil.
func (s groupScript) run(seed uint64, timeline io.Writer) []string {
	if s.group == "" {
		s.group = "experts: 3, field_links: [cellular], expert_link: office"
	}
	video := "fps: 10, min_kbps: 100, max_kbps: 300, keyframe_ratio: 4"
	if s.hasFullVideo {
		video = "fps: 15, min_kbps: 250, max_kbps: 1500, keyframe_ratio: 6"
	}
	plan, err := scenario.ParsePlan(fmt.Appendf(nil, "%svideo: {%s}\nseed: %d\nduration_s: %d\ngroups: {call: {sessions: 1, %s}}\nevents: [%s]\nexpect: [%s]\n",
		groupHeader, video, seed, s.durationSeconds, s.group, joinMaps(s.events, ""), joinMaps(s.expect, ", basis: promise")))
	checkError(err)
	simulated, sim := &Scenario{Plan: plan, DisablesStandby: func(int) bool { return false }, DisablesSecondaryLegs: s.hasOneLeg}, newSimulator(seed, timeline)
	checkError(simulated.Validate())
	run, results := history.NewRun(plan), new(report.Results)
	recorded := simulated.runSite(sim, admission.Config{RatePerSecond: s.admissionRate}, 0, history.ListLabels(plan))[0]
	checkError(results.AddSession(run, recorded))
	if timeline != nil {
		checkError(report.WriteTimeline(timeline, run, recorded))
	}
	built := report.Build(run, results, &history.Summary{})
	for _, invariant := range built.Invariants {
		for _, violation := range invariant.Examples {
			sim.reportf("%v", violation)
		}
	}
	for index, expectation := range built.Expectations {
		if !expectation.Passed {
			sim.reportf("{%s} is missed: %v", s.expect[index], expectation.Worst)
		}
	}
	return sim.result.Failures
}

func joinMaps(contents []string, suffix string) string {
	var text strings.Builder
	for _, content := range contents {
		text.WriteString("{" + content + suffix + "},\n")
	}
	return text.String()
}

// check runs one seed for each 100 of -seeds, or prints the timeline of the one that -seed names.
func (s groupScript) check(t *testing.T) {
	t.Parallel()
	if *replaySeed != 0 {
		require.Empty(t, s.run(*replaySeed, os.Stdout))
		return
	}
	for seed := *firstSeed; seed < *firstSeed+max(*seedCount/100, 1); seed++ {
		if failures := s.run(seed, nil); len(failures) > 0 {
			t.Errorf("seed %d: %s", seed, strings.Join(slices.Compact(failures), "\n"))
		}
	}
}

func TestViewersAreNotHealthyOnAPictureThatIsLateOnlyAcrossBothLegs(t *testing.T) {
	groupScript{durationSeconds: 25, events: []string{
		"at_s: 2, kind: link_set, target: all, values: {reorder: 1, extra_delay_ms: 600}, for_s: 12",
		"at_s: 2, kind: link_set, target: all, side: expert, values: {reorder: 1, extra_delay_ms: 600}, for_s: 12",
	}, expect: []string{
		"metric: stall_s, stat: min, min: 10", "metric: healthy_ratio, window_s: [22, 25], stat: min, min: 1",
	}}.check(t)
}

func TestTechnicianIsNotHealthyWhileNoViewerDecodes(t *testing.T) {
	groupScript{durationSeconds: 15, events: []string{
		"at_s: 2, kind: peer_set, target: all, side: expert, values: {media: false}, for_s: 6",
	}, expect: []string{
		"metric: stall_s, stat: min, min: 6", "metric: healthy_ratio, window_s: [13, 15], stat: min, min: 1",
	}}.check(t)
}

func TestEachViewerRecordsTheTechniciansOutage(t *testing.T) {
	groupScript{durationSeconds: 32, events: []string{
		"at_s: 2, kind: link_down, target: all, for_s: 17", "at_s: 5, kind: link_readdress, target: all",
	}, expect: []string{
		"metric: degraded_ratio, window_s: [18, 19], stat: min, min: 1", "metric: excess_freeze_s, stat: max, max: 1",
	}}.check(t)
}

func TestSwitchOfLegsDuringAnOutageDoesNotDelayTheDegradedStatus(t *testing.T) {
	groupScript{durationSeconds: 27, group: "experts: 1, field_links: [cellular], expert_link: office", events: []string{
		"at_s: 2, kind: link_down, target: all, for_s: 19", "at_s: 6, kind: node_kill, role: sfu, share: 0.5, pick: busiest",
	}, expect: []string{
		"metric: degraded_ratio, window_s: [17.5, 21], stat: min, min: 1", "metric: healthy_ratio, window_s: [25, 27], stat: min, min: 1",
	}}.check(t)
}

func TestViewersRejectLateFramesOfAnOlderEpoch(t *testing.T) {
	groupScript{durationSeconds: 25, events: []string{
		"at_s: 1, kind: link_set, target: all, side: expert, values: {reorder: 0.5, extra_delay_ms: {uniform: [0, 1500]}}, for_s: 14",
		"at_s: 3, kind: peer_set, target: all, side: expert, values: {media: false}, for_s: 2, repeat: 3, every_s: 4",
	}, expect: []string{
		"metric: stall_s, stat: min, min: 6", "metric: healthy_ratio, window_s: [22, 25], stat: min, min: 1",
	}}.check(t)
}

func TestNothingFromAMuteOrPauseReachesAParticipant(t *testing.T) {
	groupScript{durationSeconds: 16, events: []string{
		"at_s: 2, kind: peer_action, target: all, action: pause_video", "at_s: 6, kind: peer_action, target: all, action: resume_video",
		"at_s: 2, kind: peer_action, target: all, side: expert, expert: 2, action: mute",
		"at_s: 8, kind: peer_action, target: all, side: expert, expert: 2, action: unmute",
	}, expect: []string{
		"metric: stall_s, stat: max, max: 0", "metric: words_heard_ratio, window_s: [9, 15], stat: max, min: 0.5",
	}}.check(t)
}

func TestRemovedParticipantWithoutSignalingGetsNothing(t *testing.T) {
	groupScript{durationSeconds: 10, events: []string{
		"at_s: 1, kind: link_down, target: all, side: expert, expert: 2, path: control",
		"at_s: 2, kind: peer_action, target: all, side: expert, expert: 2, action: remove",
	}, expect: []string{
		"metric: stall_s, stat: max, max: 0", "metric: fresh_ratio, window_s: [0, 2], stat: min, min: 0.8",
	}}.check(t)
}

func TestCallSurvivesEachFaultOfItsSFU(t *testing.T) {
	for kind, maxGapMs := range map[scenario.Kind]int{
		scenario.NodeKill: 1000, scenario.NodeCrash: 2000, scenario.NodePause: 2000, scenario.NodeDrain: 1000,
	} {
		t.Run(string(kind), groupScript{durationSeconds: 12, events: []string{
			fmt.Sprintf("at_s: 2, kind: %s, role: sfu, share: 0.5, pick: busiest, for_s: 4", kind),
		}, expect: []string{
			fmt.Sprintf("metric: longest_gap_ms, stat: max, max: %d", maxGapMs), "metric: healthy_ratio, window_s: [9, 12], stat: min, min: 1",
		}}.check)
	}
}

func TestLegsOfALostSFURejoinWithinTheBudget(t *testing.T) {
	groupScript{durationSeconds: 20, admissionRate: 2, hasOneLeg: true, events: []string{
		"at_s: 4, kind: node_crash, role: sfu, share: 0.5, pick: busiest",
	}, expect: []string{"metric: healthy_ratio, window_s: [17, 20], stat: min, min: 1"}}.check(t)
}

func TestProbesOfASlowViewersLinkDoNotInterruptTheThumbnails(t *testing.T) {
	groupScript{durationSeconds: 40, hasFullVideo: true, group: "experts: 1, field_links: [office], expert_link: narrow", events: []string{
		"at_s: 20, kind: link_set, target: all, side: expert, values: {down_kbps: 20000}",
	}, expect: []string{
		"metric: longest_gap_ms, window_s: [0, 20], stat: max, max: 450", "metric: frame_delay_ms, window_s: [0, 20], stat: max, max: 250",
		"metric: video_kbps, window_s: [36, 40], stat: min, min: 1000",
	}}.check(t)
}

// drawGroupScript returns faults and actions in the first 20 s, after which every expert who remains must become healthy.
func drawGroupScript(seed uint64) groupScript {
	random := rand.New(rand.NewPCG(seed, 0))
	pick := func(choices ...string) string { return choices[random.IntN(len(choices))] }
	script := groupScript{durationSeconds: 60, hasOneLeg: seed%30 == 0, group: fmt.Sprintf("experts: %s, field_links: [%s], expert_link: [office, cellular], relay_only: %s",
		pick("1", "2", "3", "7"), pick("cellular", "cellular", "geo", "cellular, geo"), pick("0", "0", "1"))}
	for range 2 + random.IntN(7) {
		start, length := 20*random.Float64(), 0.2+8*random.Float64()*random.Float64()
		peer := "target: all" + pick("", "", ", side: expert", ", side: expert, expert: 1", ", side: expert, expert: 2")
		addEvent := func(format string, arguments ...any) {
			script.events = append(script.events, fmt.Sprintf("at_s: %.3f, kind: ", start)+fmt.Sprintf(format, arguments...))
		}
		switch random.IntN(8) {
		case 0:
			addEvent("link_down, %s, for_s: %.3f, dir: %s, path: %s", peer, length, pick("both", "up", "down"), pick("all", "all", "direct", "control"))
		case 1:
			addEvent("link_set, %s, for_s: %.3f, values: {%s}", peer, length, pick("loss: 0.3", "up_kbps: 60, down_kbps: 60", "reorder: 1, extra_delay_ms: 700"))
		case 2:
			addEvent("link_readdress, %s", peer)
		case 3:
			addEvent("%s, %s, for_s: %.3f", pick("peer_crash", "peer_pause", "peer_set, values: {media: false}"), peer, length)
		case 4:
			actions := strings.Fields(pick("pause_video resume_video", "mute unmute"))
			addEvent("peer_action, %s, action: %s", peer, actions[0])
			start += length
			addEvent("peer_action, %s, action: %s", peer, actions[1])
		case 5:
			addEvent("node_crash, role: %s, share: %s, for_s: %.3f", pick("signaling", "relay", "all"), pick("0.3", "0.3", "1"), length)
		default:
			addEvent("%s, role: sfu, share: %s, pick: busiest, for_s: %.3f", pick("node_kill", "node_crash", "node_pause", "node_drain"), pick("0.5", "0.5", "1"), length)
		}
	}
	script.expect = []string{"metric: healthy_ratio, window_s: [55, 60], stat: min, min: 0.6", "metric: fresh_ratio, window_s: [55, 60], stat: min, min: 0.5"}
	return script
}

func TestGroupSeeds(t *testing.T) {
	if *replaySeed != 0 {
		script := drawGroupScript(*replaySeed)
		require.Empty(t, script.run(*replaySeed, os.Stdout), "%s\n%s", script.group, strings.Join(script.events, "\n"))
		return
	}
	// A group call costs about ten times as much as a seed of TestSeeds.
	forEachSeed(t, func(seed uint64) {
		if seed%10 != 0 {
			return
		}
		if failures := drawGroupScript(seed).run(seed, nil); len(failures) > 0 {
			t.Errorf("seed %d: %s", seed, strings.Join(failures, "\n"))
		}
	})
}

func TestGroupSeedReplaysExactly(t *testing.T) {
	t.Parallel()
	var first, second strings.Builder
	script := groupScript{durationSeconds: 5, events: []string{"at_s: 1, kind: node_kill, role: sfu, share: 0.5, pick: busiest"}}
	script.run(*firstSeed, &first)
	script.run(*firstSeed, &second)
	require.Contains(t, first.String(), "with sequence 2")
	require.Equal(t, first.String(), second.String())
}
