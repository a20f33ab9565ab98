package core

import (
	"errors"
	"log/slog"
	"time"

	"github.com/galewright/galewright/internal/server/mesh"
)

// NodeID identifies a node. Zero means none.
type NodeID = mesh.NodeID

// ShardID is the index of a shard, from 0 to ShardCount-1.
type ShardID uint32

// Limits on configuration and requests.
const (
	MaxCommandBytes         = 1 << 20
	MaxShardCount           = 1024
	maxMemberCount          = 256
	maxNodeID        NodeID = 1<<63 - 1
	MaxMetadataBytes        = 1 << 10
)

// After ErrLeadershipLost and ErrClosed a proposal may still commit. After the
// other errors it does not.
var (
	ErrNotLeader         = errors.New("replication: this node does not lead the shard")
	ErrLeadershipLost    = errors.New("replication: leadership was lost before the outcome was known")
	ErrOverloaded        = errors.New("replication: too many requests are pending")
	ErrCommandTooLarge   = errors.New("replication: command exceeds MaxCommandBytes")
	ErrClosed            = errors.New("replication: node is closed")
	ErrInvalidMembership = errors.New("replication: invalid membership")
)

// StateMachine is one replica of one shard's state. Calls never overlap.
type StateMachine interface {
	// Apply executes a committed command deterministically and must not modify
	// it. The result goes to the proposer's callback, on the leader only.
	Apply(command []byte) any
	// Snapshot serializes the whole state. The log keeps the result, so nothing may modify it.
	Snapshot() ([]byte, error)
	// Restore replaces the whole state with a snapshot, and must not modify it.
	Restore(snapshot []byte) error
}

// SnapshotPreparer is a [StateMachine] that can spread the work of a snapshot over several ticks.
type SnapshotPreparer interface {
	// PrepareSnapshot is called once a tick until it returns true, and then Snapshot. It changes no result.
	PrepareSnapshot() (isPrepared bool)
}

// Member describes one node of the cluster.
type Member struct {
	ID NodeID
	// Address is the "host:port" at which other nodes reach its mesh listener.
	Address string
	// Zone is its failure domain. A shard's replicas spread evenly over zones.
	Zone string
	// Metadata is opaque to this package.
	Metadata []byte
	// Leaving is set while a removed node's replicas move to other nodes.
	Leaving bool
	// Region is the node's [Options.Region], once it has announced that. It is ignored as an input.
	Region string
}

// Options holds the settings that do not concern I/O.
//
// State machine methods, the callbacks here and the callbacks of requests all
// run on one goroutine. They must not block, and may submit further requests.
type Options struct {
	// Members lists the local node and the nodes to contact first. At bootstrap
	// it is the whole cluster, with equal IDs and zones on every node. Afterwards
	// the replicated member list takes precedence, and each node publishes the
	// Address, Zone and Metadata of its own entry to that list.
	Members []Member
	// Region is optional. A shard's replicas spread evenly over regions, and then over zones.
	Region string
	// Bootstrap, on at least one node, permits creating the cluster once all
	// Members have confirmed that they hold no data. It has no effect otherwise.
	Bootstrap bool
	// ShardCount is fixed at bootstrap and equal on all nodes. Two shards per
	// node balance well.
	ShardCount int
	// AssumeDiskIntact lets a replica start from the best log once all members have
	// answered, or a bare majority of voters that hold a log, counting itself. It is an
	// operator's override for a permanent loss of nodes or disks, off by default because
	// it can lose commits. See journal/restart-protocol.md.
	AssumeDiskIntact bool
	// LostNodes lists, with AssumeDiskIntact, the nodes whose answer is not awaited. Commits that only they hold are lost.
	LostNodes []NodeID
	// SnapshotBytes is the minimum log growth between two snapshots of a shard.
	// The default is 1 MiB.
	SnapshotBytes int
	// NodeDownTimeout is the silence after which a voter may be demoted, and the removal of another
	// member stops waiting for it. Safety does not depend on it. The default is 3 s.
	NodeDownTimeout time.Duration
	// MaxFormatVersion defaults to the constant of that name. Tests lower it to model an earlier release.
	MaxFormatVersion uint32

	// NewStateMachine returns the empty state of shard. It is called whenever a
	// replica starts on this node, and supersedes that shard's earlier instance.
	NewStateMachine func(shard ShardID) StateMachine
	// OnLeadership, if set, reports that this node gained or lost the leadership
	// of shard in term. A gain follows the application of every earlier commit.
	OnLeadership func(shard ShardID, term uint64, isLeader bool)
	// OnReelection, if set, precedes the report of a gain if no other process has led shard since this one last did.
	OnReelection func(shard ShardID)
	// OnLeaderChange, if set, reports the new leader of any shard, or zero while
	// none is known. It is also called when the same node leads a new term.
	OnLeaderChange func(shard ShardID, leader NodeID)
	// OnFormat, if set, reports the format version that all nodes support: once while the node
	// is created, and again when it rises. A command must not need a later one.
	OnFormat func(version uint32)
	// NewRollbackCommand, if set, is called at the leader of shard when any of its replicas has started with AssumeDiskIntact.
	// The command precedes all later proposals and the new lineage, so no leader can have that lineage without it.
	NewRollbackCommand func(shard ShardID) []byte
	// GetWallTime, if set, lets the nodes compare their wall clocks; see [Status.ClockError].
	GetWallTime func() time.Time
	// Logger defaults to discarding.
	Logger *slog.Logger
}

