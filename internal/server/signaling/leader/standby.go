package leader

import (
	"slices"
	"time"

	"github.com/galewright/galewright/internal/server/registry"
	"github.com/galewright/galewright/internal/server/relay/pool"
	"github.com/galewright/galewright/internal/wire"
)

// A region's links and servers can fail together, so a call keeps a relay path outside the region of its field peer.
// It keeps a near one too, since a flap heals sooner through that. See journal/remote-standby.md.

const (
	// remoteStandbyFormat is the first registry format that records a detour, and that a session keeps two relay paths.
	remoteStandbyFormat = 5
	// From minThirdRelayFleetSize relays without regions, a relayed call keeps a third path. See journal/third-relay-path.md.
	minThirdRelayFleetSize = 6
	// maxJoinWait is the longest expected wait of a join with which a call still spends two admissions to start near.
	maxJoinWait = time.Second
	// detourMoveTimeout is how long the peers get to leave a detour by themselves. Those of earlier releases never do.
	detourMoveTimeout = 15 * time.Second
)

// findFieldRegion returns the region nearest to the field peer. Until that has measured any, it is the session's best.
func (l *sessionLocation) findFieldRegion() string {
	if l == nil || len(l.regions) == 0 {
		return ""
	}
	nearest, field := l.regions[0], l.peers[0].GetMeasured()
	for _, region := range l.regions {
		if getRoundTrip(field, region) < getRoundTrip(field, nearest) {
			nearest = region
		}
	}
	return nearest
}

// keepsThirdRelay reports whether many relays can fail together without the placement knowing which.
func (l *Leader) keepsThirdRelay() bool {
	return l.formatVersion >= remoteStandbyFormat && !l.relays.spansRegions && len(l.relays.relays) >= minThirdRelayFleetSize
}

// spreadOverRegions adjusts the placement of the relay path of command, so that the session gets two in two regions.
// The first is near, unless joins wait for admission: a remote first path protects a direct call with one admission.
func (s *session) spreadOverRegions(command *registry.PeerRequest, request *pool.Request) {
	leader, l := s.shard.leader, s.placement.location
	if command.KeepsTwoRelays = leader.relays.spansRegions && leader.formatVersion >= remoteStandbyFormat; !command.KeepsTwoRelays {
		return
	}
	isFirst := command.Request.GetBeginAttempt().GetStep() == wire.Step_REJOIN
	if request.Standby {
		isFirst = len(request.Avoid) == 0 && !request.IsUrgent
	}
	fieldRegion := l.findFieldRegion()
	isUsableDetour := func(region string) bool {
		return region != fieldRegion && l.getRouteRoundTrip(region) <= maxSpillRoundTrip
	}
	if isFirst && fieldRegion != "" && leader.joinsDrainAt.Sub(s.shard.config.Clock.Now()) > maxJoinWait &&
		slices.ContainsFunc(l.regions, isUsableDetour) {
		request.AvoidRegion, command.IsDetour = fieldRegion, fieldRegion == l.regions[0]
	}
}

// isProtected reports whether the session would have a working path after the loss of any one region.
func (s *session) isProtected() bool {
	grant, fieldRegion := s.state.Grant, s.placement.location.findFieldRegion()
	return grant.FindPath(wire.PathID(grant.ActivePath)).GetKind() == wire.PathKind_DIRECT &&
		slices.ContainsFunc(s.listUsableRelayPaths(), func(path *wire.Path) bool {
			relay := s.getRelay(path)
			return relay.region != fieldRegion && !relay.isDegraded
		})
}

// leavesDetourItself reports whether the field peer ranks a detour as a spare path. The release that does also has tickets.
func (s *session) leavesDetourItself() bool {
	return len(s.state.GetPeer(wire.Role_FIELD).GetInstance().GetRendezvousSecret()) > 0
}

func (s *session) isRelayed() bool {
	return s.state.Grant.FindPath(wire.PathID(s.state.Grant.ActivePath)).GetKind() == wire.PathKind_RELAY
}

// awaitsFirstProtection reports whether the session has only the attempt and the paths of its join, and the loss of one relay or region could strand it.
func (s *session) awaitsFirstProtection() bool {
	const joinPathCount = 2
	return (s.state.Grant.LacksSecondRelay() || s.isRelayed()) && s.state.LastPathId == joinPathCount &&
		s.state.Grant.Epoch == 1 && !s.isProtected()
}

// findRedundantPath returns the newer spare one of two relay paths that share a region although regions has another, or nil.
func (s *session) findRedundantPath(regions []string) *wire.Path {
	usable := s.listUsableRelayPaths()
	if !s.state.Grant.KeepsTwoRelays || len(usable) != 2 {
		return nil
	}
	shared := s.getRelay(usable[0]).region
	if s.getRelay(usable[1]).region != shared || !slices.ContainsFunc(regions, func(region string) bool { return region != shared }) {
		return nil
	}
	for _, path := range slices.Backward(usable) {
		if !path.InUse {
			return path
		}
	}
	return nil
}

func (s *session) listUsableRelayPaths() (usable []*wire.Path) {
	for _, path := range s.state.Grant.Paths {
		if path.Kind == wire.PathKind_RELAY && !path.Retired {
			usable = append(usable, path)
		}
	}
	return usable
}

func (s *session) getRelay(path *wire.Path) monitoredRelay {
	return s.shard.leader.relays.relays[s.state.FindPlacement(path.Id).Config.RelayId]
}
