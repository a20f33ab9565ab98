package leader

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/galewright/galewright/internal/harness/knownissue"
	"github.com/galewright/galewright/internal/wire"
)

func TestShortIntentCannotGrowAShardBeyondOneCopy(t *testing.T) {
	knownissue.ExpectFailure(t, "the shard exceeds the largest mesh message")
	const maxMeshMessageSize = 256 << 20
	f := newFixture(t, Policy{})
	field, _ := f.joinSession()
	led := f.leaders[1].replicas[sessionShard].led
	led.loadedSize += maxMeshMessageSize - 1 - led.getSize()
	require.Equal(t, maxMeshMessageSize-1, led.getSize())
	intent := &wire.Intent{Generation: 1, Sequence: 1, Muted: true, CancelledTransfers: []uint64{1, 2, 3}}
	field.submitRequest(&wire.Request{Operation: &wire.Request_SetIntent{SetIntent: intent}})
	f.advanceTime(TickInterval)
	require.Less(t, led.getSize(), maxMeshMessageSize, "the shard exceeds the largest mesh message")
}
