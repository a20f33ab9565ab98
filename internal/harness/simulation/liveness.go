package simulation

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/galewright/galewright/internal/harness/loadtest/analysis"
	"github.com/galewright/galewright/internal/peer/engine/health"
	"github.com/galewright/galewright/internal/server/registry"
	"github.com/galewright/galewright/internal/server/replication/core"
	"github.com/galewright/galewright/internal/server/signaling/nodewire"
	"github.com/galewright/galewright/internal/wire"
)

const (
	// convergenceTimeout is the time after the last fault by which the system must be
	// stable: the ladder's longest backoff, a rejoin and the remaining transfers.
	convergenceTimeout = 90 * time.Second
	// stablePeriod is how long it must stay so. It exceeds every stall timeout and request retry interval.
	stablePeriod = 3 * time.Second
	// maxSteadyPathCount is that of a relayed session: a direct path and two relay paths.
	maxSteadyPathCount = 3
	pollInterval       = 500 * time.Millisecond
)

// checkLiveness runs without faults until the system has converged for stablePeriod.
func (sim *simulator) checkLiveness() {
	sim.faults.endAt = sim.Now()
	for stableSince := sim.Now(); sim.Now()-stableSince < stablePeriod; {
		sim.RunFor(pollInterval - inspectTimeout)
		sim.cluster.inspectSessions()
		err := sim.checkConvergence()
		if err == nil {
			continue
		}
		if stableSince = sim.Now(); sim.Now()-sim.faults.endAt >= convergenceTimeout {
			sim.reportf("liveness: %v after the last fault, %v", convergenceTimeout, err)
			return
		}
	}
}

func (sim *simulator) checkConvergence() error {
	if !sim.cluster.IsReady() {
		return errors.New("a node is not ready")
	}
	for _, s := range sim.sessions {
		if err := s.checkConvergence(); err != nil {
			return fmt.Errorf("session %s: %w", s.id, err)
		}
	}
	return cmp.Or(sim.checkReservations(), sim.cluster.checkReplicas())
}

// checkReservations requires the relays to hold exactly the paths of the registry.
func (sim *simulator) checkReservations() error {
	for _, r := range sim.relays {
		var expected []string
		for _, s := range sim.sessions {
			// An inspection omits the credentials.
			for _, placement := range sim.cluster.readSession(s.id).GetPlacements() {
				if placement.Config.RelayId == r.id {
					expected = append(expected, placement.Config.Username)
				}
			}
		}
		slices.Sort(expected)
		if reserved := slices.Sorted(maps.Keys(r.paths)); !slices.Equal(reserved, expected) {
			return fmt.Errorf("%s has the reservations %v, expected %v", r.id, reserved, expected)
		}
	}
	return nil
}

// readSession returns a session from the replica of its shard's leader, or nil.
func (c *cluster) readSession(id string) *registry.Session {
	shard := nodewire.GetShard(id, shardCount)
	if node := c.FindLeader(shard); node != nil {
		return c.servers[node.ID-1].process.replicas[shard].(*registry.Registry).GetSession(id)
	}
	return nil
}

// checkReplicas requires equal replicas of each shard and an empty admission queue.
func (c *cluster) checkReplicas() error {
	var expected [shardCount][]byte
	for _, s := range c.servers {
		if depth := s.process.Leader.GetStats().QueueDepth; depth > 0 {
			return fmt.Errorf("the admission queue has %d entries", depth)
		}
		for _, status := range s.Core.GetStatus().Shards {
			if status.Role == core.RoleNone {
				continue
			}
			snapshot, err := s.process.replicas[status.Shard].Snapshot()
			checkError(err)
			if expected[status.Shard] != nil && !bytes.Equal(snapshot, expected[status.Shard]) {
				return fmt.Errorf("the replica of shard %d on %s differs from another", status.Shard, s.Address)
			}
			expected[status.Shard] = snapshot
		}
	}
	return nil
}

func (s *session) checkConvergence() error {
	if s.detail == nil {
		return errors.New("the registry does not return it")
	}
	for _, p := range s.listPeers() {
		if p.getNewestInstance() == nil {
			return fmt.Errorf("%s is not running", p.name)
		}
	}
	for _, p := range s.listPeers() {
		if err := cmp.Or(p.checkStatus(), p.checkChoices(), p.checkResources(), p.checkMessages(), p.checkSpeech()); err != nil {
			return fmt.Errorf("%s: %w", p.name, err)
		}
	}
	for _, file := range s.files {
		if err := s.checkTransfer(file); err != nil {
			return fmt.Errorf("transfer %d: %w", file.id, err)
		}
	}
	return s.checkServerState()
}

// getSteadyPathLimit allows a session that keeps two relay paths the spare direct path that one with a single relay path may have.
func getSteadyPathLimit(grant *wire.Grant) int {
	if grant.GetMaxRelayCount() == 3 && grant.CountUsablePaths(wire.PathKind_RELAY) == 3 && grant.HasSparePath(wire.PathKind_DIRECT) {
		return maxSteadyPathCount + 1
	}
	if grant.KeepsTwoRelays && grant.CountUsablePaths(wire.PathKind_RELAY) == 2 && grant.HasSparePath(wire.PathKind_DIRECT) &&
		grant.FindPath(wire.PathID(grant.ActivePath)).GetKind() == wire.PathKind_DIRECT {
		return maxSteadyPathCount + 1
	}
	return maxSteadyPathCount
}

