package route

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/galewright/galewright/internal/peer/engine/dataplane/packet"
	"github.com/galewright/galewright/internal/peer/transport"
	"github.com/galewright/galewright/internal/wire"
)

// A reset would resend the payload in flight into the queue that still holds it.
func TestProbeWithoutALostPredecessorEndsNoOutageOfAFadingLink(t *testing.T) {
	const ms = time.Millisecond
	for _, isFading := range []bool{false, true} {
		isResent := false
		table := NewTable(Config{Role: wire.Role_FIELD, Resolve: func(Payload, wire.PathID, bool, time.Duration) { isResent = true }})
		table.SetPaths([]*wire.Path{{Id: 1, InUse: true}})
		table.AddRoute(time.Second, 1, transport.Route{ID: 1, RoundTrip: 60 * ms})
		route := table.FindRoute(Key{Path: 1, Route: 1})
		route.heardAt, route.heldAt, route.uplink.hasFaded = time.Second, time.Second, isFading
		receiveProbe := func(now time.Duration, sequence uint64) {
			header := packet.Header{Mode: packet.Probe, Route: 1, Sequence: sequence}
			table.Rank(now)
			arrivals := table.GetArrivals(route, header)
			table.HandleSequence(now, arrivals, header)
			arrivals.AddPacket(now, header, false)
			table.HandlePacket(now, route, header, 50)
		}
		receiveProbe(time.Second, 0)
		route.AddSentPacket(time.Second, packet.ReportNow, 1000, Payload{Kind: packet.KindFragment})
		receiveProbe(2*time.Second, 1)
		require.Equal(t, !isFading, isResent)
	}
}
