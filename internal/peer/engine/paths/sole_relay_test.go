package paths_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/galewright/galewright/internal/peer/engine/paths"
	"github.com/galewright/galewright/internal/wire"
)

func TestInterruptedCallOnItsOnlyWorkingRelayMakesRoomForAnother(t *testing.T) {
	const deadPathID, sparePathID = 2, 3
	for name, test := range map[string]struct {
		isInterrupted, isAnswering bool
		expected                   [2]paths.Plan
	}{
		"the relay is lossy": {true, true, [2]paths.Plan{{Drop: deadPathID}, {AddRelay: true}}},
		"the link is down":   {true, false, [2]paths.Plan{}},
		"the video moves":    {false, true, [2]paths.Plan{}},
	} {
		grant, planner := newGrant(deadPathID), paths.NewPlanner(true)
		grant.KeepsTwoRelays, grant.Outcome, grant.Paths[1].Retired = true, wire.Outcome_OPEN, true
		grant.Paths = append(grant.Paths, &wire.Path{Id: sparePathID, Kind: wire.PathKind_RELAY})
		planner.IsInterrupted = test.isInterrupted
		answeredAt := start + 3*time.Second
		planAt := func(now time.Duration) paths.Plan {
			if test.isAnswering {
				answeredAt = now
			}
			open := listOpenPaths(grant)
			open[len(open)-1].AnsweredAt = answeredAt
			return planner.PlanPaths(now, 0, grant, open, 0)
		}
		require.Zero(t, planAt(start+3*time.Second), name)
		require.Equal(t, test.expected[0], planAt(start+4*time.Second), name)
		grant.Paths, grant.ActivePath = []*wire.Path{grant.Paths[0], grant.Paths[2]}, 0
		require.Equal(t, test.expected[1], planAt(start+4100*time.Millisecond), name)
	}
}
