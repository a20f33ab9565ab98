package loadtest

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// uplinkScenario continues the links of scenarioHeader.
const uplinkScenario = `  spare: {cost: backup, up_kbps: 2000, down_kbps: 2000, rtt_ms: 10, nat_timeout_s: 40}
duration_s: 8
groups:
  users: {sessions: 2, field_links: [wired, spare], expert_link: wired, files: {share: 1, size_bytes: 100000}}
events:
  - {at_s: 3, kind: link_down, target: all, link: wired}
  - {at_s: 4, kind: link_readdress, target: all}
expect:
  - {metric: link_bytes, link: spare, window_s: [1, 3], stat: max, max: 20000, basis: promise}
  - {metric: link_bytes, link: spare, window_s: [5, 8], stat: min, min: 20000, basis: floor}
  - {metric: video_kbps, window_s: [7, 8], stat: min, min: 50, basis: promise}
  - {metric: completed, window_s: [0, 1], stat: min, min: 1, basis: promise}
`

func TestBackupUplinkTakesOverOnRealAndVirtualTime(t *testing.T) {
	options := newOptions(t, uplinkScenario)
	runToEnd(t, options)
	options.VirtualTime = true
	require.Equal(t, runToEnd(t, options).Histories, runToEnd(t, options).Histories)
}

func TestVirtualTimeRefusesEventsThatItLacks(t *testing.T) {
	options := newOptions(t, faultScenario)
	options.VirtualTime = true
	_, err := Run(t.Context(), options)
	require.ErrorAs(t, err, new(*InputError))
	require.ErrorContains(t, err, "events[3]: peer_file_edit")
}
