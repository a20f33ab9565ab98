package replication

import (
	"context"
	"sync"
	"time"

	"github.com/galewright/galewright/internal/server/replication/core"
)

// pollInterval separates the repetitions of a membership change or a drain.
const pollInterval = 25 * time.Millisecond

// Propose is [core.Core.Propose]. It never blocks, and done runs on the node goroutine.
func (n *Node) Propose(shard ShardID, command []byte, done func(result any, err error)) error {
	if len(command) > core.MaxCommandBytes {
		return ErrCommandTooLarge
	}
	return n.enqueueRequest(shard, len(command), func() {
		if err := n.core.Propose(shard, command, done); err != nil && done != nil {
			done(nil, err)
		}
	})
}

// ReadIndex is [core.Core.ReadIndex]. It never blocks, and done runs on the node
// goroutine, where it may read the state machine.
func (n *Node) ReadIndex(shard ShardID, done func(error)) error {
	return n.enqueueRequest(shard, 0, func() {
		if err := n.core.ReadIndex(shard, done); err != nil {
			done(err)
		}
	})
}

func (n *Node) enqueueRequest(shard ShardID, payloadBytes int, request func()) error {
	if n.GetLeader(shard) != n.mesh.ID() {
		return ErrNotLeader
	}
	return n.enqueue(payloadBytes, maxInboxBytes/2, request)
}

// Execute queues task for the node goroutine. If it returns nil, task runs exactly once, after
// earlier tasks. Proposals and reads may overtake it.
func (n *Node) Execute(task func()) error { return n.enqueueTask(task) }

// ExecuteFirst is Execute for a short task that overtakes the waiting ones.
func (n *Node) ExecuteFirst(task func()) error { return n.enqueue(0, maxInboxBytes/2, task) }

// SetImpaired is [core.Core.SetImpaired]. An overloaded node drops the call, so repeat it periodically.
func (n *Node) SetImpaired(isImpaired bool) { _ = n.Execute(func() { n.core.SetImpaired(isImpaired) }) }

// SetLoaded is [core.Core.SetLoaded]. An overloaded node may drop the call, so repeat it periodically.
func (n *Node) SetLoaded(isLoaded bool) { _ = n.ExecuteFirst(func() { n.core.SetLoaded(isLoaded) }) }

// SetDraining is [core.Core.SetDraining].
func (n *Node) SetDraining(isDraining bool) error {
	return n.Execute(func() { n.core.SetDraining(isDraining) })
}

// GetLeader returns the node that is believed to lead shard, or zero.
func (n *Node) GetLeader(shard ShardID) NodeID {
	if int(shard) >= len(n.leaders) {
		return 0
	}
	return NodeID(n.leaders[shard].Load())
}

// GetStatus returns a recent view of the cluster, whose slices must not be modified.
func (n *Node) GetStatus() Status {
	published := n.status.Load()
	status := published.Status
	if time.Since(published.publishedAt) >= maxStatusAge {
		status.Ready, status.NotReadyCause = false, "the registry has not run for "+maxStatusAge.String()
		status.ServesOtherShards = false
	}
	return status
}

// IsReady returns [core.Status.Ready].
func (n *Node) IsReady() bool { return n.GetStatus().Ready }

// GetClockError returns [core.Status.ClockError].
func (n *Node) GetClockError() time.Duration { return n.status.Load().ClockError }

// ListMembers returns the member list, sorted by ID, which must not be modified.
func (n *Node) ListMembers() []Member { return n.status.Load().Members }

// AddMember adds member, or updates the one with its ID, and waits for the commit.
// Replicas then move in the background until [core.Status.Balanced]. Any node may call it.
func (n *Node) AddMember(ctx context.Context, member Member) error {
	return n.changeMembership(ctx, func() *core.MembershipChange { return n.core.AddMember(member) })
}

// RemoveMember moves all replicas off node id, which may be down, and waits until
// it is no longer a member. A removal that has begun continues after ctx ends.
func (n *Node) RemoveMember(ctx context.Context, id NodeID) error {
	return n.changeMembership(ctx, func() *core.MembershipChange { return n.core.RemoveMember(id) })
}

func (n *Node) changeMembership(ctx context.Context, newChange func() *core.MembershipChange) error {
	getChange := sync.OnceValue(newChange)
	return n.pollUntilDone(ctx, func() (bool, error) { return getChange().Advance() })
}

// Drain hands over every leadership that another node can take. The node declines
// leadership from then on.
func (n *Node) Drain(ctx context.Context) error {
	return n.pollUntilDone(ctx, func() (bool, error) { return n.core.Drain(), nil })
}

// pollUntilDone repeats step on the node goroutine until it completes or fails.
func (n *Node) pollUntilDone(ctx context.Context, step func() (isDone bool, err error)) error {
	outcome := make(chan error, 1)
	isFinished := false // belongs to the node goroutine
	attempt := func() {
		if isFinished || ctx.Err() != nil {
			return
		}
		if isDone, err := step(); isDone || err != nil {
			isFinished = true
			n.publishStatus()
			outcome <- err
		}
	}
	for {
		if err := n.enqueue(0, maxInboxBytes, attempt); err != nil {
			return err
		}
		select {
		case err := <-outcome:
			return err
		case <-ctx.Done():
			return ctx.Err()
		case <-time.After(pollInterval):
		}
	}
}

// GetIncarnation returns that of [Node.GetStatus].
func (n *Node) GetIncarnation() uint64 { return n.status.Load().Incarnation }
