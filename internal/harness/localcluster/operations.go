package localcluster

import (
	"context"
	"errors"
	"fmt"

	"github.com/galewright/galewright/internal/harness/subprocess"
	"github.com/galewright/galewright/internal/server/signaling"
	"github.com/galewright/galewright/internal/server/signaling/nodewire"
)

// This file holds an operator's actions on a node, each with its implementation in the harness.

var errWrongRole = errors.New("the node's role does not have this operation")

// Drain returns when no path is left on a relay.
func (n *Node) Drain(ctx context.Context) error {
	_, err := callHarness[subprocess.Empty](ctx, n, "Drain", subprocess.Empty{})
	return err
}

// Drain implements [Node.Drain].
func (h *harness) Drain(subprocess.Empty, *subprocess.Empty) error {
	if h.relay == nil {
		return errWrongRole
	}
	ctx, cancel := context.WithTimeout(context.Background(), nodeCallTimeout)
	defer cancel()
	return h.relay.Drain(ctx)
}

// EndSession ends a session through a signaling node.
func (n *Node) EndSession(ctx context.Context, sessionID string) error {
	_, err := callHarness[subprocess.Empty](ctx, n, "EndSession", sessionID)
	return err
}

// EndSession implements [Node.EndSession].
func (h *harness) EndSession(sessionID string, _ *subprocess.Empty) error {
	if h.signaling == nil {
		return errWrongRole
	}
	ctx, cancel := context.WithTimeout(context.Background(), nodeCallTimeout)
	defer cancel()
	_, err := h.signaling.EndSession(ctx, sessionID)
	return err
}

// FindLeader returns the leader of a session's shard, as a signaling node knows it.
func (n *Node) FindLeader(ctx context.Context, sessionID string) (*Node, error) {
	leaderID, err := callHarness[int](ctx, n, "FindLeader", sessionID)
	if err != nil {
		return nil, err
	}
	return n.cluster.Signaling[leaderID-1], nil
}

// FindLeader implements [Node.FindLeader].
func (h *harness) FindLeader(sessionID string, leaderID *int) error {
	if h.signaling == nil {
		return errWrongRole
	}
	shard := nodewire.GetShard(sessionID, shardsPerNode*h.signalingCount)
	if *leaderID = int(h.signaling.GetReplication().GetLeader(shard)); *leaderID == 0 {
		return fmt.Errorf("shard %d has no leader", shard)
	}
	return nil
}

// Inspection wraps the reply of InspectSession, because an RPC reply cannot be nil.
type Inspection struct{ Session *signaling.SessionDetail }

// InspectSession is a linearizable read through a signaling node. It returns nil for an unknown session.
func (n *Node) InspectSession(ctx context.Context, sessionID string) (*signaling.SessionDetail, error) {
	inspection, err := callHarness[Inspection](ctx, n, "InspectSession", sessionID)
	return inspection.Session, err
}

// InspectSession implements [Node.InspectSession].
func (h *harness) InspectSession(sessionID string, reply *Inspection) (err error) {
	if h.signaling == nil {
		return errWrongRole
	}
	ctx, cancel := context.WithTimeout(context.Background(), nodeCallTimeout)
	defer cancel()
	if reply.Session, err = h.signaling.InspectSession(ctx, sessionID); errors.Is(err, signaling.ErrSessionNotFound) {
		return nil
	}
	return err
}
