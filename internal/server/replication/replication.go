// Package replication runs sharded, replicated state machines on Raft, with one
// Pebble log and one fsync stream per node. It is the concurrent driver of
// package core, which makes every decision.
package replication

import (
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/galewright/galewright/internal/server/mesh"
	"github.com/galewright/galewright/internal/server/replication/core"
)

type (
	// NodeID is [core.NodeID].
	NodeID = core.NodeID
	// ShardID is [core.ShardID].
	ShardID = core.ShardID
	// StateMachine is [core.StateMachine].
	StateMachine = core.StateMachine
	// Member is [core.Member].
	Member = core.Member
	// Options is [core.Options].
	Options = core.Options
	// Status is [core.Status].
	Status = core.Status
)

// The errors of package core.
var (
	ErrNotLeader         = core.ErrNotLeader
	ErrLeadershipLost    = core.ErrLeadershipLost
	ErrOverloaded        = core.ErrOverloaded
	ErrCommandTooLarge   = core.ErrCommandTooLarge
	ErrClosed            = core.ErrClosed
	ErrInvalidMembership = core.ErrInvalidMembership
)

// Config configures a node.
type Config struct {
	Options
	// Mesh supplies the node's ID and transport. The node handles channels 0 and
	// 1 and keeps the addresses of all members current. The caller closes it.
	Mesh *mesh.Mesh
	// Directory holds the log.
	Directory string
	// FS defaults to the host's file system.
	FS vfs.FS
	// UsesHostMarker keeps a marker in the host's memory, for [core.Config.IsDiskCurrent].
	UsesHostMarker bool
}
