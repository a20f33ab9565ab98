package leader

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestRelayLearnsThatAPeerIsAbsentAndThatItHasReturned(t *testing.T) {
	f := newFixture(t, Policy{})
	field, _ := f.joinSession()
	isAbsent := func() bool { return f.relays.reservations[field.sessionID].Paths[0].PeerAbsent }
	field.socket.HandleClose()
	f.advanceTime(degradedTimeout + time.Second)
	require.True(t, isAbsent())
	f.electLeader(sessionShard, 2)
	require.True(t, isAbsent())
	f.openSocket(field.sessionID, field.hello)
	require.False(t, isAbsent())
}
