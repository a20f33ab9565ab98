package leader

import (
	"maps"
	"slices"
	"time"

	"github.com/galewright/galewright/internal/server/registry"
	"github.com/galewright/galewright/internal/wire"
)

const (
	// relayPollInterval is the period at which the relays' states are compared with
	// the paths on them. It is below the relays' report interval.
	relayPollInterval = 100 * time.Millisecond
	// relayLossTimeout is the time from a relay's last report to the retirement of
	// its paths. A control connection that merely broke is back by then.
	relayLossTimeout = time.Second
	// relayOverdueTimeout replaces it for a relayed call all of whose relays are silent. Those are few, and their pictures have stopped.
	relayOverdueTimeout = 600 * time.Millisecond
	// lateRelayLossTimeout replaces it, for the calls that do not wait for a relay, for lateRelayMemory after a relay has returned
	// from such a silence. A saturated relay does so again and again, and retiring its paths would add to every load.
	lateRelayLossTimeout, lateRelayMemory = 10 * time.Second, 2 * time.Minute
	// relayIsolationTimeout is the time without a report from any relay after which
	// this node assumes that it is cut off itself. It expires before any relay's
	// relayLossTimeout does, and is twice the relays' report interval.
	relayIsolationTimeout = relayLossTimeout / 2
	// maxRelayPollGap is the most that one poll adds to a relay's reportAge. A node
	// that was paused or starved of CPU has not read the reports sent meanwhile.
	maxRelayPollGap = 2 * relayPollInterval
	// relayConnectTimeout is how long the other relays get to connect after the first
	// one has, when this node starts or was cut off. It covers their redial backoff.
	relayConnectTimeout = 5 * time.Second
)

// relayKey groups the paths on one run of a relay by whether they are retired.
type relayKey struct {
	id          string
	incarnation uint64
	isRetired   bool
}

// relayMonitor decides which relays' paths need a replacement.
type relayMonitor struct {
	polledAt time.Time
	relays   map[string]monitoredRelay
	// isolatedAt is the node's start, or the last poll that found no recent report.
	isolatedAt time.Time
	// acceptingSince holds the regions that have ample capacity.
	acceptingSince map[string]time.Time
	// spansRegions is true if the known relays are in several regions.
	spansRegions bool
}

type monitoredRelay struct {
	incarnation       uint64
	isDraining        bool
	isAlive           bool
	isDegraded        bool
	region            string
	acceptsRelocation bool
	// reportAge is the time for which this node has run since the relay's last report.
	reportAge time.Duration
	// lateAt is when this run of the relay last reported after a silence of relayLossTimeout.
	lateAt time.Time
}

func (m *relayMonitor) pollIfDue(relays Relays, now time.Time) bool {
	if now.Sub(m.polledAt) < relayPollInterval {
		return false
	}
	previous, elapsed := m.relays, min(now.Sub(m.polledAt), maxRelayPollGap)
	m.polledAt, m.relays = now, make(map[string]monitoredRelay, len(previous))
	isIsolated := true
	for _, status := range relays.ListRelays() {
		relay := monitoredRelay{
			incarnation:       status.Incarnation,
			isDraining:        status.Draining,
			isAlive:           status.Alive,
			isDegraded:        status.Degraded,
			region:            status.Region,
			acceptsRelocation: status.AcceptsRelocation,
			reportAge:         previous[status.RelayID].reportAge + elapsed,
		}
		if last := previous[status.RelayID]; last.incarnation == status.Incarnation {
			if relay.lateAt = last.lateAt; status.Alive && last.reportAge >= relayLossTimeout {
				relay.lateAt = now
			}
		}
		if status.Alive {
			relay.reportAge = min(relay.reportAge, status.ReportAge)
			isIsolated = isIsolated && status.ReportAge >= relayIsolationTimeout
		}
		m.relays[status.RelayID] = relay
	}
	m.updateRegions(now)
	if isIsolated {
		m.isolatedAt = now
	}
	return true
}

// isLost reports whether a relay has restarted, is draining or is dead. A node that
// hears from no relay is probably cut off itself, and declares none dead.
func (m *relayMonitor) isLost(key relayKey, now time.Time) bool {
	relay, isKnown := m.relays[key.id]
	if isKnown && relay.isAlive {
		return relay.isDraining || relay.incarnation != key.incarnation
	}
	return now.Sub(m.isolatedAt) >= relayConnectTimeout && (!isKnown || relay.reportAge >= relayLossTimeout)
}

