package leader

import (
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/galewright/galewright/internal/server/registry"
	"github.com/galewright/galewright/internal/server/registry/sessionindex"
	"github.com/galewright/galewright/internal/server/replication/core"
	"github.com/galewright/galewright/internal/server/signaling/nodewire"
	"github.com/galewright/galewright/internal/server/signaling/timerheap"
	"github.com/galewright/galewright/internal/wire"
)

const (
	// maxSweepInterval is the resolution of session expiry. A sweep visits every
	// session of the shard, so it is rare.
	maxSweepInterval = 30 * time.Second
	// maxSweepSessionCount keeps a sweep below core.MaxCommandBytes. More sessions take several commands.
	maxSweepSessionCount = 4096
	// lineageFormat is the first in which the replication layer marks each forced start.
	lineageFormat = 4
)

// shard is the soft state of one term as a shard's leader.
type shard struct {
	leader       *Leader
	config       *Config
	id           core.ShardID
	term         uint64
	registry     *registry.Registry
	reservations Reservations
	batch        *proposalBatch
	// loader is nil once sessions is complete.
	loader *shardLoader

	// sessions has an entry for each session of the registry that is not packed, and index has their rows.
	sessions map[string]*session
	index    *sessionindex.Index
	// submitted holds the sessions that are in the admission queue.
	submitted map[string]*session
	// relayUsers holds, per relay, the sessions with a path on it that is not retired.
	relayUsers map[relayKey]map[string]*session
	relocation relocationState
	// sockets holds the session of each peer's open socket.
	sockets             map[socketAddress]*session
	timers, leaseTimers timerheap.Heap[*session]
	statusCounts        [statusCount]uint64
	sweptAt             time.Time
	// loadedSize is the sum of the sizes in sessions.
	loadedSize  int
	callGuards  nodewire.GuardTable
	restore     restoreProgress
	endorsement shardEndorsement
	// isChangingLongLease is set while a proposal of a [longLease] is in the log.
	isChangingLongLease bool
	// resultDeadlines holds, by call ID, the time by which a large result should have arrived.
	resultDeadlines map[uint64]time.Time
}

func newShard(leader *Leader, id core.ShardID, term uint64, replica *registry.Registry) *shard {
	now := leader.config.Clock.Now()
	s := &shard{
		leader:     leader,
		config:     &leader.config,
		id:         id,
		term:       term,
		registry:   replica,
		batch:      newProposalBatch(leader.config.Clock),
		sessions:   map[string]*session{},
		index:      sessionindex.New(),
		sockets:    map[socketAddress]*session{},
		submitted:  map[string]*session{},
		relayUsers: map[relayKey]map[string]*session{},
	}
	s.batch.isSaturated = leader.config.IsSaturated
	s.resultDeadlines = map[uint64]time.Time{}
	s.resumeSweeps(now)
	replica.SetManualPacking(true)
	s.loader, s.reservations = &shardLoader{sessionIDs: replica.ListUnpackedSessionIDs()}, unacquiredReservations{}
	s.loadSlice()
	return s
}

// markRollbackOnce is the first proposal of each term, until one has been committed in this process.
// It covers the formats that have no lineage, and so no [Leader.NewRollbackCommand].
func (s *shard) markRollbackOnce() {
	if replica := &s.leader.replicas[s.id]; s.config.MayHaveLostCommits && !replica.isRollbackMarked &&
		s.leader.formatVersion < lineageFormat {
		s.proposeCommand(&registry.Command{MarkRollback: true}, func(_ registry.Result, err error) {
			replica.isRollbackMarked = err == nil
		})
	}
}

func (s *shard) isLeading() bool { return s.leader.replicas[s.id].led == s }

// proposeCommand appends command to the log. Unless the term ends first, it calls
// done exactly once, perhaps at once, and then publishes a committed command's effects.
func (s *shard) proposeCommand(command *registry.Command, done func(registry.Result, error)) {
	if s.refusesCommand(command) {
		done(registry.Result{}, core.ErrOverloaded)
		return
	}
	s.setCommonFields(command)
	s.attachRelayTotals(command)
	s.sessions[command.SessionId].attachFieldRegion(command)
	if target := s.sessions[command.SessionId]; target != nil {
		done = target.freezes.attachEvidence(target, command, done)
	}
	sessionID, encoded := command.SessionId, command.Encode()
	isBusy := len(roles)*len(s.sessions) >= nodewire.BusyPeerCount
	isDeferrable := nodewire.IsDeferrable(command.Request.GetRequest(), isBusy)
	s.batch.addProposal(func() { s.appendToLog(sessionID, encoded, done) }, isDeferrable, isBusy)
}

