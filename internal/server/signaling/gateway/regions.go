package gateway

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/galewright/galewright/internal/server/mesh"
	"github.com/galewright/galewright/internal/server/signaling/nodewire"
	"github.com/galewright/galewright/internal/wire"
)

const (
	// isolationTimeout is how long most shards must lack a leader before peers are sent to another
	// region. The elections after the loss of a region end sooner.
	isolationTimeout = time.Second
	// maxProbeCount limits the pings of a socket without a hello, and maxProbeSize the size of each.
	maxProbeCount, maxProbeSize = 8, 16
	// shortcutLifetime covers the first descriptions of a path on a satellite link. It is short
	// because only the leader knows whether an instance is still current.
	shortcutLifetime = 4 * time.Second
)

// Regions describes a cluster in several regions. It is the zero value for any other.
type Regions struct {
	// Local is this node's region.
	Local string
	// OfNodes is [wire.Welcome.NodeRegions].
	OfNodes []string
	// RoundTrips has this node's round trip to each other region.
	RoundTrips map[string]time.Duration
}

type regionState struct {
	local string
	// neighbors has the keys of roundTrips, nearest first.
	neighbors  []string
	roundTrips map[string]time.Duration
	// connectedAt is when most shards last had a leader.
	connectedAt time.Time
}

// socketLocation is the part of a socket that concerns regions.
type socketLocation struct {
	measured    *wire.Location
	isMeasuring bool
	probeCount  uint8
	// shortcut is nil unless the leader has named the other peer's socket.
	shortcut *shortcut
}

type shortcut struct {
	otherSocket *nodewire.SocketAddress
	expiresAt   time.Time
}

// SetRegions must follow each [Gateway.SetNodeURLs].
func (g *Gateway) SetRegions(regions Regions) {
	g.regions.local, g.overload.spansRegions = regions.Local, regions.Local != ""
	g.regions.roundTrips = regions.RoundTrips
	g.regions.neighbors = slices.SortedFunc(maps.Keys(regions.RoundTrips), func(a, b string) int {
		return cmp.Or(cmp.Compare(regions.RoundTrips[a], regions.RoundTrips[b]), cmp.Compare(a, b))
	})
	now, leaderlessCount := g.config.Clock.Now(), 0
	for index := range g.routes {
		if g.routes[index].leader == 0 {
			leaderlessCount++
		}
	}
	if 2*leaderlessCount <= len(g.routes) {
		g.regions.connectedAt = now
	}
	isIsolated := regions.OfNodes != nil && now.Sub(g.regions.connectedAt) >= isolationTimeout
	if !slices.Equal(regions.OfNodes, g.welcome.NodeRegions) || isIsolated != g.welcome.IsIsolated {
		g.welcome = &wire.Welcome{NodeUrls: g.welcome.NodeUrls, NodeRegions: regions.OfNodes, IsIsolated: isIsolated}
	}
}

// resetLatencyBaselines follows a leader change. After the loss of a region, commits need a more
// distant majority, which must not be taken for overload.
func (g *Gateway) resetLatencyBaselines() {
	if g.regions.local != "" {
		clear(g.overload.leaders)
	}
}

// getRegionTolerance returns what a leader's latency may exceed its baseline by in addition. Between regions,
// a burst beyond TCP's congestion window or one retransmission costs a whole round trip, without any overload.
func (d *overloadDetector) getRegionTolerance(baseline time.Duration) time.Duration {
	if d.spansRegions {
		return baseline
	}
	return 0
}

// answerProbe returns false unless payload is a ping by which a peer measures its round trip before any hello.
func (s *Socket) answerProbe(payload []byte) bool {
	if s.identity != nil || s.gateway.regions.local == "" || len(payload) > maxProbeSize {
		return false
	}
	var message wire.ClientMessage
	if message.UnmarshalVT(payload) != nil || message.Ping == 0 {
		return false
	}
	if s.location.probeCount++; s.location.probeCount > maxProbeCount || s.gateway.welcome.IsIsolated {
		s.Close()
	} else {
		s.sendMessage(&wire.ServerMessage{Pong: message.Ping})
	}
	return true
}

