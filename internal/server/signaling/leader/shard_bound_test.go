package leader

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/galewright/galewright/internal/server/mesh"
	"github.com/galewright/galewright/internal/wire"
)

func TestJoinedSessionCannotGrowAShardBeyondOneCopy(t *testing.T) {
	f := newFixture(t, Policy{})
	field, expert := f.joinSession()
	leaving, _ := f.joinSession()
	led := f.leaders[1].replicas[sessionShard].led
	otherSize := maxTotalSize - led.getSize()
	led.loadedSize += otherSize
	setIntent := func(p *fakePeer, intent *wire.Intent) wire.Result {
		intent.Generation, intent.Sequence = 1, 1
		return p.getReply(p.submitRequest(&wire.Request{Operation: &wire.Request_SetIntent{SetIntent: intent}})).GetResult()
	}
	require.Equal(t, wire.Result_RETRY_LATER, setIntent(field, &wire.Intent{Muted: true, CancelledTransfers: []uint64{1, 2, 3}}))
	require.Equal(t, wire.Result_RETRY_LATER, expert.getReply(expert.beginStep(wire.Step_WAIT, 0)).GetResult())
	expert.restart()
	field.isSilent, expert.isSilent = true, true
	f.advanceTime(20 * time.Second)
	require.Equal(t, wire.Status_DEGRADED, field.getServerStatus())
	require.Equal(t, maxTotalSize, led.getSize())
	const outboxAndLogSize = (32 + 48) << 20
	require.Less(t, led.getSize()+outboxAndLogSize, mesh.MaxMessageBytes, "the shard exceeds the largest mesh message")

	require.Equal(t, wire.Result_APPLIED, setIntent(leaving, &wire.Intent{Left: true}))
	require.Equal(t, wire.Reason_USER_LEFT, leaving.endReason)
	led.loadedSize -= otherSize
	require.Equal(t, wire.Result_APPLIED, setIntent(field, &wire.Intent{Muted: true}))
}
