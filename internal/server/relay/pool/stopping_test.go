package pool

import (
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/galewright/galewright/internal/server/relay/control"
)

func TestStoppingRelayTakesOnlyWhatACallNeedsAndNoOtherRelayTakes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p := newPoolWithLoads(1, nil, nil, nil)
		stopping, drained, running := p.relays[0], p.relays[1], p.relays[2]
		stopping.draining, stopping.isStopping, drained.draining = true, true, true
		require.Equal(t, map[string]int{"02": 20}, countPlacements(p, Request{Avoid: []string{"02"}}, 20))

		running.load = &control.Load{AllocationCount: running.hello.MaxAllocations}
		require.Equal(t, map[string]int{"00": 20}, countPlacements(p, Request{}, 20))
		require.Empty(t, countPlacements(p, Request{Standby: true, IsUrgent: true}, 20))

		running.connection = nil
		require.Equal(t, []string{"00"}, p.SampleEndpoints(3)[0].URLs)
		stopping.load = running.load
		require.Empty(t, countPlacements(p, Request{}, 20))
	})
}
