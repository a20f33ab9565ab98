// Package replicationsim runs replication cores on one goroutine, with virtual time,
// a simulated network and simulated disks. A seed determines the whole run.
package replicationsim

import (
	"fmt"
	"hash"
	"hash/crc32"
	"slices"
	"time"

	"github.com/galewright/galewright/internal/harness/virtualtime"
	"github.com/galewright/galewright/internal/server/replication/core"
)

const zoneCount = 3

// Config configures a [Cluster].
type Config struct {
	NodeCount, ShardCount int
	// Configure is called before every start of node. It must set NewStateMachine
	// and may change any other option.
	Configure func(node *Node, options *core.Options)
}

// Link describes one direction between two nodes.
type Link struct {
	// Delay is extended by a uniform share of Jitter per message, which reorders messages.
	Delay, Jitter time.Duration
	// Loss and Duplication are probabilities per message.
	Loss, Duplication float64
}

// HealthyLink is a link inside a data centre.
var HealthyLink = Link{Delay: 200 * time.Microsecond}

// Cluster is a set of simulated nodes.
type Cluster struct {
	*virtualtime.Scheduler
	// Nodes is indexed by node ID minus one.
	Nodes []*Node
	// GetLink, if set, gives the current conditions of each link. Otherwise all are healthy.
	GetLink func(from, to core.NodeID) Link
	// BulkDelay is the additional time that a snapshot or a log copy takes.
	BulkDelay time.Duration

	config Config
	trace  hash.Hash32
	// replacedNodes holds the machines whose IDs others have taken, by address.
	replacedNodes map[string]*Node
}

// NewCluster starts config.NodeCount nodes in three zones, all permitted to bootstrap.
func NewCluster(scheduler *virtualtime.Scheduler, config Config) *Cluster {
	c := &Cluster{Scheduler: scheduler, config: config, trace: crc32.NewIEEE(), replacedNodes: map[string]*Node{}}
	for range config.NodeCount {
		c.AddNode()
	}
	for _, node := range c.Nodes {
		node.Start()
	}
	return c
}

// AddNode returns a new stopped node with an empty disk. It is not yet a member.
func (c *Cluster) AddNode() *Node {
	id := core.NodeID(len(c.Nodes) + 1)
	node := &Node{
		Member:    core.Member{ID: id, Address: fmt.Sprint("node-", id), Zone: fmt.Sprint("zone-", id%zoneCount)},
		SyncDelay: time.Millisecond,
		cluster:   c,
	}
	c.Nodes = append(c.Nodes, node)
	return node
}

// ReplaceNode gives the ID of replaced to a new stopped node with an empty disk, at another address. The
// replaced machine keeps its disk and its configured members, may run, and gets the packets for its address.
func (c *Cluster) ReplaceNode(replaced *Node) *Node {
	node := &Node{Member: replaced.Member, SyncDelay: replaced.SyncDelay, cluster: c}
	node.Address += "-replacement"
	c.Nodes[node.ID-1], c.replacedNodes[replaced.Address] = node, replaced
	return node
}

// Node returns the node with the given ID.
func (c *Cluster) Node(id core.NodeID) *Node { return c.Nodes[id-1] }

// FindLeader returns a running node that considers itself the leader of shard, or nil.
func (c *Cluster) FindLeader(shard core.ShardID) *Node {
	for _, node := range c.Nodes {
		if node.Core != nil && node.Core.GetLeader(shard) == node.ID {
			return node
		}
	}
	return nil
}

// IsReady reports whether every running node is ready.
func (c *Cluster) IsReady() bool {
	return !slices.ContainsFunc(c.Nodes, func(node *Node) bool { return node.Core != nil && !node.Core.IsReady() })
}

// IsBalanced reports whether every running node is ready and sees nothing left to move.
func (c *Cluster) IsBalanced() bool {
	return c.IsReady() &&
		!slices.ContainsFunc(c.Nodes, func(node *Node) bool {
			return node.Core != nil && !node.Core.GetStatus().Balanced
		})
}

// Transmit simulates one mesh message: deliver runs on node to zero, one or two
// times, possibly in a process that started after the message was sent.
func (c *Cluster) Transmit(from, to core.NodeID, deliver func()) {
	c.transmitToNode(from, c.Node(to), deliver)
}

func (c *Cluster) transmitToNode(from core.NodeID, to *Node, deliver func()) {
	link := HealthyLink
	if c.GetLink != nil && from != to.ID {
		link = c.GetLink(from, to.ID)
	}
	if c.Random.Float64() < link.Loss {
		return
	}
	arrive := func() { to.Execute(deliver) }
	c.Schedule(link.Delay+c.DrawDuration(link.Jitter), arrive)
	if c.Random.Float64() < link.Duplication {
		c.Schedule(link.Delay+c.DrawDuration(link.Jitter), arrive)
	}
}

// TraceDigest returns a checksum of all packets so far, to compare two runs.
func (c *Cluster) TraceDigest() uint32 { return c.trace.Sum32() }
