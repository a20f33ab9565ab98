package simulation

import (
	"fmt"
	"math/rand/v2"
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// The first file outlasts the events of a script.
const uploadGroup = "experts: 2, field_links: [cellular], expert_link: office, files: {share: 1, size_bytes: 6000000}"

func TestUploadContinuesWithinFiveSecondsOfItsSFUsDeath(t *testing.T) {
	groupScript{durationSeconds: 28, group: uploadGroup, events: []string{
		"at_s: 1, kind: peer_action, target: all, side: expert, expert: 2, action: leave",
		"at_s: 4, kind: node_kill, role: sfu, share: 0.5, pick: busiest",
	}, expect: []string{
		"metric: save_gap_s, stat: max, max: 5", "metric: completed, window_s: [0, 1], stat: min, min: 1",
	}}.check(t)
}

func TestUploadOverASatelliteContinuesWithinFiveSecondsOfItsSFUsDeath(t *testing.T) {
	groupScript{
		durationSeconds: 20, hasFullVideo: true, group: "experts: 1, field_links: [geo], expert_link: office, files: {share: 1, size_bytes: 6000000}",
		events: []string{"at_s: 10, kind: node_kill, role: sfu, share: 0.5, pick: busiest"},
		expect: []string{"metric: save_gap_s, window_s: [8, 20], stat: max, max: 5"},
	}.check(t)
}

func TestStorageOutageHoldsTheUploadButNotThePictureOfTheNextSFU(t *testing.T) {
	groupScript{durationSeconds: 40, group: uploadGroup, events: []string{
		"at_s: 3, kind: node_crash, role: storage, share: 1, for_s: 12", "at_s: 5, kind: node_kill, role: sfu, share: 0.5, pick: busiest",
	}, expect: []string{
		"metric: save_gap_s, stat: min, min: 11", "metric: completed, window_s: [0, 1], stat: min, min: 1",
		"metric: healthy_ratio, window_s: [9, 15], stat: min, min: 1",
	}}.check(t)
}

func TestUploadOutlastsItsSendersLeaveRestartAndSFU(t *testing.T) {
	groupScript{durationSeconds: 32, group: uploadGroup, events: []string{
		"at_s: 2, kind: peer_action, target: all, action: leave", "at_s: 3, kind: peer_action, target: all, side: expert, action: leave",
		"at_s: 5, kind: peer_crash, target: all, for_s: 1", "at_s: 9, kind: node_kill, role: sfu, share: 0.5, pick: busiest",
	}, expect: []string{"metric: completed, stat: min, min: 1"}}.check(t)
}

// drawUploadScript adds files, outages of the storage and leaves to drawGroupScript. Every early file must complete.
func drawUploadScript(seed uint64) groupScript {
	script, random := drawGroupScript(seed), rand.New(rand.NewPCG(seed, 1))
	script.group += ", files: {share: 1, size_bytes: {uniform: [1, 1500000]}}"
	script.durationSeconds, script.expect = 75, []string{"metric: completed, window_s: [0, 30], stat: min, min: 1"}
	for range random.IntN(4) {
		script.events = append(script.events,
			fmt.Sprintf("at_s: %.3f, kind: node_crash, role: storage, share: 1, for_s: %.3f", 20*random.Float64(), 8*random.Float64()*random.Float64()))
	}
	for _, side := range []string{"field", "expert"} {
		if random.IntN(3) == 0 {
			script.events = append(script.events, fmt.Sprintf("at_s: %.3f, kind: peer_action, target: all, side: %s, action: leave", 1+20*random.Float64(), side))
		}
	}
	return script
}

func TestUploadSeeds(t *testing.T) {
	if *replaySeed != 0 {
		script := drawUploadScript(*replaySeed)
		require.Empty(t, script.run(*replaySeed, os.Stdout), "%s\n%s", script.group, strings.Join(script.events, "\n"))
		return
	}
	forEachSeed(t, func(seed uint64) {
		if seed%25 != 0 {
			return
		}
		if failures := drawUploadScript(seed).run(seed, nil); len(failures) > 0 {
			t.Errorf("seed %d: %s", seed, strings.Join(failures, "\n"))
		}
	})
}
