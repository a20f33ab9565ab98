// Package router connects one node's gateway and leader to the mesh and to the
// replicated log. It has no I/O or goroutines, so a production node and the
// simulation share it.
package router

import (
	"log/slog"

	"github.com/galewright/galewright/internal/server/mesh"
	"github.com/galewright/galewright/internal/server/replication/core"
	"github.com/galewright/galewright/internal/server/signaling/gateway"
	"github.com/galewright/galewright/internal/server/signaling/leader"
	"github.com/galewright/galewright/internal/server/signaling/nodewire"
)

// Router passes a node's input to its components. Fields that are not optional must be set before the first input.
type Router struct {
	Leader  *leader.Leader
	Gateway *gateway.Gateway
	// CallLeader and CallGateway run a call with exclusive access to the component.
	// Either may defer it, and CallLeader may drop it.
	CallLeader, CallGateway func(call func())
	// IsLeaderBacklogged, if set, reports whether calls of CallLeader wait long. CallLeaderFirst overtakes them.
	IsLeaderBacklogged func() bool
	CallLeaderFirst    func(call func())
	// HandleOperatorMessage receives the messages of nodewire.GatewayChannel that are not for a socket.
	HandleOperatorMessage func(from mesh.NodeID, message *nodewire.GatewayMessage)
	// GetIncarnation returns [core.Status.Incarnation]. If it is set, the messages of other incarnations are dropped.
	GetIncarnation func() uint64
	Logger         *slog.Logger
}

func (r *Router) isForeign(incarnation uint64) bool {
	return r.GetIncarnation != nil && incarnation != r.GetIncarnation()
}

// AddCallbacks returns options with the state machine and the leadership callbacks set. It needs only r.Leader.
func (r *Router) AddCallbacks(options core.Options) core.Options {
	options.NewStateMachine, options.OnLeadership = r.Leader.NewStateMachine, r.Leader.HandleLeadership
	options.OnFormat, options.NewRollbackCommand = r.Leader.HandleFormat, r.Leader.NewRollbackCommand
	options.OnReelection = r.Leader.HandleReelection
	options.OnLeaderChange = func(shard core.ShardID, leaderID core.NodeID) {
		r.Leader.HandleLeaderChange(shard, leaderID)
		r.CallGateway(func() { r.Gateway.HandleLeaderChange(shard, leaderID) })
	}
	return options
}

// HandleLeaderMessage handles a payload of [nodewire.LeaderChannel].
func (r *Router) HandleLeaderMessage(from mesh.NodeID, payload []byte) {
	message := new(nodewire.LeaderMessage)
	if err := message.UnmarshalVT(payload); err != nil {
		r.Logger.Warn("malformed leader message", "from", from, "error", err)
		return
	}
	if !r.isForeign(message.Incarnation) {
		r.queueLeaderMessage(from, message)
	}
}

// queueLeaderMessage lets leases and admissions overtake a backlog of the peers' and the operators' requests.
func (r *Router) queueLeaderMessage(from mesh.NodeID, message *nodewire.LeaderMessage) {
	handle := func() { r.Leader.HandleMessage(from, message) }
	switch {
	case r.IsLeaderBacklogged == nil || !r.IsLeaderBacklogged():
	case len(message.Renewals) > 0:
		r.CallLeaderFirst(func() { r.Leader.HandleEarlyRenewals(from, message) })
	case len(message.Forwards) == 0 && message.Call == nil:
		r.CallLeaderFirst(handle)
		return
	}
	r.CallLeader(handle)
}

// HandleGatewayMessage handles a payload of [nodewire.GatewayChannel].
func (r *Router) HandleGatewayMessage(from mesh.NodeID, payload []byte) {
	message := new(nodewire.GatewayMessage)
	switch err := message.UnmarshalVT(payload); {
	case err != nil:
		r.Logger.Warn("malformed gateway message", "from", from, "error", err)
	case r.isForeign(message.Incarnation) && !isStatsMessage(message):
	case message.SharedClock != nil:
		r.CallGateway(func() { r.Gateway.HandleClockReading(message.SharedClock) })
	case message.ServiceQuality != nil:
		r.CallGateway(func() { r.Gateway.HandleServiceQuality(from, message.ServiceQuality) })
	case message.DeviceChoices != nil:
		r.CallGateway(func() { r.Gateway.HandleDeviceChoices(message.DeviceChoices) })
	case message.Delivery != nil:
		r.CallGateway(func() { r.Gateway.HandleDelivery(from, message.Delivery) })
	default:
		r.HandleOperatorMessage(from, message)
	}
}

// isStatsMessage reports whether message only requests or returns a node's counters. Those pass between
// incarnations, so that the status of a cluster can say why a member with another's data directory is not ready.
func isStatsMessage(message *nodewire.GatewayMessage) bool {
	return message.CallResult.GetStats() != nil ||
		message.StatsCallId != 0 && message.SetDraining == nil
}
