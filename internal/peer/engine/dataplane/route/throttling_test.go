package route

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/galewright/galewright/internal/peer/engine/bandwidth"
	"github.com/galewright/galewright/internal/peer/engine/dataplane/packet"
	"github.com/galewright/galewright/internal/peer/transport"
	"github.com/galewright/galewright/internal/platform/clock"
	"github.com/galewright/galewright/internal/wire"
)

const senderRoundTrip = 20 * time.Millisecond

// sender has one uplink. In each round trip, it sends payload on the best route and a probe on the others.
type sender struct {
	*Table
	t              *testing.T
	now            time.Duration
	remoteArrivals map[*Route]*Arrivals
}

func newSender(t *testing.T) *sender {
	config := Config{Resolve: func(Payload, wire.PathID, bool, time.Duration) {}}
	s := &sender{Table: NewTable(config), t: t, now: time.Second, remoteArrivals: map[*Route]*Arrivals{}}
	s.SetPaths([]*wire.Path{
		{Id: 1, Kind: wire.PathKind_RELAY, InUse: true, StartRate: 400_000},
		{Id: 2, Kind: wire.PathKind_RELAY, InUse: true, StartRate: 400_000},
	})
	s.openRoute(Key{Path: 1, Route: 1}, transport.UDP)
	return s
}

func (s *sender) openRoute(key Key, protocol transport.Protocol) {
	info := transport.Route{ID: key.Route, Uplink: "eth0", Protocol: protocol, RoundTrip: senderRoundTrip}
	s.AddRoute(s.now, key.Path, info)
}

// runUntilRequest returns the time until streams are requested, or clock.Never after duration.
// Of every ten packets of a UDP route, lostCount are lost.
func (s *sender) runUntilRequest(duration time.Duration, lostCount uint64) time.Duration {
	for startedAt := s.now; s.now < startedAt+duration; s.now += senderRoundTrip {
		if s.Rank(s.now); len(s.TakeStreamRequests()) > 0 {
			return s.now - startedAt
		}
		for _, route := range s.routes {
			header, payload := route.BuildHeader(s.now, packet.Probe), Payload{}
			if route == s.best {
				payload.Kind = packet.KindAudio
			}
			route.AddSentPacket(s.now, header.Mode, 300, payload)
			if route.IsStream() || header.Sequence*3%10 >= lostCount {
				s.deliverPacket(route, header)
			}
		}
	}
	return clock.Never
}

// deliverPacket applies the other peer's report of the packet with header.
func (s *sender) deliverPacket(route *Route, header packet.Header) {
	if s.remoteArrivals[route] == nil {
		remote := &Route{uplink: &uplink{}, isIdle: true, Estimator: bandwidth.NewEstimator(0, 0, 0)}
		report := packet.Report{Path: route.Key.Path, Route: header.Route}
		s.remoteArrivals[route] = &Arrivals{route: remote, report: report}
	}
	arrivals := s.remoteArrivals[route]
	arrivals.dueAt, arrivals.report.SentAt = clock.Never, s.now+senderRoundTrip/2
	arrivals.AddPacket(arrivals.report.SentAt, header, false)
	require.NoError(s.t, s.HandleReport(s.now+senderRoundTrip, route, &arrivals.report))
	s.HandlePacket(s.now+senderRoundTrip, route, packet.Header{}, 50)
}

func TestStreamsAreRequestedEarlyOnlyIfUDPIsFilteredFromTheStart(t *testing.T) {
	require.Equal(t, clock.Never, newSender(t).runUntilRequest(time.Minute, 0), "no loss")
	require.Equal(t, clock.Never, newSender(t).runUntilRequest(4*time.Second, 1), "10% loss")
	require.Less(t, newSender(t).runUntilRequest(time.Minute, 5), 2*time.Second, "policer")
	require.Less(t, newSender(t).runUntilRequest(time.Minute, 10), time.Second, "only STUN passes")
}

func TestFadeOrOutageOfAWorkingUplinkRequestsNoStreams(t *testing.T) {
	for lostCount, duration := range map[uint64]time.Duration{5: 4 * time.Second, 10: time.Minute} {
		s := newSender(t)
		s.runUntilRequest(10*time.Second, 0)
		require.Equal(t, clock.Never, s.runUntilRequest(duration, lostCount))
	}
}

func TestFirstRouteWithAnUnknownRoundTripRequestsNoStreams(t *testing.T) {
	s := newSender(t)
	s.RemoveRoute(Key{Path: 1, Route: 1})
	s.AddRoute(s.now, 1, transport.Route{ID: 2, Uplink: "eth0", Protocol: transport.UDP})
	require.Equal(t, clock.Never, s.runUntilRequest(4*time.Second, 10))
}

func TestTrialIsCancelledIfUDPRecoversBeforeAStreamAnswers(t *testing.T) {
	for lostCount, expected := range map[uint64]bool{0: false, 5: true} {
		s := newSender(t)
		s.runUntilRequest(time.Minute, 5)
		s.runUntilRequest(3*time.Second, lostCount)
		s.openRoute(Key{Path: 1, Route: 2}, transport.TCP)
		s.runUntilRequest(time.Second, lostCount)
		require.Equal(t, expected, s.GetBest().IsStream())
	}
}

func TestRequestForStreamsIsRepeatedForANewRelayPath(t *testing.T) {
	for _, lostCount := range []uint64{5, 10} {
		s := newSender(t)
		s.runUntilRequest(time.Minute, lostCount)
		require.Equal(t, clock.Never, s.runUntilRequest(time.Second, lostCount))
		s.openRoute(Key{Path: 2, Route: 1}, transport.UDP)
		require.Zero(t, s.runUntilRequest(time.Second, lostCount))
	}
}

func TestAnsweringStreamOutranksUDPRoutesThatHaveNeverAnswered(t *testing.T) {
	s, stream := newSender(t), Key{Path: 1, Route: 2}
	s.runUntilRequest(time.Minute, 10)
	s.openRoute(stream, transport.TCP)
	s.runUntilRequest(5*senderRoundTrip, 10)
	require.Equal(t, stream, s.GetBest().Key)
	s.openRoute(Key{Path: 1, Route: 3}, transport.UDP)
	s.Rank(s.now)
	require.Equal(t, stream, s.GetBest().Key)
}