func (s *session) checkServerState() error {
	grant, summary := s.detail.State.Grant, s.detail.Summary
	switch {
	case summary.Status != s.getExpectedStatus():
		return fmt.Errorf("the server shows %v (%v), expected %v", summary.Status, summary.Reason, s.getExpectedStatus())
	// Without a fresh frame, an attempt cannot end.
	case grant.Outcome == wire.Outcome_OPEN && summary.Status != wire.Status_DEGRADED, len(grant.Paths) > getSteadyPathLimit(grant),
		slices.ContainsFunc(grant.Paths, (*wire.Path).GetRetired):
		return fmt.Errorf("the grant has an open attempt or an extra path: %s", analysis.FormatGrant(grant))
	case s.simulator.Now()-s.requestedAt <= pollInterval:
		return errors.New("the peers still send requests")
	}
	return nil
}

// isChosen reports whether the registry has a setting on for either user.
func (s *session) isChosen(key choiceKey) bool {
	return key.getValue(s.field.getCommittedIntent()) || key.getValue(s.expert.getCommittedIntent())
}

func (p *peer) getCommittedIntent() *wire.Intent {
	return p.session.detail.State.GetPeer(p.role).GetIntent()
}

// isTooDistant reports whether video is late for a cause: the round trip of the preferred uplinks
// leaves no frame provably fresh.
func (s *session) isTooDistant() bool {
	isLate := s.expert.getNewestInstance().status.Reason == wire.Reason_VIDEO_LATE
	return isLate && s.roundTrips[0].RTT > health.MaxFrameAge
}

func (s *session) getExpectedStatus() wire.Status {
	switch {
	case s.isChosen(choiceKey{setting: wire.Setting_LEAVE}):
		return wire.Status_ENDED
	case s.isChosen(choiceKey{setting: wire.Setting_PAUSE_VIDEO}):
		return wire.Status_PAUSED
	case s.isTooDistant():
		return wire.Status_DEGRADED
	default:
		return wire.Status_HEALTHY
	}
}

func (p *peer) checkStatus() error {
	s, newest := p.session, p.getNewestInstance()
	expected := s.getExpectedStatus()
	if newest.status.Status != expected {
		return fmt.Errorf("the status is %v (%v), expected %v", newest.status.Status, newest.status.Reason, expected)
	}
	maxFrameAge := s.roundTrips[len(s.roundTrips)-1].RTT/2 + time.Second
	expectedReason, isActive := map[wire.Status]wire.Reason{
		wire.Status_HEALTHY: wire.Reason_FRESH_EVIDENCE, wire.Status_DEGRADED: wire.Reason_VIDEO_LATE,
	}[expected]
	if age := s.simulator.Now() - newest.referenceFrame; isActive && !s.config.isVideoDisabled && age > maxFrameAge {
		return fmt.Errorf("the newest frame is %v old", age)
	}
	if isActive && newest.status.Reason != expectedReason {
		return fmt.Errorf("the status still has the reason %v", newest.status.Reason)
	}
	return nil
}

// checkChoices requires the registry and both peers to have the user's last choices.
func (p *peer) checkChoices() error {
	keys := []choiceKey{{setting: wire.Setting_LEAVE}, {setting: wire.Setting_PAUSE_VIDEO}, {setting: wire.Setting_MUTE}}
	state := p.session.detail.State
	if state.HasEnded() {
		if p.getCommittedIntent().GetLeft() && !p.choices[keys[0]].value {
			return errors.New("the registry has a leave that the user has not chosen")
		}
		return nil
	}
	for _, record := range state.Transfers {
		if id := wire.TransferID(record.Id); !record.State.IsTerminal() {
			keys = append(keys, choiceKey{wire.Setting_PAUSE_TRANSFER, id}, choiceKey{wire.Setting_CANCEL_TRANSFER, id})
		}
	}
	for _, key := range keys {
		committed := key.getValue(p.getCommittedIntent())
		local, remote := key.getValue(p.getNewestInstance().settings.Local),
			key.getValue(p.getOtherPeer().getNewestInstance().settings.Remote)
		if !p.permitsValue(key, committed) || local != committed || remote != committed {
			return fmt.Errorf("%v (transfer %d) is %t for the user, %t in the registry, %t locally and %t at the other peer",
				key.setting, key.transfer, p.choices[key].value, committed, local, remote)
		}
	}
	return nil
}

// checkResources requires one socket and the granted paths at the current instance, and none at any other.
func (p *peer) checkResources() error {
	state := p.session.detail.State
	for _, i := range p.instances {
		var expectedPaths []wire.PathID
		expectedSocketCount, isCurrent := 0, i == p.getNewestInstance() && !state.HasEnded()
		if isCurrent {
			expectedSocketCount = 1
			for _, granted := range state.Grant.Paths {
				expectedPaths = append(expectedPaths, wire.PathID(granted.Id))
			}
		}
		switch openPaths := slices.Sorted(maps.Keys(i.paths)); {
		case i.isKilled:
		case !isCurrent && !i.isStopped:
			return fmt.Errorf("%s has not stopped", i.name)
		case !slices.Equal(openPaths, expectedPaths):
			return fmt.Errorf("%s has the paths %v open, expected %v", i.name, openPaths, expectedPaths)
		case len(i.rendezvousLinks) > 0:
			return fmt.Errorf("%s has %d rendezvous links, expected none", i.name, len(i.rendezvousLinks))
		case len(i.sockets) != expectedSocketCount:
			return fmt.Errorf("%s has %d sockets, expected %d", i.name, len(i.sockets), expectedSocketCount)
		case isCurrent && !p.session.config.isStandbyDisabled && !i.hasConnectedRelayPath():
			return fmt.Errorf("%s has no connected relay path", i.name)
		}
	}
	return nil
}

func (i *instance) hasConnectedRelayPath() bool {
	return slices.ContainsFunc(i.peer.session.paths, func(p *path) bool {
		return p.instance == i && p.relay != nil && !p.isClosed &&
			slices.ContainsFunc(p.routes, func(r *route) bool { return r.isOpen })
	})
}
