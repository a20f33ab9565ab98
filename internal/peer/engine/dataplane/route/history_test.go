package route

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/galewright/galewright/internal/peer/engine/dataplane/packet"
	"github.com/galewright/galewright/internal/peer/transport"
	"github.com/galewright/galewright/internal/wire"
)

// The sender of a file measures a stall from the last arrival, so a held report must not delay its detection.
func TestDeliveryStatesHowLongItsReportWasHeld(t *testing.T) {
	const ms = time.Millisecond
	var holdTimes []time.Duration
	table := NewTable(Config{Resolve: func(_ Payload, _ wire.PathID, _ bool, holdTime time.Duration) {
		holdTimes = append(holdTimes, holdTime)
	}})
	table.SetPaths([]*wire.Path{{Id: 1}})
	table.AddRoute(time.Second, 1, transport.Route{ID: 1})
	route := table.FindRoute(Key{Path: 1, Route: 1})
	for range 4 {
		route.AddSentPacket(time.Second, packet.ReportLater, 1000, Payload{Kind: packet.KindSegment})
	}
	require.NoError(t, table.HandleReport(1200*ms, route, &packet.Report{
		Path: 1, Route: 1, SentAt: 5100 * ms, Ranges: []packet.Range{{End: 4}},
		Arrivals: []time.Duration{5000 * ms, packet.NoArrival, 5090 * ms},
	}))
	require.Equal(t, []time.Duration{100 * ms, 100 * ms, 10 * ms, 10 * ms}, holdTimes)
}
