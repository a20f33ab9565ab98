package leader

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/galewright/galewright/internal/server/registry"
	"github.com/galewright/galewright/internal/wire"
)

func TestLoweredIdleTimeoutExpiresNoSessionEarly(t *testing.T) {
	const idleTimeout = 40 * time.Second
	f := newFixture(t, Policy{})
	field, expert := f.joinSession()
	f.advanceTime(3 * idleTimeout)
	field.isSilent, expert.isSilent = true, true
	f.leaders[2].config.IdleTimeout = idleTimeout
	for range 2 {
		for _, l := range f.leaders {
			snapshot, err := l.replicas[sessionShard].registry.Snapshot()
			require.NoError(t, err)
			l.replicas[sessionShard].registry = registry.New()
			require.NoError(t, l.replicas[sessionShard].registry.Restore(snapshot))
		}
		f.electLeader(sessionShard, 2)
		f.advanceTime(idleTimeout/2 - time.Second)
		require.Equal(t, wire.Status_DEGRADED, field.getServerStatus())
	}
	f.advanceTime(idleTimeout)
	require.Equal(t, wire.Status_ENDED, field.getServerStatus())
}
