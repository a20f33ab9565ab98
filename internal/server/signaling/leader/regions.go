package leader

import (
	"cmp"
	"slices"
	"time"

	"github.com/galewright/galewright/internal/server/admission"
	"github.com/galewright/galewright/internal/server/registry"
	"github.com/galewright/galewright/internal/server/relay/pool"
	"github.com/galewright/galewright/internal/server/signaling/nodewire"
	"github.com/galewright/galewright/internal/wire"
)

const (
	// locationTimeout is how long an admitted request waits for the first measurement of its peers. That
	// needs one round trip to the gateway and three to the nearest region, most of which pass before the admission.
	locationTimeout = 600 * time.Millisecond
	// unmeasuredPenalty is added to a peer's longest round trip for a region that has not answered it.
	unmeasuredPenalty = 500 * time.Millisecond
	// routeTolerance covers the error of two measurements. Routes that differ by less are equally short.
	routeTolerance = 40 * time.Millisecond
	// minRelocationGain is the least saving in round trip for which a working path is replaced.
	minRelocationGain = 70 * time.Millisecond
	// maxSpillRoundTrip is the longest route that a call takes to avoid a congested relay. On a longer one,
	// a single retransmission would make a frame late.
	maxSpillRoundTrip = 500 * time.Millisecond
	// relocationDelay is how long the locations, and the capacity of the destination, must have been stable.
	relocationDelay = 3 * time.Second
	// relocationBudgetShare of the admission budget may go to relocations.
	relocationBudgetShare = 0.25
	// maxRelocationScanCount bounds the work of one poll.
	maxRelocationScanCount = 256
)

// sessionLocation is where a session's peers are. It is nil in a cluster without several regions.
type sessionLocation struct {
	peers [len(roles)]*nodewire.PeerLocation
	// regions is in order of preference, and empty until a peer has measured any. It changed last at changedAt.
	regions   []string
	changedAt time.Time
	// deferred is an admitted request that waits for a location until deferredUntil, or nil.
	deferred      *request
	deferredUntil time.Time
	// relocatedPathID is the newest path that was retired for its distance, and so must not be reinstated.
	relocatedPathID uint32
	// misplacedSince is when the session last became a candidate for relocation.
	misplacedSince time.Time
}

// relocationState moves a shard's paths back to near relays, as after the return of a region.
type relocationState struct {
	// candidates holds the sessions that would gain if their best region had capacity.
	candidates map[*session]struct{}
	budget     budget
}

// recordLocation ignores a forward without a location, or from a socket that has been replaced.
func (s *session) recordLocation(socket socketAddress, forward *nodewire.Forward) {
	role, received := forward.Socket.Role, forward.Location
	if received == nil || s.getPeer(role).socket != socket {
		return
	}
	if s.placement.location == nil {
		s.placement.location = new(sessionLocation)
	}
	l := s.placement.location
	if l.peers[role-wire.Role_FIELD] = received; !slices.Equal(l.regions, l.rankRegions()) {
		l.regions, l.changedAt = l.rankRegions(), s.shard.config.Clock.Now()
	}
	s.indexRelocation()
}

// getLocation returns nil unless the peer of role has measured its regions.
func (s *session) getLocation(role wire.Role) *wire.Location {
	if l := s.placement.location; l != nil {
		return l.peers[role-wire.Role_FIELD].GetMeasured()
	}
	return nil
}

func getRoundTrip(location *wire.Location, region string) time.Duration {
	var longest time.Duration
	for _, entry := range location.GetRoundTrips() {
		if entry.Region == region {
			return nodewire.ToDuration(entry.RoundTripMs)
		}
		longest = max(longest, nodewire.ToDuration(entry.RoundTripMs))
	}
	return longest + unmeasuredPenalty
}

// getRouteRoundTrip returns the round trip between the peers through a relay in region.
func (l *sessionLocation) getRouteRoundTrip(region string) time.Duration {
	return getRoundTrip(l.peers[0].GetMeasured(), region) + getRoundTrip(l.peers[1].GetMeasured(), region)
}

func (l *sessionLocation) getExpert() *nodewire.PeerLocation {
	return l.peers[wire.Role_EXPERT-wire.Role_FIELD]
}

