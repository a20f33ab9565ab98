package signaling

import (
	"context"
	"fmt"
	"time"

	"github.com/galewright/galewright/internal/server/relay/control"
	"github.com/galewright/galewright/internal/server/relay/pool"
	"github.com/galewright/galewright/internal/server/replication"
	"github.com/galewright/galewright/internal/server/replication/core"
	"github.com/galewright/galewright/internal/server/signaling/leader"
)

// clusterClock implements [nodewire.Clock] with [Node.GetClusterTime].
type clusterClock struct{ node *Node }

func (clusterClock) Now() time.Time           { return time.Now() }
func (c clusterClock) GetWallTime() time.Time { return c.node.GetClusterTime() }

// GetClusterTime returns the local wall time or, if a majority of the nodes contradicts that, theirs.
func (n *Node) GetClusterTime() time.Time {
	return n.config.GetWallTime().Add(-n.replication.GetClockError())
}

// WaitForClusterTime is [Node.GetClusterTime] for a time that leaves the node, as in a token.
// It returns [ErrUnavailable] if the comparison with the other nodes' clocks does not end in time.
func (n *Node) WaitForClusterTime(ctx context.Context) (time.Time, error) {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	for !n.replication.GetStatus().IsClockCompared {
		select {
		case <-ctx.Done():
			return time.Time{}, fmt.Errorf("%w: the node is still comparing its wall clock with the other nodes", ErrUnavailable)
		case <-time.After(core.TickInterval):
		}
	}
	return n.GetClusterTime(), nil
}

// leaderDependencies implements [leader.Log] and [leader.Relays].
type leaderDependencies struct {
	leader.Log
	*pool.Pool
	confirmTerm func(ctx context.Context, shard replication.ShardID, term uint64) error
}

func (d *leaderDependencies) AcquireShard(
	shard replication.ShardID, term uint64, reservations []pool.Reservation,
) leader.Reservations {
	confirm := func(ctx context.Context) error { return d.confirmTerm(ctx, shard, term) }
	return d.Pool.AcquireShard(pool.Leadership{Shard: uint32(shard), Term: term, Confirm: confirm}, reservations)
}

// confirmTerm returns nil if this node led shard in term at some time during the call.
func (n *Node) confirmTerm(ctx context.Context, shard replication.ShardID, term uint64) error {
	outcome := make(chan error, 1)
	err := n.replication.ReadIndex(shard, func(err error) {
		if err == nil && !n.leader.IsLeading(shard, term) {
			err = replication.ErrLeadershipLost
		}
		outcome <- err
	})
	if err != nil {
		return err
	}
	select {
	case err := <-outcome:
		return err
	case <-ctx.Done():
		return ctx.Err()
	}
}

// findRevokedTickets implements [pool.Config.FindRevokedTickets].
func (n *Node) findRevokedTickets(tickets [][]byte, revoke func([][]byte)) {
	n.callLeader(func() {
		if revoked := n.leader.ListRevokedTickets(tickets); len(revoked) > 0 {
			revoke(revoked)
		}
	})
}

// recordPathTotals implements [pool.Config.RecordPathTotals].
func (n *Node) recordPathTotals(totals []*control.PathTotal) {
	if n.config.RecordEvents {
		n.callLeader(func() { n.leader.RecordRelayTotals(totals) })
	}
}
