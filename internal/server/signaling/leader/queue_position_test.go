package leader

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/galewright/galewright/internal/server/admission"
	"github.com/galewright/galewright/internal/server/signaling/nodewire"
	"github.com/galewright/galewright/internal/wire"
)

func TestSessionKeepsItsQueuePositionOnNewSockets(t *testing.T) {
	f := newFixture(t, Policy{Admission: admission.Config{RatePerSecond: 0.1}})
	field, expert := f.requestJoin()
	f.advanceTime(time.Second)
	_, later := f.requestJoin()
	f.advanceTime(time.Second)
	field.socket.Close()
	expert.socket.Close()
	f.electLeader(sessionShard, 2)
	f.electLeader(nodewire.AdmissionShard, 2)
	var resumed *fakePeer
	for _, p := range []*fakePeer{field, expert} {
		resumed = f.sendFirstMessage(p.sessionID, &wire.ClientMessage{
			Hello: p.hello, KnownVersion: p.knownVersion, Requests: []*wire.Request{wire.NewJoinRequest()}, QueuedMs: []uint32{2000},
		})
	}
	f.waitForEpoch(resumed, 1)
	require.Zero(t, later.grant.Epoch)
}