// rankRegions puts the shortest route first. Among equal ones, that is the region nearest to the expert, who
// holds the allocation and stays in place: the relay remains on the shortest route wherever the field peer moves.
func (l *sessionLocation) rankRegions() (ranked []string) {
	var remaining []string
	for _, peer := range l.peers {
		for _, entry := range peer.GetMeasured().GetRoundTrips() {
			if !slices.Contains(remaining, entry.Region) {
				remaining = append(remaining, entry.Region)
			}
		}
	}
	slices.SortStableFunc(remaining, func(a, b string) int {
		return cmp.Compare(l.getRouteRoundTrip(a), l.getRouteRoundTrip(b))
	})
	for expert := l.getExpert().GetMeasured(); len(remaining) > 0; {
		best, limit := 0, l.getRouteRoundTrip(remaining[0])+routeTolerance
		for index, region := range remaining {
			if l.getRouteRoundTrip(region) <= limit && getRoundTrip(expert, region) < getRoundTrip(expert, remaining[best]) {
				best = index
			}
		}
		ranked = append(ranked, remaining[best])
		remaining = slices.Delete(remaining, best, best+1)
	}
	return ranked
}

// listRegions returns the regions for the session's relays, in order of preference. Peers of
// earlier releases measure nothing, and the expert is then assumed to be near its gateway.
func (s *session) listRegions() []string {
	switch l := s.placement.location; {
	case l == nil:
		return nil
	case len(l.regions) == 0:
		return append([]string{l.getExpert().GetGatewayRegion()}, l.getExpert().GetGatewayNeighbors()...)
	default:
		return l.regions
	}
}

// addRegions completes request with the session's preferences.
func (s *session) addRegions(request pool.Request) pool.Request {
	request.Regions = s.listRegions()
	if l := s.placement.location; l != nil {
		for _, region := range l.regions {
			if l.getRouteRoundTrip(region) > maxSpillRoundTrip {
				break
			}
			request.NearRegionCount++
		}
	}
	return request
}

func (l *sessionLocation) awaitsMeasurement() bool {
	return l != nil && len(l.regions) == 0 && (l.peers[0].GetIsMeasuring() || l.peers[1].GetIsMeasuring())
}

// proposeAdmittedRequest defers r while it is unknown where its relay should be.
func (s *session) proposeAdmittedRequest(r *request) {
	if l := s.placement.location; l.awaitsMeasurement() {
		r.isProposed = true
		l.deferred, l.deferredUntil = r, s.shard.config.Clock.Now().Add(locationTimeout)
	} else {
		s.proposeRequest(r)
	}
}

func (s *session) proposeDeferredRequest(now time.Time) {
	l := s.placement.location
	if l != nil && l.deferred != nil && (!l.awaitsMeasurement() || s.hasPassed(l.deferredUntil, now)) {
		r := l.deferred
		l.deferred = nil
		s.proposeRequest(r)
	}
}

// findOtherSocket returns the socket to which the recipient's gateway may copy the descriptions of
// the paths in message, or nil.
func (s *session) findOtherSocket(recipient socketAddress, message *wire.ServerMessage) *nodewire.SocketAddress {
	if s.placement.location == nil || len(message.Update.GetPathConfigs()) == 0 {
		return nil
	}
	for _, role := range roles {
		if other := s.getPeer(role.Other()).socket; s.getPeer(role).socket == recipient && other.isOpen() {
			return &nodewire.SocketAddress{Gateway: uint64(other.gateway), Id: other.id}
		}
	}
	return nil
}

// findDistantPath returns the next path to replace so that the session's best relay is in region, or nil. The
// standby of a session that has a near relay is distant on purpose. Of two distant paths the standby goes first,
// so that the media moves only once.
func (s *session) findDistantPath(region string) (distant *wire.Path) {
	l, hasNearPath := s.placement.location, false
	for _, path := range s.state.Grant.Paths {
		if path.Kind != wire.PathKind_RELAY {
			continue
		}
		switch {
		case path.Retired:
			return nil
		case l.getRouteRoundTrip(s.getRelay(path).region) < l.getRouteRoundTrip(region)+minRelocationGain:
			hasNearPath = true
		case distant == nil || !path.InUse:
			distant = path
		}
	}
	if hasNearPath && (!distant.GetInUse() || distant.IsDetour && s.leavesDetourItself()) {
		return nil
	}
	return distant
}

