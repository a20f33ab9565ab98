package leader

import (
	"cmp"
	"time"

	"github.com/galewright/galewright/internal/server/registry"
	"github.com/galewright/galewright/internal/server/registry/sessionindex"
	"github.com/galewright/galewright/internal/server/signaling/nodewire"
	"github.com/galewright/galewright/internal/server/signaling/timerheap"
	"github.com/galewright/galewright/internal/wire"
)

var roles = [...]wire.Role{wire.Role_FIELD, wire.Role_EXPERT}

// session is the leader's soft state for one session. A new leader rebuilds it
// from the registry and from what the gateways resend.
type session struct {
	shard *shard
	// state belongs to the registry.
	state *registry.Session
	// leaseTimer follows the peers' leases, and timer every other deadline.
	timer, leaseTimer timerheap.Timer[*session]
	peers             [len(roles)]peer
	// publishedVersion is the session version whose effects have been carried out.
	publishedVersion uint64
	// size is that of the encoded state at publishedVersion.
	size        int
	workBudgets [len(roles)]workBudgets
	pathBudgets pathBudgets

	// requests are being committed or wait for admission, in order of arrival.
	requests []*request
	// admissionEntry is the session's entry in the admission queue, or nil.
	admissionEntry *admissionEntry
	stall          stallState

	// attemptDeadline belongs to the attempt of attemptEpoch.
	attemptEpoch    uint64
	attemptDeadline time.Time
	// isMaintaining is true while one of the leader's own commands is in flight.
	// After a refusal, the next waits until maintainAt.
	isMaintaining bool
	maintainAt    time.Time
	relayKeys     []relayKey
	placement     placementState
	descriptions  []descriptionState

	// row is the entry in the shard's index.
	row sessionindex.Row
	// isRemoved is true once the shard has discarded this soft state.
	isRemoved bool

	status wire.Status
	reason wire.Reason
	// announcedStatus is the status of the last event, or the one assumed at the election.
	announcedStatus wire.Status
	// loadedAt is when this leader took over the session.
	loadedAt time.Time
	// healthyAt is the last time at which both peers were known to be healthy or paused.
	healthyAt   time.Time
	freezes     freezeTracker
	relayTotals relayTotals
}

func (s *shard) addSession(state *registry.Session, now time.Time) *session {
	added := &session{
		shard: s, state: state, publishedVersion: state.Version,
		loadedAt: now, healthyAt: now,
		freezes: freezeTracker{publishedCount: state.Freezes.CountRecorded()},
	}
	added.timer.Item, added.leaseTimer.Item = added, added
	added.loadClosures(now)
	added.initializeStatus(now)
	added.updateRow(added.freezes.deriveView(added, now).Open, now)
	added.indexRelays()
	added.setSize(state.SizeVT())
	s.sessions[state.Id] = added
	s.timers.Schedule(&added.timer, now)
	return added
}

func (s *session) getPeer(role wire.Role) *peer { return &s.peers[role-wire.Role_FIELD] }

func (s *session) wasHeardAfter(instant time.Time) bool {
	// An SFU is always there, so only the device keeps a leg alive.
	if sfuRole := s.state.SfuRole; sfuRole != wire.Role_NO_ROLE {
		return s.getPeer(sfuRole.Other()).heardAt.After(instant)
	}
	return s.peers[0].heardAt.After(instant) || s.peers[1].heardAt.After(instant)
}

// reconcile carries out whatever the registry state, the peers' state and the time
// require. It follows every event, and repeating it has no effect.
func (s *session) reconcile() {
	if s.isRemoved {
		return
	}
	now := s.shard.config.Clock.Now()
	s.disconnectReplacedPeers()
	if s.publishedVersion != s.state.Version {
		s.publishChanges()
	}
	for _, freeze := range s.freezes.listNewRecords(s.state) {
		s.shard.leader.countFreeze(freeze)
	}
	s.proposeDeferredRequest(now)
	s.trackStall(now)
	s.reconcileAdmission(now)
	for _, role := range roles {
		if peer := s.getPeer(role); peer.socket.isOpen() && peer.sentVersion < s.state.Version {
			s.sendMessage(peer.socket, &wire.ServerMessage{Update: s.shard.registry.BuildUpdate(s.state, peer.sentVersion)})
		}
	}
	wasPeerGone := s.isPeerGone()
	if s.updateStatus(now); wasPeerGone != s.isPeerGone() {
		s.updateReservation()
	}
	freezes := s.freezes.deriveView(s, now)
	s.updateRow(freezes.Open, now)
	if s.state.HasEnded() {
		s.shard.timers.Schedule(&s.timer, now.Add(unloadDelay))
	}
	if command := s.selectMaintenance(freezes, now); command != nil {
		s.proposeMaintenance(command, now)
	}
}

