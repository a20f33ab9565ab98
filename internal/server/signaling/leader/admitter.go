package leader

import (
	"time"

	"github.com/galewright/galewright/internal/server/admission"
	"github.com/galewright/galewright/internal/server/replication/core"
	"github.com/galewright/galewright/internal/server/signaling/nodewire"
	"github.com/galewright/galewright/internal/wire"
)

const (
	// maxConfirmationAge voids a confirmation of leadership that took longer, as when
	// the process was paused. A successor needs an election timeout and then
	// 100 ms before its first grant.
	maxConfirmationAge = 250 * time.Millisecond
	// minReportedWait is the estimate below which the grant itself is the first
	// answer. It spares most joins a QUEUED reply.
	minReportedWait = 100 * time.Millisecond
)

// admitter is the admission leader for one term of its shard. It grants only while a majority of shards endorses that one.
type admitter struct {
	shard         *shard
	queue         *admission.Queue
	isConfirming  bool
	confirmations confirmationHistory
	endorsements  endorsementTally
	longLease     longLease
}

func newAdmitter(led *shard) *admitter {
	queue, err := admission.NewQueue(led.config.Admission, led.config.Clock.Now())
	if err != nil {
		panic(err) // New has validated the configuration.
	}
	a := &admitter{shard: led, queue: queue, endorsements: newEndorsementTally(led), longLease: newLongLease(led)}
	a.resetBudget(led.config.Clock.Now())
	return a
}

// resetBudget starts an empty budget at now or, if that is later, when the predecessor must have stopped.
func (a *admitter) resetBudget(now time.Time) {
	a.queue.ResetBudget(selectLater(now, a.longLease.inheritedUntil))
}

// handleEndorsements does nothing if a is nil.
func (a *admitter) handleEndorsements(reply *nodewire.EndorsementReply, now time.Time) {
	if a == nil {
		return
	}
	if tickets := a.shard.config.RelayTickets; tickets != nil {
		tickets.AddShares(reply.RelayShares)
	}
	wasEndorsed := a.endorsements.isEndorsed(now)
	if a.endorsements.recordReply(reply); !wasEndorsed && a.endorsements.isEndorsed(now) {
		a.resetBudget(now)
	}
}

// handleRequest does nothing if a is nil.
func (a *admitter) handleRequest(from core.NodeID, request *nodewire.AdmissionRequest) {
	if a == nil {
		return
	}
	if request.Cancel {
		a.queue.Cancel(request.SessionId)
		return
	}
	now := a.shard.config.Clock.Now()
	result := a.queue.Submit(admission.Request{
		SessionID: request.SessionId, Class: admission.Class(request.Class), Age: nodewire.ToDuration(request.AgeMs),
	}, now)
	if !result.Queued {
		a.shard.leader.refusalCount++
		a.sendDecision(from, request.SessionId, wire.Result_RETRY_LATER, result.RetryAfter)
	} else if max(result.Estimate, nodewire.ToDuration(request.AgeMs)) >= minReportedWait {
		a.sendDecision(from, request.SessionId, wire.Result_QUEUED, result.Estimate)
	}
	a.grantIfDue(now)
}

// grantIfDue grants one batch after a majority has confirmed this node's leadership.
func (a *admitter) grantIfDue(startedAt time.Time) {
	isDistant := a.confirmations.isDistant()
	if a.longLease.updateRecord(startedAt); isDistant || a.longLease.isValid(startedAt) {
		a.grantBatch(startedAt)
	}
	readyAt, isWaiting := a.queue.NextAdmitTime()
	if a.isConfirming || !isDistant && (!isWaiting || readyAt.After(startedAt)) {
		return
	}
	a.isConfirming = true
	a.shard.confirmLeadership(func(isConfirmed bool) {
		if a.isConfirming = false; isConfirmed {
			now := a.shard.config.Clock.Now()
			a.confirmations.recordConfirmation(startedAt, now, a.shard.config.HasRegion)
			a.longLease.recordConfirmation(now, a.confirmations.isValid(now))
			a.grantBatch(now)
		}
	})
}

// mayGrant reports whether no later admitter, of this shard or of another, can grant at now.
func (a *admitter) mayGrant(now time.Time) bool {
	return (a.confirmations.isValid(now) || a.longLease.isValid(now)) && a.endorsements.isEndorsed(now)
}

func (a *admitter) grantBatch(now time.Time) {
	if !a.mayGrant(now) {
		return
	}
	leader := a.shard.leader
	if tickets := leader.config.RelayTickets; tickets != nil {
		a.queue.SetWithheld(tickets.CountUnlentShares())
	}
	for _, grant := range a.queue.Admit(now) {
		leader.admissionCount++
		a.sendDecision(
			leader.replicas[leader.getShardID(grant.SessionID)].leaderID, grant.SessionID, wire.Result_APPLIED, 0,
		)
	}
}

func (a *admitter) sendDecision(to core.NodeID, sessionID string, result wire.Result, delay time.Duration) {
	decision := &nodewire.AdmissionDecision{
		SessionId: sessionID,
		Result:    result,
		DelayMs:   nodewire.ToMilliseconds(delay),
	}
	(&nodewire.LeaderMessage{AdmissionDecision: decision}).Send(a.shard.config.Network, to)
}
