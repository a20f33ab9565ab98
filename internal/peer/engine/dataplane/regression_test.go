package dataplane_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/galewright/galewright/internal/peer/engine/dataplane/packet"
	"github.com/galewright/galewright/internal/peer/engine/dataplane/route"
	"github.com/galewright/galewright/internal/peer/transport"
	"github.com/galewright/galewright/internal/wire"
)

func TestPieceInsideAJoinedRecordIsMalformed(t *testing.T) {
	plane := newActivePlane(wire.Role_FIELD, buildFileInfo(1), buildFileInfo(1))
	header := packet.Header{Mode: packet.ReportLater, Route: 1}.AppendTo(nil)
	body := append(packet.StartPiece(packet.StartPiece(header, 0, 1), 0, 15), "retained"...)
	require.ErrorIs(t, plane.HandlePacket(0, onlyRoute, wire.Datagram{Bytes: body}, true), wire.ErrMalformed)
}

func TestProbesQueuedBeforeTheFirstPayloadDoNotLowerTheRate(t *testing.T) {
	table := route.NewTable(route.Config{Resolve: func(route.Payload, wire.PathID, bool, time.Duration) {}})
	table.SetPaths([]*wire.Path{{Id: 1}})
	table.AddRoute(time.Second, 1, transport.Route{ID: 1, Overhead: headerSize, RoundTrip: 600 * ms})
	standby := table.FindRoute(onlyRoute)
	reportProbe := func(number uint64, arrivedAt time.Duration) {
		require.NoError(t, table.HandleReport(arrivedAt+300*ms, standby, &packet.Report{
			Path: 1, Route: 1, SentAt: arrivedAt, Ranges: []packet.Range{{End: number + 1}},
			Arrivals: []time.Duration{arrivedAt},
		}))
	}
	standby.AddSentPacket(time.Second, packet.Probe, 60, route.Payload{})
	standby.AddSentPacket(1070*ms, packet.Probe, 60, route.Payload{})
	reportProbe(0, 1300*ms)
	expectedRate := standby.Estimator.GetRate()
	for range 20 {
		standby.AddSentPacket(1600*ms, packet.ReportLater, 1100, route.Payload{Kind: packet.KindFragment})
	}
	reportProbe(1, 1430*ms)
	require.Equal(t, expectedRate, standby.Estimator.GetRate())
}
