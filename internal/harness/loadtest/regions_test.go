package loadtest

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/galewright/galewright/internal/wire"
)

// regionScenario loses the region of the first group's relayed session, which returns with empty disks.
const regionScenario = `
version: 1
name: test
seed: 1
duration_s: 14
cluster: {admission_per_s: 50, relay_mbps: 100}
regions:
  - {signaling: 1, relay: 1}
  - {signaling: 1, relay: 1, rtt_ms: [100]}
  - {signaling: 1, relay: 1, rtt_ms: [200, 200]}
region: 1
video: {fps: 10, min_kbps: 100, max_kbps: 200, keyframe_ratio: 3}
links:
  wired: {up_kbps: 2000, down_kbps: 2000, rtt_ms: 20}
groups:
  lost: &group {sessions: 1, field_links: [wired], expert_link: wired, relay_only: 1, files: {share: 1, size_bytes: 100000}}
  distant: {<<: *group, region: 3}
events:
  - {at_s: 7, kind: node_crash, role: all, region: 1, share: 1, for_s: 5, disk: empty}
expect:
  - {metric: failed, stat: max, max: 0, basis: promise}
  - {metric: saved_kbps, window_s: [8, 14], stat: min, min: 1, basis: promise}
  # The best running relay is 100 ms away, so this would be negative if the generator omitted that delay.
  - {metric: frame_delay_ms, target: lost, window_s: [10, 12], stat: min, min: 0, basis: floor}
`

func TestSessionsUseTheirRegionAndSurviveItsLoss(t *testing.T) {
	t.Parallel()
	options := newOptions(t, "")
	options.Scenario = []byte(regionScenario)
	result := runToEnd(t, options)
	state := result.Histories[1].Registry.State
	for _, config := range state.PathConfigs {
		if config.Kind == wire.PathKind_RELAY {
			require.Equal(t, config.Id == state.Grant.ActivePath, config.RelayId == "relay-3", "path %d", config.Id)
		}
	}
}
