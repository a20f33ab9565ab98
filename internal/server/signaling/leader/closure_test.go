package leader

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/galewright/galewright/internal/harness/registrytest"
	"github.com/galewright/galewright/internal/wire"
	"github.com/galewright/galewright/internal/wire/token"
)

func TestClosedTabOutlastsAChangeOfLeader(t *testing.T) {
	for name, test := range map[string]struct {
		returnPeer func(*fixture, *fakePeer)
		expected   wire.Status
	}{
		"closed":       {func(*fixture, *fakePeer) {}, wire.Status_ABSENT},
		"new socket":   {func(f *fixture, p *fakePeer) { f.openSocket(p.sessionID, p.hello).socket.Close() }, wire.Status_DEGRADED},
		"new instance": {func(f *fixture, p *fakePeer) { f.connectPeer(p.sessionID, token.RoleExpert).socket.Close() }, wire.Status_DEGRADED},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, Policy{})
			field, expert := f.joinSession()
			expert.socket.HandleFarewell()
			f.advanceTime(time.Second)
			f.electLeader(sessionShard, 2)
			test.returnPeer(f, expert)
			f.electLeader(sessionShard, 1)
			f.advanceTime(degradedTimeout + time.Second)
			require.Equal(t, test.expected, field.getServerStatus())
		})
	}
}

func TestClosureWithoutAFarewellIsDegraded(t *testing.T) {
	f := newFixture(t, Policy{})
	field, _ := f.joinSession()
	field.socket.HandleClose()
	f.advanceTime(degradedTimeout)
	for range 2 {
		summary := f.inspectSession(field.sessionID).Summary
		require.Equal(t, wire.Status_DEGRADED, summary.Status)
		require.Equal(t, wire.Reason_CONNECTION_CLOSED, summary.Reason)
		f.electLeader(sessionShard, 2)
	}
}

func TestEveryClosureIsAFarewellWhileANodeOfAnEarlierReleaseRuns(t *testing.T) {
	f := newFixture(t, Policy{})
	f.leaders[1].HandleFormat(farewellFormat - 1)
	field, _ := f.joinSession()
	field.socket.HandleClose()
	f.advanceTime(degradedTimeout)
	require.Equal(t, wire.Status_ABSENT, field.getServerStatus())
}

func TestPeerHasNoReportOnceItsSocketOrItsSessionHasEnded(t *testing.T) {
	f := newFixture(t, Policy{})
	field, _ := f.joinSession()
	field.socket.HandleClose()
	f.advanceTime(time.Second)
	peers := f.inspectSession(field.sessionID).Peers
	require.False(t, peers[0].Reachable)
	require.Nil(t, peers[0].Report)
	require.Equal(t, wire.Status_HEALTHY, peers[1].Report.GetStatus())

	f.connectPeer(field.sessionID, token.RoleField).submitRequest(
		registrytest.NewIntent(&wire.Intent{Generation: 2, Sequence: 1, Left: true}))
	f.advanceTime(time.Second)
	ended := f.inspectSession(field.sessionID)
	require.Equal(t, wire.Status_ENDED, ended.Summary.Status)
	require.Nil(t, ended.Peers[1].Report)
}
