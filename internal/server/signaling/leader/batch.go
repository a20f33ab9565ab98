package leader

import (
	"time"

	"golang.org/x/time/rate"

	"github.com/galewright/galewright/internal/platform/wakeup"
	"github.com/galewright/galewright/internal/server/signaling/nodewire"
)

const (
	// batchRate and batchBurst limit the Raft rounds that a shard starts per second. A round
	// costs 8 messages and 5 syncs at any size, and a busy shard's command waits 20 ms at most.
	batchRate, batchBurst = 50, 20
	// batchArrivalSpan is the time between the first and the last of the batches that gateways send on a common tick.
	batchArrivalSpan = 12 * time.Millisecond
	// busyBatchPhase is how long after the gateways' tick a busy shard proposes what is deferrable. Batches that
	// load, distance or clock skew make later wait for the next interval, since each would cost a round.
	busyBatchPhase = 30 * time.Millisecond
)

// proposalBatch collects one shard's proposals, in order, so that they share a Raft round.
type proposalBatch struct {
	clock     nodewire.Clock
	limiter   *rate.Limiter
	proposals []func()
	// dueAt is the earliest time at which one of the proposals is due.
	dueAt time.Time
	// isSaturated is [Config.IsSaturated].
	isSaturated func() bool
}

func newProposalBatch(clock nodewire.Clock) *proposalBatch {
	return &proposalBatch{clock: clock, limiter: rate.NewLimiter(batchRate, batchBurst)}
}

// getDeferral returns how long a deferrable proposal waits for the batches of all gateways.
func (b *proposalBatch) getDeferral(isBusy bool) time.Duration {
	if !isBusy {
		return batchArrivalSpan
	}
	return b.getPhaseDelay(nodewire.BatchInterval)
}

// getPhaseDelay returns the time until busyBatchPhase after a multiple of interval. All shards share those times, and so their syncs.
func (b *proposalBatch) getPhaseDelay(interval time.Duration) time.Duration {
	// Half a tick makes the leader's tick at that phase the first one after the delay.
	return wakeup.GetAlignedDelay(b.clock.GetWallTime().Add(TickInterval/2-busyBatchPhase), interval)
}

// addProposal calls propose now or in a later flushIfDue.
func (b *proposalBatch) addProposal(propose func(), isDeferrable, isBusy bool) {
	now := b.clock.Now()
	dueAt := now
	if isDeferrable {
		dueAt = now.Add(b.getDeferral(isBusy))
	} else if b.isSaturated != nil && b.isSaturated() {
		dueAt = now.Add(b.getPhaseDelay(nodewire.SaturatedInterval))
	}
	if len(b.proposals) == 0 || dueAt.Before(b.dueAt) {
		b.dueAt = dueAt
	}
	if b.proposals = append(b.proposals, propose); !isDeferrable {
		b.flushIfDue(now)
	}
}

func (b *proposalBatch) flushIfDue(now time.Time) {
	if len(b.proposals) == 0 || now.Before(b.dueAt) || !b.limiter.AllowN(now, 1) {
		return
	}
	proposals := b.proposals
	b.proposals = nil
	for _, propose := range proposals {
		propose()
	}
}
