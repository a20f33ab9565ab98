package loadtest

import (
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/galewright/galewright/internal/harness/loadtest/worker"
)

// pausingUplinkScenario is the group att of scenarios/recorded-uplinks.yaml, with its goal for freezes.
const pausingUplinkScenario = `
version: 1
name: pausing-uplink
seed: 13
duration_s: 240
cluster: {signaling: 3, relay: 3, admission_per_s: 400, relay_mbps: 1000}
region: 1
video: {fps: 15, min_kbps: 300, max_kbps: 1500, keyframe_ratio: 8}
links:
  cellular: {up_trace: cellular.up, down_trace: cellular.down, rtt_ms: 60, queue_bytes: 1000000, nat_timeout_s: 40}
  office: {up_kbps: 100000, down_kbps: 100000, rtt_ms: 20, queue_bytes: 1000000, nat_timeout_s: 120}
groups:
  cellular: {sessions: 12, field_links: [cellular], expert_link: office, relay_only: 0.25,
    files: {share: 0.25, size_bytes: 20000000}}
events: []
expect:
  - {metric: excess_freeze_s, window_s: [10, 240], stat: mean, max: 2.5, basis: promise}
`

// writePausingTrace writes a trace of 120 s, whose rate is drawn around meanKbps for each second. pauses maps starts to durations in ms.
func writePausingTrace(t *testing.T, path string, meanKbps float64, pauses map[int]int) {
	const packetBits = 12_000
	var lines strings.Builder
	random, kbps := rand.New(rand.NewPCG(1, 1)), meanKbps
	for millisecond := 1; millisecond <= 120_000; millisecond += 1 + pauses[millisecond] {
		if millisecond%1000 == 0 {
			kbps = meanKbps * (0.3 + 1.4*random.Float64())
		}
		if random.Float64() < kbps/packetBits {
			fmt.Fprintln(&lines, millisecond)
		}
	}
	require.NoError(t, os.WriteFile(path, []byte(lines.String()), 0o600))
}

// The repository cannot include the recordings. These traces have the mean rates of AT&T's, and pauses as many and as long.
func TestPausingUplinkMeetsTheFreezeGoal(t *testing.T) {
	t.Parallel()
	options := Options{
		Workload:       worker.Workload{Scenario: []byte(pausingUplinkScenario), Scale: 1, ByteScale: 0.01},
		TraceDirectory: t.TempDir(), VirtualTime: true,
	}
	writePausingTrace(t, filepath.Join(options.TraceDirectory, "cellular.up"), 1900, map[int]int{
		500: 1000, 3000: 2200, 8000: 900, 19_000: 1300, 20_600: 4100, 84_000: 1100, 101_000: 1000, 110_000: 1100, 111_500: 1100,
	})
	writePausingTrace(t, filepath.Join(options.TraceDirectory, "cellular.down"), 4600, map[int]int{
		10_000: 900, 21_500: 1100, 26_000: 900, 86_000: 700, 87_500: 500, 94_000: 600, 106_000: 600,
	})
	result, err := Run(t.Context(), options)
	require.NoError(t, err)
	if !result.Report.Passed {
		t.Error("the run has failed:", result.Report.WriteText(t.Output()))
	}
}
