package leader

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/galewright/galewright/internal/harness/registrytest"
	"github.com/galewright/galewright/internal/server/signaling/nodewire"
	"github.com/galewright/galewright/internal/wire"
	"github.com/galewright/galewright/internal/wire/token"
)

func TestSheddingSparesNewInstancesOfExistingSessions(t *testing.T) {
	f := newFixture(t, Policy{})
	joined, _ := f.joinSession()
	waiting := f.connectPeer(f.newSessionID(), token.RoleField)
	registerExpert := func(sessionID string, shedding nodewire.Shedding) (isRegistered bool) {
		previousCount := f.commitCount
		f.leaders[1].HandleMessage(
			gatewayNode,
			&nodewire.LeaderMessage{Forwards: []*nodewire.Forward{{Socket: &nodewire.Socket{
				Id:            99,
				SessionId:     sessionID,
				Role:          wire.Role_EXPERT,
				Instance:      registrytest.NewInstance(99),
				TokenIssuedAt: f.now.Unix(),
				Shedding:      shedding,
			}}}},
		)
		f.runTasks()
		return f.commitCount > previousCount
	}
	require.False(t, registerExpert(f.newSessionID(), nodewire.Shedding_SHED_FIRST_PEER))
	require.False(t, registerExpert(f.newSessionID(), nodewire.Shedding_SHED_UNJOINED))
	require.False(t, registerExpert(waiting.sessionID, nodewire.Shedding_SHED_UNJOINED))
	require.True(t, registerExpert(waiting.sessionID, nodewire.Shedding_SHED_FIRST_PEER))
	require.True(t, registerExpert(joined.sessionID, nodewire.Shedding_SHED_UNJOINED))
}
