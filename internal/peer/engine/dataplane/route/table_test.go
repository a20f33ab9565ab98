package route

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/galewright/galewright/internal/peer/engine/dataplane/packet"
	"github.com/galewright/galewright/internal/peer/transport"
	"github.com/galewright/galewright/internal/wire"
)

func TestVerifiedRouteTakesVideoBeforeAnyPacketArrives(t *testing.T) {
	table := NewTable(Config{Resolve: func(Payload, wire.PathID, bool, time.Duration) {}})
	key := Key{Path: 1, Route: 1}
	table.SetPaths([]*wire.Path{{Id: 1, InUse: true, StartRate: 400_000}})
	table.AddRoute(time.Second, key.Path, transport.Route{ID: key.Route, RoundTrip: 600 * time.Millisecond})
	table.FindRoute(key).AddSentPacket(time.Second, packet.Probe, 50, Payload{})

	const now = 10 * time.Second
	table.Rank(now)
	require.Zero(t, table.GetVideoRate())
	table.HandleRouteCheck(now, key)
	table.Rank(now)
	require.Positive(t, table.GetVideoRate())
}
