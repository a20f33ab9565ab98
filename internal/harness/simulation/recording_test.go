package simulation

import (
	"fmt"
	"math/rand/v2"
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

const recordedGroup = "experts: 1, recorded: 1, field_links: [cellular], expert_link: office"

func TestRecordingIsFilledAfterAnOutageAndItsSFUsDeath(t *testing.T) {
	groupScript{durationSeconds: 40, group: recordedGroup, events: []string{
		"at_s: 2, kind: link_down, target: all, for_s: 8", "at_s: 16, kind: node_kill, role: sfu, share: 0.5, pick: busiest",
	}, expect: []string{"metric: stall_s, stat: min, min: 8", "metric: recorded_ratio, window_s: [0, 30], stat: min, min: 1"}}.check(t)
}

func TestRecordingHasNothingFromAPauseOrAMuteDuringAnOutage(t *testing.T) {
	groupScript{durationSeconds: 30, group: recordedGroup, events: []string{
		"at_s: 2, kind: link_down, target: all, for_s: 10",
		"at_s: 5, kind: peer_action, target: all, action: pause_video", "at_s: 8, kind: peer_action, target: all, action: resume_video",
		"at_s: 4, kind: peer_action, target: all, action: mute", "at_s: 9, kind: peer_action, target: all, action: unmute",
	}, expect: []string{"metric: recorded_ratio, window_s: [0, 25], stat: min, min: 1"}}.check(t)
}

// drawRecordedScript adds the recording, outages of the storage and a leave to drawGroupScript.
func drawRecordedScript(seed uint64) groupScript {
	script, random := drawGroupScript(seed), rand.New(rand.NewPCG(seed, 2))
	script.group, script.hasOneLeg, script.expect = script.group+", recorded: 1", false, nil
	for range random.IntN(3) {
		script.events = append(script.events,
			fmt.Sprintf("at_s: %.3f, kind: node_crash, role: storage, share: 1, for_s: %.3f", 20*random.Float64(), 8*random.Float64()))
	}
	if random.IntN(3) == 0 {
		script.events = append(script.events, fmt.Sprintf("at_s: %.3f, kind: peer_action, target: all, action: leave", 1+30*random.Float64()))
	}
	return script
}

func TestRecordedSeeds(t *testing.T) {
	if *replaySeed != 0 {
		script := drawRecordedScript(*replaySeed)
		require.Empty(t, script.run(*replaySeed, os.Stdout), "%s\n%s", script.group, strings.Join(script.events, "\n"))
		return
	}
	forEachSeed(t, func(seed uint64) {
		if seed%25 != 0 {
			return
		}
		if failures := drawRecordedScript(seed).run(seed, nil); len(failures) > 0 {
			t.Errorf("seed %d: %s", seed, strings.Join(failures, "\n"))
		}
	})
}
