package leader

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/galewright/galewright/internal/wire"
)

func TestClosedTabIsAbsentUntilBothPeersAreBack(t *testing.T) {
	f := newFixture(t, Policy{})
	field, _ := f.joinSession()
	field.socket.HandleFarewell()
	f.advanceTime(degradedTimeout)
	require.Equal(t, []wire.Status{wire.Status_RECOVERING, wire.Status_ABSENT}, f.listAnnouncedStatuses())
	f.electLeader(sessionShard, 2)
	require.Equal(t, wire.Status_ABSENT, field.getServerStatus())

	returned := f.openSocket(field.sessionID, field.hello)
	require.Equal(t, wire.Status_DEGRADED, field.getServerStatus())
	returned.sendReport(wire.Status_HEALTHY)
	require.Equal(t, wire.Status_HEALTHY, field.getServerStatus())
}

func TestRegionalOutageStaysDegradedWhileExpertWaits(t *testing.T) {
	f := newFixture(t, Policy{})
	field, _ := f.joinSession()
	field.isSilent = true
	f.advanceTime(6 * time.Second)
	field.socket.HandleClose() // A proxy's timeout.
	f.advanceTime(awaitedTimeout - time.Minute)
	require.Equal(t, wire.Status_DEGRADED, field.getServerStatus())
	f.advanceTime(time.Minute)
	require.Equal(t, wire.Status_ABSENT, field.getServerStatus())
}

func TestSilentCallBecomesAbsentAndExpiresWithoutFreeze(t *testing.T) {
	f := newFixture(t, Policy{IdleTimeout: abandonedTimeout + time.Minute})
	field, expert := f.joinSession()
	f.advanceTime(1500 * time.Millisecond)
	expert.sendMessage(&wire.ClientMessage{Signal: &wire.Signal{}})
	field.isSilent, expert.isSilent = true, true
	f.advanceTime(abandonedTimeout - time.Second)
	require.Equal(t, wire.Status_DEGRADED, field.getServerStatus())
	f.advanceTime(time.Second)
	require.Equal(t, wire.Status_ABSENT, field.getServerStatus())
	f.advanceTime(5 * time.Minute)
	require.Equal(t, wire.Status_ENDED, field.getServerStatus())
	require.Empty(t, field.listFreezes())
}