// recordLocation passes a new location to the leader, and repeats it until that has acknowledged it.
func (s *Socket) recordLocation(message *wire.ClientMessage, now time.Time) {
	if message.Hello != nil {
		s.location.isMeasuring = message.Hello.MeasuresRegions
	}
	if message.Location == nil || s.gateway.regions.local == "" {
		return
	}
	s.location.measured = s.gateway.regions.completeLocation(sanitizeLocation(message.Location))
	s.beginAttachment(now)
	s.knownVersion = max(s.knownVersion, message.KnownVersion)
	if len(message.Requests) == 0 || message.Hello == nil {
		s.gateway.enqueueForward(s.route.leader, s.buildForward(now, nil))
		s.flushForwards()
	}
}

// sanitizeLocation bounds what the gateway and the leader keep for a peer.
func sanitizeLocation(location *wire.Location) *wire.Location {
	sanitized := new(wire.Location)
	for _, entry := range location.RoundTrips {
		region, err := wire.ParseRegion(entry.Region)
		if err == nil && len(sanitized.RoundTrips) < wire.MaxRegionCount {
			sanitized.RoundTrips = append(
				sanitized.RoundTrips, &wire.RegionRoundTrip{Region: region, RoundTripMs: entry.RoundTripMs},
			)
		}
	}
	return sanitized
}

// completeLocation adds the way through this node to each region that the peer has not measured. At
// its join a peer knows only the nearest region, and a full one must spill into the next nearest.
func (r *regionState) completeLocation(location *wire.Location) *wire.Location {
	findRegion := func(region string) int {
		return slices.IndexFunc(location.RoundTrips, func(entry *wire.RegionRoundTrip) bool { return entry.Region == region })
	}
	localIndex := findRegion(r.local)
	for _, region := range r.neighbors {
		if localIndex >= 0 && findRegion(region) < 0 {
			roundTripMs := location.RoundTrips[localIndex].RoundTripMs + nodewire.ToMilliseconds(r.roundTrips[region])
			location.RoundTrips = append(location.RoundTrips, &wire.RegionRoundTrip{Region: region, RoundTripMs: roundTripMs})
		}
	}
	slices.SortStableFunc(location.RoundTrips, func(a, b *wire.RegionRoundTrip) int {
		return cmp.Compare(a.RoundTripMs, b.RoundTripMs)
	})
	return location
}

// describeLocation returns nil in a cluster without several regions.
func (s *Socket) describeLocation() *nodewire.PeerLocation {
	g := s.gateway
	if g.regions.local == "" {
		return nil
	}
	return &nodewire.PeerLocation{
		Measured: s.location.measured, GatewayRegion: g.regions.local, GatewayNeighbors: g.regions.neighbors,
		IsMeasuring: s.location.isMeasuring && g.welcome.NodeRegions != nil,
	}
}

func (s *Socket) recordShortcut(delivery *nodewire.Delivery) {
	if delivery.OtherSocket != nil {
		s.location.shortcut = &shortcut{delivery.OtherSocket, s.gateway.config.Clock.Now().Add(shortcutLifetime)}
	}
}

// copyDescriptions sends the descriptions of new paths straight to the other peer's gateway, which saves
// a join two round trips to a distant leader. The leader still forwards them, and peers ignore the later copy.
func (s *Socket) copyDescriptions(signal *wire.Signal, now time.Time) {
	known := s.location.shortcut
	if known == nil || len(signal.GetDescriptions()) == 0 {
		return
	}
	if now.After(known.expiresAt) {
		s.location.shortcut = nil
	} else {
		delivery := &nodewire.Delivery{SocketId: known.otherSocket.Id, Message: &wire.ServerMessage{Signal: signal}}
		(&nodewire.GatewayMessage{Delivery: delivery}).Send(s.gateway.config.Network, mesh.NodeID(known.otherSocket.Gateway))
	}
}