// hasPassed reports whether deadline has passed. If not, the session is reconciled at that time.
func (s *session) hasPassed(deadline, now time.Time) bool {
	if now.Before(deadline) {
		s.shard.timers.Schedule(&s.timer, deadline)
		return false
	}
	return true
}

func (s *session) publishChanges() {
	if s.state.Grant.Version > s.publishedVersion {
		s.updateReservation()
		s.indexRelays()
	}
	for _, transfer := range s.shard.registry.ListChangedTransfers(s.state, s.publishedVersion) {
		if transfer.State.IsTerminal() {
			s.emitEvent(s.status, transfer.CloneVT())
		}
	}
	s.publishedVersion = s.state.Version
	s.setSize(s.shard.registry.MeasureSession(s.state))
}

// getRemainingAttemptTime lets a new leader continue the attempt's deadline, so that
// repeated failovers cannot keep it open. A wall clock that is ahead only ends it early.
func (s *session) getRemainingAttemptTime() time.Duration {
	remaining := nodewire.ToDuration(s.state.Grant.TimeoutMs)
	if count := len(s.state.Attempts); count > 0 {
		startedAt := time.UnixMilli(s.state.Attempts[count-1].StartedAtMs)
		remaining -= max(s.shard.config.Clock.GetWallTime().Sub(startedAt), 0)
	}
	return remaining
}

// selectMaintenance returns the command that the leader itself owes the session, or nil.
func (s *session) selectMaintenance(freezes freezeView, now time.Time) *registry.Command {
	grant := s.state.Grant
	if s.attemptEpoch != grant.Epoch {
		s.attemptEpoch, s.attemptDeadline = grant.Epoch, now.Add(s.getRemainingAttemptTime())
	}
	if command := s.selectLegUpdate(); command != nil {
		return command
	}
	if command := s.continueRetirement(now); command != nil {
		return command
	}
	if grant.Outcome == wire.Outcome_OPEN && s.hasPassed(s.attemptDeadline, now) {
		return &registry.Command{TimeOutEpoch: grant.Epoch}
	}
	isAbsent := s.status == wire.Status_ABSENT
	if isDegraded := isAbsent || s.status == wire.Status_DEGRADED; isDegraded != s.state.Degraded {
		return &registry.Command{SetDegraded: new(isDegraded), StatusReason: s.reason}
	}
	if isAbsent != s.state.Absent {
		return &registry.Command{SetAbsent: new(isAbsent)}
	}
	return cmp.Or(s.freezes.selectCommand(s, freezes, now), s.selectClosureCommand(now), s.selectConfirmationTimeout(now))
}

// proposeMaintenance proposes one of the leader's own commands, one at a time.
func (s *session) proposeMaintenance(command *registry.Command, now time.Time) {
	if s.isMaintaining || !s.hasPassed(s.maintainAt, now) {
		return
	}
	s.isMaintaining, command.SessionId = true, s.state.Id
	s.shard.proposeCommand(command, func(result registry.Result, err error) {
		s.isMaintaining = false
		s.shard.reconcileSessions(result.SweptSessionIDs)
		if err != nil {
			s.maintainAt = now.Add(proposalRetryInterval)
			s.shard.timers.Schedule(&s.timer, s.maintainAt)
		}
	})
}

func (s *session) emitEvent(previousStatus wire.Status, transfer *wire.Transfer) {
	if config := s.shard.config; config.OnEvent != nil {
		config.OnEvent(Event{
			SessionID: s.state.Id, Epoch: s.state.Grant.Epoch,
			Status: s.status, PreviousStatus: previousStatus, Reason: s.reason, Transfer: transfer,
		})
	}
}