// isOverdue reports whether a relay that is usually punctual has missed two reports, while another has not.
func (m *relayMonitor) isOverdue(key relayKey, now time.Time) bool {
	relay := m.relays[key.id]
	return now.Sub(m.isolatedAt) >= relayConnectTimeout && relay.reportAge >= relayOverdueTimeout && now.Sub(relay.lateAt) >= lateRelayMemory
}

// mayBeLate reports whether a silent relay will probably report again.
func (m *relayMonitor) mayBeLate(key relayKey, now time.Time) bool {
	relay := m.relays[key.id]
	return !relay.isAlive && relay.incarnation == key.incarnation && relay.reportAge < lateRelayLossTimeout &&
		now.Sub(relay.lateAt) < lateRelayMemory
}

// isOutdated reports whether the paths of key must be retired, or reinstated. Without reinstatement, one late
// report of a busy relay would cost an admission for each of its paths, and move their load to the other relays.
func (m *relayMonitor) isOutdated(key relayKey, now time.Time) bool {
	if key.isRetired {
		return m.relays[key.id].isAlive && !m.relays[key.id].isDegraded && !m.isLost(key, now) && !m.isOverdue(key, now)
	}
	return m.isLost(key, now)
}

// updateRetirements proposes a change to one path of each session that has an outdated one.
func (s *shard) updateRetirements(now time.Time) {
	s.relocatePaths(now)
	affected := map[string]*session{}
	for key, users := range s.relayUsers {
		if s.leader.relays.isOutdated(key, now) || !key.isRetired && s.leader.relays.isOverdue(key, now) {
			maps.Copy(affected, users)
		}
	}
	s.leaveDegradedRelays(now)
	for _, session := range sortSessions(affected) {
		if command := session.selectRetirementCommand(now); command != nil {
			session.proposeMaintenance(command, now)
		}
	}
}

// selectRetirementCommand returns the command that retires or reinstates the session's next outdated path, or nil.
func (s *session) selectRetirementCommand(now time.Time) *registry.Command {
	monitor := &s.shard.leader.relays
	for pathID, key := range s.iterateRelayPaths {
		switch {
		case !key.isRetired && s.hasOnlyOverdueRelays(now):
			return &registry.Command{RetirePath: pathID}
		case !monitor.isOutdated(key, now), key.isRetired && s.isRelocated(pathID):
		case monitor.mayBeLate(key, now) && !s.awaitsWorkingPath(now):
		case !key.isRetired:
			return &registry.Command{RetirePath: pathID}
		case !s.needsRecoveryPath(now):
			// In a stall, this would cancel the request for a replacement before the relay has shown that it works.
			return &registry.Command{ReinstatePath: pathID}
		}
	}
	return nil
}

// continueRetirement spares a session that has lost several relays one poll for each.
func (s *session) continueRetirement(now time.Time) *registry.Command {
	if !slices.ContainsFunc(s.relayKeys, func(key relayKey) bool { return key.isRetired }) {
		return nil
	}
	return s.selectRetirementCommand(now)
}

// hasOnlyOverdueRelays reports whether the call is relayed, and all of its several relays have fallen silent.
func (s *session) hasOnlyOverdueRelays(now time.Time) bool {
	return len(s.relayKeys) > 1 && s.isRelayed() &&
		!slices.ContainsFunc(s.relayKeys, func(key relayKey) bool { return !s.shard.leader.relays.isOverdue(key, now) })
}

// iterateRelayPaths yields the ID and the relay of each relay path.
func (s *session) iterateRelayPaths(yield func(uint32, relayKey) bool) {
	for _, path := range s.state.Grant.Paths {
		if path.Kind != wire.PathKind_RELAY {
			continue
		}
		placement := s.state.FindPlacement(path.Id)
		if !yield(path.Id, relayKey{placement.Config.RelayId, placement.RelayIncarnation, path.Retired}) {
			return
		}
	}
}

// indexRelays updates the session's entries in the shard's relayUsers.
func (s *session) indexRelays() {
	users := s.shard.relayUsers
	for _, key := range s.relayKeys {
		if delete(users[key], s.state.Id); len(users[key]) == 0 {
			delete(users, key)
		}
	}
	s.indexRelocation()
	s.relayKeys = s.relayKeys[:0]
	for _, key := range s.iterateRelayPaths {
		if users[key] == nil {
			users[key] = map[string]*session{}
		}
		users[key][s.state.Id] = s
		s.relayKeys = append(s.relayKeys, key)
	}
}
