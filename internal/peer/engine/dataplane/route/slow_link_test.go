package route

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/galewright/galewright/internal/peer/engine/dataplane/packet"
	"github.com/galewright/galewright/internal/peer/transport"
	"github.com/galewright/galewright/internal/wire"
)

func TestLowRateStartsAStreamTrialOnlyForVideoOrFiles(t *testing.T) {
	for kind, expected := range map[packet.Kind]bool{packet.KindSpeech: false, packet.KindFragment: true, packet.KindSegment: true} {
		s, isRequested := newSender(t), false
		s.SetPaths([]*wire.Path{{Id: 2, Kind: wire.PathKind_RELAY, InUse: true, StartRate: 24_000}})
		s.openRoute(Key{Path: 2, Route: 1}, transport.UDP)
		for ; s.now < 20*time.Second; s.now += senderRoundTrip {
			s.Rank(s.now)
			isRequested = isRequested || len(s.TakeStreamRequests()) > 0
			header := s.best.BuildHeader(s.now, packet.ReportNow)
			s.best.AddSentPacket(s.now, header.Mode, 20, Payload{Kind: kind})
			s.deliverPacket(s.best, header)
		}
		require.Equal(t, expected, isRequested, "payload of kind %d at %.0f bit/s", kind, s.best.Estimator.GetRate())
	}
}

func TestOverflowOfASlowLinkCausesNoChangeOfRouteAndNoCheck(t *testing.T) {
	const roundTrip = 620 * time.Millisecond
	s := newSender(t)
	s.SetPaths([]*wire.Path{{Id: 2, Kind: wire.PathKind_RELAY, InUse: true, StartRate: 128_000}})
	for id := range transport.RouteID(2) {
		s.AddRoute(s.now, 2, transport.Route{ID: id, Uplink: "eth0", Protocol: transport.UDP, RoundTrip: roundTrip})
	}
	s.Rank(s.now)
	used, spare := s.routes[0], s.routes[1]
	sendPacket := func(route *Route, payload Payload) packet.Header {
		header := route.BuildHeader(s.now, packet.ReportNow)
		route.AddSentPacket(s.now, header.Mode, 300, payload)
		return header
	}
	header := sendPacket(used, Payload{Kind: packet.KindFragment})
	// The queue drops the next packet, and has room again for a later probe of the spare route.
	sendPacket(used, Payload{Kind: packet.KindFragment})
	s.now += 300 * time.Millisecond
	probe := sendPacket(spare, Payload{})
	s.now += 300 * time.Millisecond
	s.deliverPacket(used, header)
	s.now += 300 * time.Millisecond
	s.deliverPacket(spare, probe)

	s.now += 150 * time.Millisecond
	s.Rank(s.now)
	require.Equal(t, used.Key, s.best.Key)
	isDue, needsCheck := s.TakeProbe(s.now, used)
	require.True(t, isDue)
	require.False(t, needsCheck)
}
