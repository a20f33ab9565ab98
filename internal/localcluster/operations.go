package localcluster

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"

	"github.com/galewright/galewright/internal/psktls"
	"github.com/galewright/galewright/internal/signaling/nodewire"
	"github.com/galewright/galewright/internal/subprocess"
)

// This file holds an operator's actions on a node, each through its three layers.

var errWrongRole = errors.New("the node's role does not have this operation")

// Drain returns when no path is left on a relay.
func (n *Node) Drain(ctx context.Context) error {
	return n.callSupervisor(ctx, "Drain", subprocess.Empty{})
}

// Drain forwards to the node.
func (s *supervisor) Drain(argument subprocess.Empty, reply *subprocess.Empty) error {
	return forwardCall(s, "Drain", argument, reply)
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
	return n.callSupervisor(ctx, "EndSession", sessionID)
}

// EndSession forwards to the node.
func (s *supervisor) EndSession(sessionID string, reply *subprocess.Empty) error {
	return forwardCall(s, "EndSession", sessionID, reply)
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
	leaderID, err := subprocess.Call[int](ctx, n.supervisor, "FindLeader", sessionID)
	if err != nil {
		return nil, n.wrapError(err)
	}
	return n.cluster.Signaling[leaderID-1], nil
}

// FindLeader forwards to the node.
func (s *supervisor) FindLeader(sessionID string, leaderID *int) error {
	return forwardCall(s, "FindLeader", sessionID, leaderID)
}

// FindLeader implements [Node.FindLeader].
func (h *harness) FindLeader(sessionID string, leaderID *int) error {
	if h.signaling == nil {
		return errWrongRole
	}
	shard := nodewire.GetShard(sessionID, shardsPerNode*h.signalingCount)
	if *leaderID = int(h.signaling.GetReplication().Leader(shard)); *leaderID == 0 {
		return fmt.Errorf("shard %d has no leader", shard)
	}
	return nil
}

// NewRelayTLS returns the configuration with which peers verify relays under [Settings.EnableRelayTLS].
func (c *Cluster) NewRelayTLS() (*tls.Config, error) { return c.manifest.newRelayTLS() }

func (m *Manifest) newRelayTLS() (*tls.Config, error) {
	config, err := psktls.NewConfig("turns:" + m.NodeSecret)
	if err == nil {
		config.ClientAuth = tls.NoClientCert
	}
	return config, err
}
