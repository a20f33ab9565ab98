package signaling

import (
	"context"
	"crypto/rand"
	"slices"
	"time"

	"github.com/galewright/galewright/internal/server/mesh"
	"github.com/galewright/galewright/internal/server/replication"
	"github.com/galewright/galewright/internal/server/signaling/nodewire"
)

// GetStats returns this node's gauges and counters. The leader's
// are up to gateway.TickInterval old.
func (n *Node) GetStats() *Stats {
	stats := &Stats{Leader: n.leaderStats.Load().CloneVT(), NotReadyCause: n.GetNotReadyCause(), IsDraining: n.IsDraining()}
	stats.IsReady = stats.NotReadyCause == ""
	n.gatewayCalls.postAndWait(n.clusterSemaphore, func() { stats.Gateway = n.gateway.GetStats() })
	for _, relay := range n.relays.ListRelays() {
		if !relay.Alive {
			dead := &nodewire.DeadRelay{Id: relay.RelayID, ReportAgeMs: nodewire.ToMilliseconds(relay.ReportAge)}
			stats.DeadRelays = append(stats.DeadRelays, dead)
		}
	}
	return stats
}

// FetchStats returns the result of [Node.GetStats] on any member. This node
// then lists that member's dead relays too, so that a restart does not forget them.
func (n *Node) FetchStats(ctx context.Context, member mesh.NodeID) (*Stats, error) {
	result, err := n.calls.awaitResult(ctx, callRetryInterval, func(callID uint64) {
		(&nodewire.GatewayMessage{StatsCallId: callID}).Send(incarnationNetwork{n}, member)
	})
	stats := result.GetStats()
	for _, dead := range stats.GetDeadRelays() {
		n.relays.AddDeadRelay(dead.Id, nodewire.ToDuration(dead.ReportAgeMs))
	}
	return stats, err
}

// SetDraining makes any member hand over its shards and sockets, or take them again.
// It keeps its replicas. A restart ends the drain.
func (n *Node) SetDraining(ctx context.Context, member mesh.NodeID, isDraining bool) error {
	_, err := n.calls.awaitGuardedResult(ctx, func(callID uint64, guard *nodewire.CallGuard) {
		(&nodewire.GatewayMessage{StatsCallId: callID, SetDraining: &isDraining, Guard: guard}).Send(incarnationNetwork{n}, member)
	})
	return err
}

// IsDraining reports whether [Node.SetDraining] has drained this node.
func (n *Node) IsDraining() bool { return n.isDraining.Load() }

// handleOperatorMessage stays silent on a failure, and the caller repeats the call.
func (n *Node) handleOperatorMessage(from mesh.NodeID, message *nodewire.GatewayMessage) {
	switch {
	case message.CallResult != nil:
		n.calls.deliverResult(message.CallResult)
	case message.SocketDemand != nil:
		nodeCount := len(n.replication.ListMembers())
		n.callGateway(func() { n.gateway.RecordSocketDemand(from, *message.SocketDemand, nodeCount) })
	case message.SetDraining != nil:
		n.handleDrainCall(from, message)
	case message.StatsCallId != 0:
		result := &nodewire.CallResult{Id: message.StatsCallId, Stats: n.GetStats()}
		(&nodewire.GatewayMessage{CallResult: result}).Send(incarnationNetwork{n}, from)
	}
}

func (n *Node) handleDrainCall(from mesh.NodeID, message *nodewire.GatewayMessage) {
	n.drainMutex.Lock()
	defer n.drainMutex.Unlock()
	result := &nodewire.CallResult{Id: message.StatsCallId}
	if isAdmitted, nonce := n.drainGuards.AdmitCall(message.Guard, time.Now(), rand.Reader); isAdmitted {
		n.drainGuards.FinishCall(message.Guard)
		if n.applyDraining(*message.SetDraining) != nil {
			return
		}
	} else {
		result.Nonce = nonce
	}
	(&nodewire.GatewayMessage{CallResult: result}).Send(incarnationNetwork{n}, from)
}

func (n *Node) applyDraining(isDraining bool) error {
	if err := n.replication.SetDraining(isDraining); err != nil || n.isDraining.Swap(isDraining) == isDraining {
		return err
	}
	n.config.Logger.Info("drain state changed", "draining", isDraining)
	n.callGateway(n.updateGatewayShutdown)
	return nil
}

// updateGatewayShutdown sends the peers to other nodes during a drain, and once
// this node is being removed, after which it learns of no leader. It runs in n.gatewayCalls.
func (n *Node) updateGatewayShutdown() {
	isShutDown := n.IsDraining() || !slices.ContainsFunc(n.replication.ListMembers(), func(member replication.Member) bool {
		return member.ID == n.config.ID && !member.Leaving
	})
	if isShutDown == n.isGatewayShutDown {
		return
	}
	if n.isGatewayShutDown = isShutDown; isShutDown {
		n.gateway.Shutdown()
	} else {
		n.gateway.CancelShutdown()
	}
}
