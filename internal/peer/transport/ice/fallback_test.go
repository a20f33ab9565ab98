package ice

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/galewright/galewright/internal/wire"
)

func TestExpertDialsNoStreamsWhileTheFieldPeerHasNotReachedTheRelay(t *testing.T) {
	f := newFixture(t, wire.PathKind_RELAY, 1, listBridgeCandidates(1)...)
	f.agent.config.Role = wire.Role_EXPERT
	f.agent.serversChanged(f.now)
	f.runFor(time.Minute)
	require.Greater(t, f.agent.getSetupDeadline(f.agent.uplinks[0]), time.Hour)

	f.setCandidates(relayedCandidate)
	f.runFor(5 * time.Second)
	require.InDelta(t, time.Minute+expertSetupTimeout, f.agent.getSetupDeadline(f.agent.uplinks[0]), float64(time.Second))
}
