package signaling

import (
	"context"
	"fmt"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/galewright/galewright/internal/server/replication"
	"github.com/galewright/galewright/internal/server/signaling/nodewire"
)

const (
	// callRetryInterval repeats an unanswered call: about one election.
	callRetryInterval = 250 * time.Millisecond
	// callTimeout ends a call whose context lasts longer. It spans many elections.
	callTimeout = 5 * time.Second
	// backupRetryInterval lets the largest shard arrive at 200 Mbit/s before its leader encodes it again.
	// It also keeps copies of a restore's chunks from filling a slow link.
	backupRetryInterval = 5 * time.Second
	// minSendCount extends callTimeout for such a call.
	minSendCount = 4
)

// callTable matches results to the calls that wait for them.
type callTable struct {
	waiters sync.Map // call ID to chan *nodewire.CallResult
}

// awaitResult calls send with one call ID until a result arrives.
func (t *callTable) awaitResult(
	ctx context.Context, retryInterval time.Duration, send func(callID uint64),
) (*nodewire.CallResult, error) {
	ctx, cancel := context.WithTimeout(ctx, max(callTimeout, minSendCount*retryInterval))
	defer cancel()
	callID, waiter := rand.Uint64()|1, make(chan *nodewire.CallResult, 1)
	t.waiters.Store(callID, waiter)
	defer t.waiters.Delete(callID)
	for {
		send(callID)
		select {
		case result := <-waiter:
			return result, nil
		case <-ctx.Done():
			return nil, fmt.Errorf("%w: %w", ErrUnavailable, ctx.Err())
		case <-time.After(retryInterval):
		}
	}
}

// awaitGuardedResult is awaitResult for a call that changes state; see [nodewire.CallGuard].
func (t *callTable) awaitGuardedResult(
	ctx context.Context, send func(callID uint64, guard *nodewire.CallGuard),
) (*nodewire.CallResult, error) {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	deadline, _ := ctx.Deadline()
	guard := &nodewire.CallGuard{OperationId: rand.Uint64()}
	for {
		result, err := t.awaitResult(ctx, callRetryInterval, func(callID uint64) {
			guard.TimeoutMs = nodewire.ToMilliseconds(time.Until(deadline))
			send(callID, guard)
		})
		if guard.Nonce = result.GetNonce(); guard.Nonce == 0 {
			return result, err
		}
	}
}

func (t *callTable) deliverResult(result *nodewire.CallResult) {
	if waiter, isWaiting := t.waiters.LoadAndDelete(result.Id); isWaiting {
		waiter.(chan *nodewire.CallResult) <- result
	}
}

func (n *Node) callShard(
	ctx context.Context, shard replication.ShardID, call *nodewire.Call,
) (result *nodewire.CallResult, err error) {
	call.AcceptsResultChannels = true
	sendGuardedCall := func(callID uint64, guard *nodewire.CallGuard) {
		call.Id, call.Shard, call.Guard = callID, uint32(shard), guard
		(&nodewire.LeaderMessage{Call: call}).Send(incarnationNetwork{n}, n.replication.GetLeader(shard))
	}
	sendCall := func(callID uint64) { sendGuardedCall(callID, nil) }
	switch call.Operation {
	case nodewire.Operation_CREATE_SESSION, nodewire.Operation_END_SESSION:
		result, err = n.calls.awaitGuardedResult(ctx, sendGuardedCall)
	case nodewire.Operation_BACK_UP_SHARD, nodewire.Operation_RESTORE_SHARD:
		result, err = n.calls.awaitResult(ctx, backupRetryInterval, sendCall)
	default:
		result, err = n.calls.awaitResult(ctx, callRetryInterval, sendCall)
	}
	if err != nil {
		return nil, fmt.Errorf("shard %d: %w", shard, err)
	}
	return result, nil
}
