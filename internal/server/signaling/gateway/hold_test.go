package gateway

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/galewright/galewright/internal/harness/registrytest"
	"github.com/galewright/galewright/internal/wire"
)

func TestSaveWaitsOnlyAsLongAsTheBacklog(t *testing.T) {
	backlogged := Load{InputDelay: backloggedDelay}
	for _, backlogDuration := range []time.Duration{time.Second, maxHoldDuration} {
		f, p := newLoadedFixture(t, minSaturatedSocketCount)
		f.runLoad(time.Second, backlogged)
		require.True(t, f.IsBacklogged())
		clear(f.forwards)
		save := registrytest.NewChanges(registrytest.NewSave(1, 0, 1))
		save.Id = 1
		p.sendMessage(&wire.ClientMessage{Requests: []*wire.Request{save}})
		f.runLoad(backlogDuration-TickInterval, backlogged)
		require.Empty(t, f.forwards[firstLeader])

		if backlogDuration < maxHoldDuration {
			f.runLoad(delaySampleCount*TickInterval, Load{})
			require.False(t, f.IsBacklogged())
		} else {
			f.runLoad(holdStep, backlogged)
		}
		require.Len(t, f.forwards[firstLeader], 1)
		require.Zero(t, f.GetStats().UnavailableReplies)
	}
}

func TestRecoveryDoesNotWaitForTheBacklog(t *testing.T) {
	f, p := newLoadedFixture(t, minSaturatedSocketCount)
	f.runLoad(time.Second, Load{InputDelay: backloggedDelay})
	clear(f.forwards)
	p.sendRequest(1)
	require.Len(t, f.forwards[firstLeader], 1)
}