func (s *shard) setCommonFields(command *registry.Command) {
	registryTime, offsetMs := s.readRegistryClock()
	command.TimeMs, command.ClockOffsetMs = registryTime.UnixMilli()+offsetMs, offsetMs
	if s.leader.formatVersion >= observationFormat {
		command.ClockId = s.config.SharedClock.GetID()
	}
	command.RecordEvents, command.FormatVersion = s.config.RecordEvents, s.leader.formatVersion
}

func (s *shard) appendToLog(sessionID string, encoded []byte, done func(registry.Result, error)) {
	err := s.config.Log.Propose(s.id, encoded, func(value any, err error) {
		if !s.isLeading() {
			return
		}
		result, _ := value.(registry.Result)
		session := s.loadSession(sessionID)
		done(result, err)
		if session != nil {
			session.reconcile()
		}
		s.acquireReservationsIfDue()
	})
	if err != nil {
		done(registry.Result{}, err)
	}
}

// confirmLeadership calls done, unless the term ends first. If isConfirmed, this
// node was still the leader after the call began and has applied all earlier commits.
func (s *shard) confirmLeadership(done func(isConfirmed bool)) {
	err := s.config.Log.ReadIndex(s.id, func(err error) {
		if s.isLeading() {
			done(err == nil)
		}
	})
	if err != nil {
		done(false)
	}
}

// loadSession returns the soft state of a session, or nil. It follows the
// registry's creations and deletions.
func (s *shard) loadSession(id string) *session {
	state, session := s.registry.UnpackSession(id), s.sessions[id]
	if session != nil && session.state != state {
		// Only an ended session is deleted, and reconciling one releases its resources.
		session.reconcile()
		s.removeSession(session)
		session = nil
	}
	if session == nil && state != nil {
		session = s.addSession(state, s.config.Clock.Now())
	}
	return session
}

func (s *shard) reconcileDueSessions(now time.Time) {
	s.expireLeases(now)
	for _, session := range s.timers.PopDue(now) {
		session.reconcile()
		session.unloadIfIdle(now)
	}
}

func (s *shard) handleTick(now time.Time) {
	s.batch.flushIfDue(now)
	s.loadSlice()
	s.reconcileDueSessions(now)
	if s.loader == nil && now.Sub(s.sweptAt) >= s.getSweepInterval() {
		s.proposeSweep(now)
	}
}

func (s *shard) proposeSweep(now time.Time) {
	previousSweepAt := s.sweptAt
	s.sweptAt = now
	if packedCount, _ := s.registry.MeasurePackedSessions(); len(s.sessions)+packedCount == 0 {
		return
	}
	// Presence is written only once per markInterval, so the timeout is that much longer.
	markInterval := s.config.IdleTimeout / 16
	sweep := &registry.Sweep{
		// More than one interval, as after a pause, would also be charged to a session that has just changed.
		ElapsedMs:     uint64(min(now.Sub(previousSweepAt), s.getSweepInterval()).Milliseconds()),
		IdleTimeoutMs: uint64((s.config.IdleTimeout + markInterval).Milliseconds()),
		RetentionMs:   uint64(s.config.Retention.Milliseconds()),
	}
	// No report need fall between two frequent sweeps.
	presenceStart := selectEarlier(previousSweepAt, now.Add(-wire.HealthLease))
	for id, session := range s.sessions {
		markAgeMs := s.registry.GetClockMs() - session.state.ActiveClockMs
		if markAgeMs >= uint64(markInterval.Milliseconds()) && session.wasHeardAfter(presenceStart) {
			sweep.ActiveSessionIds = append(sweep.ActiveSessionIds, id)
		}
	}
	slices.Sort(sweep.ActiveSessionIds)
	for len(sweep.ActiveSessionIds) > maxSweepSessionCount {
		s.commitSweep(&registry.Sweep{
			IdleTimeoutMs: sweep.IdleTimeoutMs, RetentionMs: sweep.RetentionMs,
			ActiveSessionIds: sweep.ActiveSessionIds[:maxSweepSessionCount],
		})
		sweep.ActiveSessionIds = sweep.ActiveSessionIds[maxSweepSessionCount:]
	}
	s.commitSweep(sweep)
}

func (s *shard) commitSweep(sweep *registry.Sweep) {
	s.proposeCommand(&registry.Command{Sweep: sweep}, func(result registry.Result, _ error) {
		s.reconcileSessions(result.SweptSessionIDs)
	})
}

// reconcileSessions follows a command that has created, ended or deleted the sessions ids.
func (s *shard) reconcileSessions(ids []string) {
	for _, id := range ids {
		if session := s.loadSession(id); session != nil {
			session.reconcile()
		}
	}
}

// sortSessions fixes the iteration order, so that a simulation replays exactly.
func sortSessions(sessions map[string]*session) []*session {
	return slices.SortedFunc(maps.Values(sessions), compareSessions)
}

func compareSessions(a, b *session) int { return strings.Compare(a.state.Id, b.state.Id) }
