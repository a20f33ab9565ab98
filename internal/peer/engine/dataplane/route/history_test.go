package route

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/galewright/galewright/internal/peer/engine/bandwidth"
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

// The loss of a probe is no outcome. If its arrival were one, random loss would seem to spare small packets, as an overflow does.
func TestOutcomesOmitPacketsWithoutPayload(t *testing.T) {
	history := sendHistory{resolve: func(Payload, wire.PathID, bool, time.Duration) {}}
	for _, kind := range []packet.Kind{0, 0, packet.KindFragment, packet.KindPadding, packet.KindFragment} {
		history.addPacket(time.Second, 500, Payload{Kind: kind})
	}
	summary := history.applyReport(&packet.Report{Ranges: []packet.Range{{End: 1}, {Start: 3, End: 5}}}, &mtuSearch{size: 1200}, false)
	expected := []bandwidth.Outcome{{SentAt: time.Second, Size: 500, IsLost: true}, {SentAt: time.Second, Size: 500}}
	require.Equal(t, expected, summary.Outcomes)
}
