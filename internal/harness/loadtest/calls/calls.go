// Package calls names the group calls of a plan for the registry, in the load test and in the simulation.
package calls

import (
	"fmt"

	"github.com/galewright/galewright/internal/harness/loadtest/scenario"
	"github.com/galewright/galewright/internal/server/registry"
	"github.com/galewright/galewright/internal/server/signaling/nodewire"
)

// FormatLegID returns the session ID of a participant of a group call. It is in the call's shard, so a node keeps it.
func FormatLegID(callID string, side scenario.Side, shardCount int) string {
	for suffix := 0; ; suffix++ {
		id := fmt.Sprintf("%s.%s.%d", callID, side, suffix)
		if nodewire.GetShard(id, shardCount) == nodewire.GetShard(callID, shardCount) {
			return id
		}
	}
}

// BuildCreation returns the change that creates a group call. Each participant's ID is their side.
func BuildCreation(callID string, sides []scenario.Side, shardCount int, isRecorded bool) *registry.CallChange {
	created := &registry.Call{Topology: registry.Topology_TOPOLOGY_SFU, ShardCount: uint32(shardCount)}
	for _, side := range sides {
		created.Participants = append(created.Participants, &registry.CallParticipant{
			Id: string(side), Name: string(side), Role: side.GetRole(), SessionId: FormatLegID(callID, side, shardCount),
		})
	}
	return &registry.CallChange{CallId: callID, Create: created, SetRecording: &isRecorded}
}
