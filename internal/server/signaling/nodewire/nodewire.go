// Package nodewire defines the messages between signaling nodes, their routing,
// and the environment that the I/O-free gateway and leader share.
package nodewire

import (
	"math"
	"time"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/galewright/galewright/internal/server/mesh"
	"github.com/galewright/galewright/internal/server/registry"
	"github.com/galewright/galewright/internal/server/replication/core"
)

const (
	// LeaderChannel carries [LeaderMessage].
	LeaderChannel mesh.Channel = 2
	// GatewayChannel carries [GatewayMessage].
	GatewayChannel mesh.Channel = 3
	// LargeResultChannel carries a [GatewayMessage] with a large result, so that it delays no peer.
	LargeResultChannel mesh.Channel = 4
	// BackupChannel carries one with a backup, so that it delays no other result either.
	BackupChannel mesh.Channel = 5
	// AdmissionShard is the shard whose leader is the admission leader, until the shards endorse another.
	AdmissionShard core.ShardID = 0
)

// Network sends best-effort messages, as [mesh.Mesh] does. Send neither blocks
// nor delivers synchronously.
type Network interface {
	Send(to mesh.NodeID, channel mesh.Channel, payload []byte) bool
}

// Clock is a node's time source.
type Clock interface {
	// Now is monotonic; only differences between its results are meaningful.
	Now() time.Time
	// GetWallTime may step. It serves token checks, displayed times,
	// and the deadline that a new leader continues.
	GetWallTime() time.Time
}

// GetShard returns the shard that holds a session.
func GetShard(sessionID string, shardCount int) core.ShardID {
	return core.ShardID(registry.GetShardIndex(sessionID, shardCount))
}

// Send encodes the message and sends it to node. It does nothing if node is 0.
func (m *LeaderMessage) Send(network Network, node mesh.NodeID) {
	sendMessage(network, node, LeaderChannel, m.MarshalVT)
}

// Send encodes the message and sends it to node. It does nothing if node is 0.
func (m *GatewayMessage) Send(network Network, node mesh.NodeID) {
	sendMessage(network, node, GatewayChannel, m.MarshalVT)
}

func sendMessage(network Network, node mesh.NodeID, channel mesh.Channel, marshal func() ([]byte, error)) {
	if node != 0 {
		payload, _ := marshal() // Generated encoders have no failure case.
		network.Send(node, channel, payload)
	}
}

// incarnationField is the field number of the incarnation in both [LeaderMessage] and [GatewayMessage].
const incarnationField = 15

// AppendIncarnation sets the incarnation of an encoded [LeaderMessage] or [GatewayMessage].
func AppendIncarnation(payload []byte, incarnation uint64) []byte {
	if incarnation == 0 {
		return payload
	}
	return protowire.AppendFixed64(protowire.AppendTag(payload, incarnationField, protowire.Fixed64Type), incarnation)
}

// ToMilliseconds converts duration for a *_ms field, clamped to the field's range.
func ToMilliseconds(duration time.Duration) uint32 {
	return uint32(min(max(duration.Milliseconds(), 0), math.MaxUint32))
}

// ToDuration converts the value of a *_ms field.
func ToDuration(milliseconds uint32) time.Duration {
	return time.Duration(milliseconds) * time.Millisecond
}
