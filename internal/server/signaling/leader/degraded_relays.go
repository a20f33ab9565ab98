package leader

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/galewright/galewright/internal/server/grayfailure"
	"github.com/galewright/galewright/internal/server/registry"
	"github.com/galewright/galewright/internal/wire"
)

// canaryCount direct calls of each shard keep their standby on a degraded relay. Their complaints end when it works again.
const canaryCount = 2

// handleComplaint counts a peer's report that the relay of pathID is lossy or slow.
func (s *session) handleComplaint(pathID uint32, now time.Time) {
	if pathID == 0 || now.Sub(s.placement.complainedAt) < grayfailure.Window {
		return
	}
	for id, key := range s.iterateRelayPaths {
		if id == pathID && !key.isRetired {
			s.placement.complainedAt = now
			s.shard.config.Relays.ReportComplaint(key.id)
		}
	}
}

// leaveDegradedRelays retires the paths on degraded relays, which the experts then replace as those of a draining one.
func (s *shard) leaveDegradedRelays(now time.Time) {
	var keys []relayKey
	for key := range maps.Keys(s.relayUsers) {
		if !key.isRetired && s.leader.relays.relays[key.id].isDegraded {
			keys = append(keys, key)
		}
	}
	slices.SortFunc(keys, func(a, b relayKey) int {
		return cmp.Or(cmp.Compare(a.id, b.id), cmp.Compare(a.incarnation, b.incarnation))
	})
	for _, key := range keys {
		keptCount := 0
		for _, user := range sortSessions(s.relayUsers[key]) {
			// A call is better off with its only standby, however bad, than in a long queue without one.
			isLastStandby := s.leader.hasAdmissionBacklog(now) && user.state.Grant.CountUsablePaths(wire.PathKind_RELAY) == 1
			if (keptCount < canaryCount || isLastStandby) && user.isCanary(now) {
				keptCount++
				continue
			}
			for pathID, pathKey := range user.iterateRelayPaths {
				if pathKey == key {
					user.proposeMaintenance(&registry.Command{RetirePath: pathID}, now)
				}
			}
		}
	}
}

// isCanary reports whether the session can test a relay without depending on it.
func (s *session) isCanary(now time.Time) bool {
	grant := s.state.Grant
	return grant.FindPath(wire.PathID(grant.ActivePath)).GetKind() == wire.PathKind_DIRECT && !s.isStalled(now)
}
