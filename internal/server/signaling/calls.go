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

func (t *callTable) deliverResult(result *nodewire.CallResult) {
	if waiter, isWaiting := t.waiters.LoadAndDelete(result.Id); isWaiting {
		waiter.(chan *nodewire.CallResult) <- result
	}
}

func (n *Node) callShard(
	ctx context.Context, shard replication.ShardID, call *nodewire.Call,
) (*nodewire.CallResult, error) {
	retryInterval := callRetryInterval
	if call.Operation == nodewire.Operation_BACK_UP_SHARD {
		retryInterval = backupRetryInterval
	}
	result, err := n.calls.awaitResult(ctx, retryInterval, func(callID uint64) {
		call.Id, call.Shard = callID, uint32(shard)
		(&nodewire.LeaderMessage{Call: call}).Send(n.mesh, n.replication.GetLeader(shard))
	})
	if err != nil {
		return nil, fmt.Errorf("shard %d: %w", shard, err)
	}
	return result, nil
}
