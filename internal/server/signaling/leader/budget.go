package leader

import (
	"fmt"
	"time"

	"github.com/galewright/galewright/internal/wire"
)

// All sessions of a node share one goroutine, so each has budgets for its work and for its paths.
// Work is measured in bytes that are encoded, decoded or visited; see journal/session-isolation.md.
const (
	// workRate, in bytes per second, keeps one budget's work within a few percent of the goroutine.
	workRate = 2 << 20
	// requestBurst is the part of that rate that requests may use at once: about 10 ms of work.
	requestBurst = 250 * time.Millisecond
	// updateBurst lets a peer with a large state replace its socket several times in a row.
	updateBurst = time.Second
	// repetitionBurst replaces it for changes that the same socket has already been sent.
	repetitionBurst = 100 * time.Millisecond
	// commandWork is the fixed work of a log entry, and transferWork that of visiting one transfer.
	commandWork, transferWork = 2 << 10, 4
	// changeWork and rangeWork cover the allocations and the sorting, which cost more than the few encoded bytes.
	changeWork, rangeWork = 128, 32
	// freezeWork is that of comparing a reported freeze with one record of the history, which is decoded for it.
	freezeWork = 64
	// maxOmissionWork caps the charge for selecting a first update's transfers, so that a restart stays within updateBurst.
	maxOmissionWork = workRate / 4

	// pathBurstCount paths of one purpose are created at once, and then one in each pathInterval.
	// The burst covers two passes of the recovery ladder.
	pathBurstCount = 8
	pathInterval   = 3 * time.Second
)

// budget is a token bucket whose tokens are time. A charge may exceed the burst. The zero value is full.
type budget struct{ fullAt time.Time }

// getDelay returns the time until the charges that have not expired are within burst.
func (b *budget) getDelay(now time.Time, burst time.Duration) time.Duration {
	return max(max(b.fullAt.Sub(now), 0)-burst, 0)
}

func (b *budget) chargeTime(now time.Time, cost time.Duration) {
	b.fullAt = now.Add(b.getDelay(now, 0) + cost)
}

func (b *budget) chargeWork(now time.Time, byteCount int) {
	b.chargeTime(now, time.Duration(byteCount)*time.Second/workRate)
}

// workBudgets belong to a role and outlive its instances. They are separate so that files cannot delay a recovery.
type workBudgets struct{ control, transfers, updates budget }

func (s *session) getBudgets(role wire.Role) *workBudgets {
	return &s.workBudgets[role-wire.Role_FIELD]
}

// pathBudgets are separate so that a recovery loop delays neither a restart nor a standby.
type pathBudgets struct{ joins, attempts, directSpares, relaySpares budget }

// selectBudget returns nil if request creates no path.
func (p *pathBudgets) selectBudget(request *wire.Request) *budget {
	switch begin := request.GetBeginAttempt(); {
	case request.GetAddPath().GetKind() == wire.PathKind_DIRECT:
		return &p.directSpares
	case request.GetAddPath() != nil:
		return &p.relaySpares
	case begin == nil || begin.Step == wire.Step_WAIT || begin.UsePath != 0:
		return nil
	case begin.Step == wire.Step_REJOIN && begin.Evidence == wire.Evidence_NEW_INSTANCE:
		return &p.joins
	default:
		return &p.attempts
	}
}

// throttleRequest charges the work of a request that has just arrived, or returns why and how long it must wait.
func (s *session) throttleRequest(r *request, now time.Time) (delay time.Duration, cause string) {
	request, budgets := r.command.Request, s.getBudgets(r.command.Role)
	if delay := s.getPathDelay(request, now); delay > 0 {
		return delay, fmt.Sprintf("the session is at its limit of one new path in %v", pathInterval)
	}
	work := &budgets.control
	if request.GetChangeTransfers() != nil {
		work = &budgets.transfers
	}
	if delay := work.getDelay(now, requestBurst); delay > 0 {
		return delay + TickInterval, "the peer is at its limit of registry work per second"
	}
	work.chargeWork(now, s.estimateWork(request))
	return 0, ""
}

// getPathDelay counts the requests in the log as applied, since their charges follow the commit.
func (s *session) getPathDelay(request *wire.Request, now time.Time) time.Duration {
	paths, burst := s.pathBudgets.selectBudget(request), (pathBurstCount-1)*pathInterval
	if paths == nil {
		return 0
	}
	for _, other := range s.requests {
		if other.isProposed && s.pathBudgets.selectBudget(other.command.Request) == paths {
			burst -= pathInterval
		}
	}
	return paths.getDelay(now, burst)
}

// chargePath follows a request that applied or spent an admission.
func (s *session) chargePath(request *wire.Request) {
	if paths := s.pathBudgets.selectBudget(request); paths != nil {
		paths.chargeTime(s.shard.config.Clock.Now(), pathInterval)
	}
}

// estimateWork includes the transfers that request names, which are merged and then sent whole.
func (s *session) estimateWork(request *wire.Request) int {
	work := commandWork + 2*request.SizeVT() + transferWork*s.shard.registry.CountUnfinishedTransfers(s.state)
	work += changeWork * len(request.GetChangeTransfers().GetChanges())
	if count := max(len(request.GetRecordFreezes().GetFreezes()), len(request.GetRecordFreezes().GetEvidence().GetObservations())); count > 0 {
		work += freezeWork * count * min(int(s.state.Freezes.GetCount())+count, wire.MaxFreezeCount)
	}
	if s.state.HasEnded() || request.GetConfirmTransfers() != nil {
		work += transferWork * len(s.state.Transfers)
	}
	if s.state.IsSettled() {
		// Followers hold it packed, so they decode and encode all of it for each command.
		work += s.size
	}
	for _, transfer := range s.listNamedTransfers(request) {
		work += transfer.SizeVT() + rangeWork*len(transfer.Saved)
	}
	return work
}

// allowSignal charges signal, each description of which may cause a log entry.
func (s *session) allowSignal(sender wire.Role, signal *wire.Signal) bool {
	work, now := &s.getBudgets(sender).control, s.shard.config.Clock.Now()
	if work.getDelay(now, requestBurst) > 0 {
		return false
	}
	work.chargeWork(now, signal.SizeVT()+commandWork*len(signal.Descriptions))
	return true
}
