package route

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/galewright/galewright/internal/peer/engine/dataplane/packet"
	"github.com/galewright/galewright/internal/peer/transport"
	"github.com/galewright/galewright/internal/wire"
)

// A switch of paths that is recorded at the first packet after a silence would fence off the frames behind that packet.
func TestInterruptionLastsARoundTripBeyondTheSilence(t *testing.T) {
	const ms = time.Millisecond
	table := NewTable(Config{Resolve: func(Payload, wire.PathID, bool, time.Duration) {}})
	table.SetPaths([]*wire.Path{{Id: 1, InUse: true}})
	table.AddRoute(time.Second, 1, transport.Route{ID: 1, RoundTrip: 600 * ms})
	route := table.FindRoute(Key{Path: 1, Route: 1})
	route.AddSentPacket(time.Second, packet.Probe, 50, Payload{})
	table.Rank(1500 * ms)
	require.False(t, table.IsInterrupted(1500*ms))
	table.StartProbes(1900 * ms)
	require.True(t, table.IsInterrupted(1900*ms))

	require.NoError(t, table.HandleReport(1950*ms, route, &packet.Report{Path: 1, Route: 1, Ranges: []packet.Range{{End: 1}}}))
	require.True(t, table.IsInterrupted(2500*ms))
	require.False(t, table.IsInterrupted(3*time.Second))
}