// Role is a node's relation to one shard.
type Role string

// The roles of a node in a shard.
const (
	RoleNone       Role = "none"
	RoleRestarting Role = "restarting"
	RoleFollower   Role = "follower"
	RoleLeader     Role = "leader"
)

// ShardStatus is one node's view of one shard.
type ShardStatus struct {
	Shard            ShardID
	Role             Role
	Leader           NodeID
	Term             uint64
	Voters, Learners []NodeID
	// AppliedIndex and LogEntryCount describe the local replica.
	AppliedIndex, LogEntryCount uint64
}

// Counters holds one node's totals since its start.
type Counters struct {
	AppliedCommands, Syncs, WrittenBytes uint64
	// WriteTime is spent writing and syncing the log. The driver measures it.
	WriteTime time.Duration
	// ElectionTimeouts counts pre-votes started because no leader was heard. They depose no leader.
	ElectionTimeouts uint64
	// Elections counts the votes that this node started to replace another leader. A
	// handover is none, nor is the re-election of a leader when a replica restarts.
	Elections       uint64
	LeadershipGains uint64
}

// Status is one node's view of the cluster.
type Status struct {
	// Ready means that the node is a member, its replicas have completed the restart protocol, it knows a
	// leader for every shard, and its disk and clock work. Otherwise NotReadyCause says what is missing.
	Ready         bool
	NotReadyCause string
	// ServesOtherShards means that only some leaders are missing for Ready, and that the node reaches most members.
	ServesOtherShards bool
	// ClockError is how far the local wall clock is ahead of a majority's. It is 0 while they agree.
	ClockError time.Duration
	// IsClockCompared is false while ClockError is unknown: from the start until other
	// nodes have confirmed or corrected the wall clock or count as down, and while a correction is pending.
	IsClockCompared bool
	// Balanced means that all replicas and leaders are on their assigned nodes, except that
	// any replica may stand in for a running node that cannot lead, such as a drained one.
	Balanced bool
	// DiskSlow means that the node declines leadership because its syncs are slow.
	DiskSlow bool
	Members  []Member
	// Unreachable lists the members without two-way contact with this node.
	Unreachable []NodeID
	// RegionRoundTrips has the round trip to each other region that has been heard.
	RegionRoundTrips map[string]time.Duration
	// Duplicates lists the members whose ID two running processes use.
	Duplicates []NodeID
	// Incarnation distinguishes a restored cluster from its predecessor. It is 0 until the node has joined one.
	Incarnation uint64
	// FormatVersion is the one in use. Outdated lists the members that keep it from rising, or that lack it.
	FormatVersion uint32
	Outdated      []NodeID
	Shards        []ShardStatus
	Counters
}
