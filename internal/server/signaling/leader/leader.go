// Package leader does the work of the shards that one node leads: it proposes the
// peers' requests, pushes the results, enforces deadlines, holds health leases,
// obtains admission and places relay paths. The leader of the
// shard that a majority of shards endorses also owns the admission queue.
//
// It has no I/O or goroutines. All calls, including the log's callbacks and state
// machine calls, must come from one goroutine.
package leader

import (
	"cmp"
	"log/slog"
	"slices"
	"sync/atomic"
	"time"

	"github.com/galewright/galewright/internal/server/admission"
	"github.com/galewright/galewright/internal/server/registry"
	"github.com/galewright/galewright/internal/server/replication/core"
	"github.com/galewright/galewright/internal/server/signaling/nodewire"
	"github.com/galewright/galewright/internal/wire"
)

const (
	statusCount = int(wire.Status_ABSENT) + 1
	stepCount   = int(wire.Step_REJOIN) + 1
	// maxBacklogLength holds a forward from every socket of a shard of 16,000 sessions.
	maxBacklogLength = 1 << 15
)

// Leader holds one node's registry replicas and the state of the shards that it leads.
type Leader struct {
	config   Config
	replicas []replica // indexed by shard
	// admitter is nil unless this node leads endorser.shard.
	admitter *admitter
	endorser endorser
	relays   relayMonitor
	// joinsDrainAt is the latest time at which the admission leader has expected to grant a join of this node.
	joinsDrainAt time.Time
	// queueDrainsAt is the same for a request of any class. It follows an estimate only until that would have been renewed.
	queueDrainsAt time.Time
	// formatVersion is the registry format that all nodes support, and that of this node's commands.
	formatVersion uint32
	// sharedFormat is formatVersion for other goroutines.
	sharedFormat atomic.Uint32
	steadyClock  nodewire.SteadyClock
	// clockCorrectedAt holds when each gateway was last sent a reading of steadyClock.
	clockCorrectedAt map[core.NodeID]time.Time
	// isRestoreImpossible is set once another leader has said so. It was last asked at restoreQueriedAt.
	isRestoreImpossible bool
	restoreQueriedAt    time.Time

	attemptCounts                       [stepCount]uint64
	admissionCount, refusalCount        uint64
	recoveredFreezes, unfinishedFreezes *nodewire.FreezeHistogram
	freezeScans                         freezeScanner
}

type replica struct {
	// registry is nil if this node has never held a replica of the shard.
	registry *registry.Registry
	// leaderID is the shard's leader, or 0 while none is known.
	leaderID core.NodeID
	// led is nil unless this node leads the shard.
	led *shard
	// backlog holds recent messages, oldest first. Other nodes learn of an election
	// before its winner has applied the log and can serve them.
	backlog          []deferredMessage
	isRollbackMarked bool
	unswept          unsweptTime
}

type deferredMessage struct {
	receivedAt time.Time
	handle     func(*shard)
}

// New returns a Leader that leads no shard yet.
func New(config Config) (*Leader, error) {
	if err := config.ValidateLimits(); err != nil {
		return nil, err
	}
	config.applyDefaults()
	config.Logger = cmp.Or(config.Logger, slog.New(slog.DiscardHandler))
	l := &Leader{
		config: config, replicas: make([]replica, config.ShardCount), formatVersion: core.MinFormatVersion,
		steadyClock: nodewire.NewSteadyClock(config.Clock), clockCorrectedAt: map[core.NodeID]time.Time{},
		relays:           relayMonitor{isolatedAt: config.Clock.Now()},
		recoveredFreezes: nodewire.NewFreezeHistogram(), unfinishedFreezes: nodewire.NewFreezeHistogram(),
	}
	l.endorser = endorser{leader: l, shards: make([]shardHistory, config.ShardCount)}
	return l, nil
}

// NewStateMachine is the value for [core.Options.NewStateMachine].
func (l *Leader) NewStateMachine(id core.ShardID) core.StateMachine {
	l.replicas[id].registry = registry.New()
	return l.replicas[id].registry
}