// findMisplacedPath returns the next path to replace so that the session has one in the first of regions and one in
// another, or nil. A session that lacks its second path gets that first.
func (s *session) findMisplacedPath(regions []string) *wire.Path {
	if len(regions) == 0 || s.state.Grant.LacksSecondRelay() {
		return nil
	}
	return cmp.Or(s.findDistantPath(regions[0]), s.findRedundantPath(regions))
}

// indexRelocation follows each change of the session's paths or location.
func (s *session) indexRelocation() {
	l, state := s.placement.location, &s.shard.relocation
	if l == nil || s.findMisplacedPath(l.regions) == nil {
		delete(state.candidates, s)
		return
	}
	if state.candidates == nil {
		state.candidates = map[*session]struct{}{}
	}
	if _, isCandidate := state.candidates[s]; !isCandidate {
		state.candidates[s], l.misplacedSince = struct{}{}, s.shard.config.Clock.Now()
	}
}

func (s *session) isRelocated(pathID uint32) bool {
	return s.placement.location != nil && s.placement.location.relocatedPathID == pathID
}

// planRelocation returns the path that the session should give up now, or nil.
func (s *session) planRelocation(now time.Time) *wire.Path {
	l, monitor := s.placement.location, &s.shard.leader.relays
	if now.Sub(l.changedAt) < relocationDelay || s.isMaintaining || len(s.requests) > 0 ||
		!s.isReachable(wire.Role_EXPERT, now) || !s.isReachable(wire.Role_FIELD, now) {
		return nil
	}
	misplaced := s.findMisplacedPath(slices.DeleteFunc(slices.Clone(l.regions), func(region string) bool {
		return !monitor.acceptsRelocation(region, now)
	}))
	if misplaced.GetIsDetour() && misplaced.InUse && now.Sub(l.misplacedSince) < detourMoveTimeout {
		return nil
	}
	return misplaced
}

// relocatePaths retires distant paths, which the expert then replaces as it does those of a draining relay.
// Sessions whose media uses a relay go first.
func (s *shard) relocatePaths(now time.Time) {
	state := &s.relocation
	if len(state.candidates) == 0 || state.budget.getDelay(now, relayPollInterval) > 0 || s.leader.hasAdmissionBacklog(now) {
		return
	}
	var relayed, direct []*session
	scanCount := 0
	for candidate := range state.candidates {
		switch grant := candidate.state.Grant; {
		case candidate.planRelocation(now) == nil:
		case grant.FindPath(wire.PathID(grant.ActivePath)).GetKind() == wire.PathKind_RELAY:
			relayed = append(relayed, candidate)
		default:
			direct = append(direct, candidate)
		}
		if scanCount++; scanCount == maxRelocationScanCount {
			break
		}
	}
	rate := relocationBudgetShare * cmp.Or(s.config.Admission.RatePerSecond, admission.DefaultRatePerSecond)
	for _, candidate := range append(relayed, direct...) {
		if state.budget.getDelay(now, relayPollInterval) > 0 {
			return
		}
		state.budget.chargeTime(now, time.Duration(float64(s.config.ShardCount)/rate*float64(time.Second)))
		pathID := candidate.planRelocation(now).Id
		candidate.placement.location.relocatedPathID = pathID
		candidate.proposeMaintenance(&registry.Command{RetirePath: pathID}, now)
	}
}

// updateRegions follows each poll of the relays.
func (m *relayMonitor) updateRegions(now time.Time) {
	previous := m.acceptingSince
	m.acceptingSince, m.spansRegions = nil, false
	firstRegion := ""
	for _, relay := range m.relays {
		firstRegion = cmp.Or(firstRegion, relay.region)
		m.spansRegions = m.spansRegions || relay.region != "" && relay.region != firstRegion
		if relay.region == "" || !relay.acceptsRelocation {
			continue
		}
		if m.acceptingSince == nil {
			m.acceptingSince = map[string]time.Time{}
		}
		m.acceptingSince[relay.region] = cmp.Or(previous[relay.region], now)
	}
}

func (m *relayMonitor) acceptsRelocation(region string, now time.Time) bool {
	since, isAccepting := m.acceptingSince[region]
	return isAccepting && now.Sub(since) >= relocationDelay
}
