package loadtest

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"
)

const groupCallScenario = `
duration_s: 6
groups:
  call: {sessions: 1, experts: 2, field_links: [wired], expert_link: wired}
events:
  - {at_s: 0, kind: peer_action, target: call, side: expert, expert: 2, action: remove}
  - {at_s: 1, kind: node_kill, role: sfu, share: 0.5, pick: busiest, for_s: 1}
expect: []
`

func TestGroupCallHasOneHistoryForEachLegOnRealAndVirtualTime(t *testing.T) {
	options := newOptions(t, groupCallScenario)
	options.Scenario = bytes.Replace(options.Scenario, []byte("relay: 3,"), []byte("relay: 3, sfu: 2, sfu_legs: 8,"), 1)
	for _, options.VirtualTime = range []bool{false, true} {
		legs := runToEnd(t, options).Histories[0].ListLegs()
		require.Len(t, legs, 3)
		require.NotEmpty(t, legs[0].CapturesMs)
		for _, viewer := range legs[1:] {
			require.NotEmpty(t, viewer.Decodes, viewer.ID)
			require.NotNil(t, viewer.Registry.State, viewer.ID)
		}
		require.Nil(t, legs[1].RemovedAt)
		require.NotNil(t, legs[2].RemovedAt)
	}
}