// NewRollbackCommand is the value for [core.Options.NewRollbackCommand].
func (l *Leader) NewRollbackCommand(id core.ShardID) []byte {
	command := &registry.Command{MarkRollback: true}
	l.replicas[id].led.setCommonFields(command)
	return command.Encode()
}

// HandleFormat is the value for [core.Options.OnFormat].
func (l *Leader) HandleFormat(version uint32) {
	l.formatVersion = version
	l.sharedFormat.Store(version)
}

// GetFormat returns the last value of HandleFormat. It is safe for concurrent use.
func (l *Leader) GetFormat() uint32 { return l.sharedFormat.Load() }

// HandleReelection is the value for [core.Options.OnReelection].
func (l *Leader) HandleReelection(id core.ShardID) { l.endorser.shards[id].isReelected = true }

// HandleLeadership is the value for [core.Options.OnLeadership].
func (l *Leader) HandleLeadership(id core.ShardID, term uint64, isLeader bool) {
	replica := &l.replicas[id]
	if replica.led != nil {
		replica.led.reservations.Forget()
		replica.led.registry.SetManualPacking(false)
		replica.led = nil
	}
	if l.updateAdmitter(); !isLeader {
		return
	}
	replica.led = newShard(l, id, term, replica.registry)
	replica.led.markRollbackOnce()
	l.endorser.handleLeadership(replica.led)
	l.updateAdmitter()
	for _, message := range replica.backlog {
		message.handle(replica.led)
	}
	replica.backlog = nil
}

// HandleLeaderChange must be called from [core.Options.OnLeaderChange]. It gives a
// new admission leader the queue entries of the led shards.
func (l *Leader) HandleLeaderChange(id core.ShardID, node core.NodeID) {
	l.replicas[id].leaderID = node
	if node == 0 {
		return
	}
	if l.admitter != nil {
		l.admitter.endorsements.nextRequestAt = time.Time{}
	}
	if id == l.endorser.shard {
		l.resubmitAdmissionEntries()
	}
}

// updateAdmitter follows each change of endorser.shard or of its leadership.
func (l *Leader) updateAdmitter() {
	if led := l.replicas[l.endorser.shard].led; led == nil {
		l.admitter = nil
	} else if l.admitter == nil || l.admitter.shard != led {
		l.admitter = newAdmitter(led)
		l.admitter.endorsements.requestIfDue(l.config.Clock.Now())
	}
}

func (l *Leader) resubmitAdmissionEntries() {
	now := l.config.Clock.Now()
	for led := range l.iterateLedShards {
		for _, session := range sortSessions(led.submitted) {
			session.sendAdmissionEntry(now)
		}
	}
}

// HandleMessage handles a message of [nodewire.LeaderChannel].
func (l *Leader) HandleMessage(from core.NodeID, message *nodewire.LeaderMessage) {
	now := l.config.Clock.Now()
	delay := l.measureTransit(from, message.SentAt, now)
	message.AddForwardDelay(delay)
	for _, forward := range message.Forwards {
		l.dispatchMessage(l.getShardID(forward.Socket.GetSessionId()), now, func(s *shard) {
			s.addStartDelay(forward, delay, now)
			s.handleForward(from, forward, now)
		})
	}
	for _, renewals := range message.Renewals {
		if int(renewals.Shard) < len(l.replicas) {
			l.dispatchMessage(
				core.ShardID(renewals.Shard), now, func(s *shard) { s.handleRenewals(from, renewals, now.Add(-delay)) },
			)
		}
	}
	for _, identity := range message.LostSockets {
		l.dispatchMessage(l.getShardID(identity.SessionId), now, func(s *shard) { s.confirmLostSocket(from, identity) })
	}
	l.handleRestoreQuery(from, message)
	if request := message.AdmissionRequest; request != nil {
		l.dispatchMessage(l.endorser.shard, now, func(*shard) { l.admitter.handleRequest(from, request) })
	}
	if request := message.EndorsementRequest; request != nil && int(request.Shard) < len(l.replicas) {
		l.endorser.handleRequest(from, request, now)
	}
	if reply := message.EndorsementReply; reply != nil {
		l.admitter.handleEndorsements(reply, now)
	}
	// A decision that was delayed past the end of its sender's leadership is void.
	if decision := message.AdmissionDecision; decision != nil && from == l.getAdmissionLeader() {
		l.dispatchMessage(l.getShardID(decision.SessionId), now, func(s *shard) {
			if session := s.submitted[decision.SessionId]; session != nil {
				session.handleDecision(decision)
			}
		})
	}
	if call := message.Call; call != nil && int(call.Shard) < len(l.replicas) {
		l.dispatchMessage(core.ShardID(call.Shard), now, func(s *shard) { s.handleCall(from, call) })
	}
}

