package leader

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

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
			expert.socket.HandleClose()
			f.advanceTime(time.Second)
			f.electLeader(sessionShard, 2)
			test.returnPeer(f, expert)
			f.electLeader(sessionShard, 1)
			f.advanceTime(degradedTimeout + time.Second)
			require.Equal(t, test.expected, field.getServerStatus())
		})
	}
}