// Tick handles everything that is due. Call it every TickInterval.
func (l *Leader) Tick() {
	now := l.config.Clock.Now()
	hasPolledRelays := l.relays.pollIfDue(l.config.Relays, now)
	for index := range l.replicas {
		replica := &l.replicas[index]
		replica.updateUnsweptTime(now)
		replica.backlog = slices.DeleteFunc(replica.backlog, func(message deferredMessage) bool {
			return now.Sub(message.receivedAt) >= backlogTimeout
		})
	}
	for led := range l.iterateLedShards {
		led.handleTick(now)
		if hasPolledRelays {
			led.updateRetirements(now)
		}
	}
	if l.endorser.handleTick(now); l.admitter != nil {
		l.admitter.endorsements.requestIfDue(now)
		l.admitter.grantIfDue(now)
	}
	l.freezeScans.handleTick(now)
}

// IsLeading reports whether this node leads a shard in term.
func (l *Leader) IsLeading(id core.ShardID, term uint64) bool {
	led := l.replicas[id].led
	return led != nil && led.term == term
}

// GetStats returns the current gauges and counters.
func (l *Leader) GetStats() *nodewire.LeaderStats {
	stats := &nodewire.LeaderStats{
		StatusCounts: make([]uint64, statusCount), Attempts: slices.Clone(l.attemptCounts[:]),
		Admissions: l.admissionCount, AdmissionRefusals: l.refusalCount,
		ClassQueueDepths: make([]uint64, admission.ClassRecovery+1),
		RecoveredFreezes: l.recoveredFreezes.CloneVT(), UnfinishedFreezes: l.unfinishedFreezes.CloneVT(),
	}
	for led := range l.iterateLedShards {
		stats.LedShards = append(stats.LedShards, uint32(led.id))
		stats.LargestShardSize = max(stats.LargestShardSize, uint64(led.getSize()))
		for status, count := range led.countStatuses() {
			stats.StatusCounts[status] += count
		}
	}
	if l.admitter != nil {
		for class := range stats.ClassQueueDepths {
			stats.ClassQueueDepths[class] = uint64(l.admitter.queue.Len(admission.Class(class)))
			stats.QueueDepth += stats.ClassQueueDepths[class]
		}
	}
	return stats
}

func (l *Leader) dispatchMessage(id core.ShardID, now time.Time, handle func(*shard)) {
	if replica := &l.replicas[id]; replica.led != nil {
		handle(replica.led)
	} else if replica.registry != nil && len(replica.backlog) < maxBacklogLength {
		replica.backlog = append(replica.backlog, deferredMessage{now, handle})
	}
}

func (l *Leader) iterateLedShards(yield func(*shard) bool) {
	for _, replica := range l.replicas {
		if replica.led != nil && !yield(replica.led) {
			return
		}
	}
}

func (l *Leader) getShardID(sessionID string) core.ShardID {
	return nodewire.GetShard(sessionID, l.config.ShardCount)
}

func (l *Leader) getAdmissionLeader() core.NodeID {
	return l.replicas[l.endorser.shard].leaderID
}
