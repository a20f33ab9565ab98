// Package replicationtest runs a replication cluster inside a test process, on
// loopback TCP and in-memory file systems.
package replicationtest

import (
	"crypto/rand"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/galewright/galewright/internal/harness/testsupport"
	"github.com/galewright/galewright/internal/server/mesh"
	"github.com/galewright/galewright/internal/server/replication"
)

const (
	// waitTimeout fails a test whose condition never holds. It allows for a busy machine.
	waitTimeout  = time.Minute
	pollInterval = 5 * time.Millisecond
	zoneCount    = 3
)

// Cluster is a set of nodes with IDs from 1. Use it from the test's goroutine only.
type Cluster struct {
	t         testing.TB
	configure func(*replication.Config)
	// clusterID is random, so that no node of another test can join.
	clusterID string
	// members and hosts are indexed by node ID minus one.
	members      []replication.Member
	hosts        []*host
	initialCount int
}

type host struct {
	fs   vfs.FS
	mesh *mesh.Mesh
	node *replication.Node
}

// Start bootstraps nodeCount nodes, waits until all are ready, and stops them when
// the test ends. configure is called before every start of a node, whose ID is
// config.Mesh.ID(). It must set NewStateMachine and may change anything else.
// ShardCount is preset to twice nodeCount.
func Start(t testing.TB, nodeCount int, configure func(config *replication.Config)) *Cluster {
	t.Helper()
	c := &Cluster{t: t, configure: configure, clusterID: rand.Text(), initialCount: nodeCount}
	for range nodeCount {
		c.addHost()
	}
	for _, member := range c.members {
		c.StartNode(member.ID)
	}
	c.WaitUntilReady()
	return c
}

func (c *Cluster) addHost() replication.NodeID {
	id := replication.NodeID(len(c.hosts) + 1)
	c.hosts = append(c.hosts, &host{fs: vfs.NewMem()})
	c.members = append(c.members, replication.Member{ID: id, Zone: fmt.Sprint("zone-", id%zoneCount)})
	c.openMesh(id)
	return id
}

func (c *Cluster) openMesh(id replication.NodeID) {
	listener := testsupport.Listen(c.t)
	c.t.Cleanup(func() { c.StopNode(id) })
	c.members[id-1].Address = listener.Addr().String()
	var err error
	c.hosts[id-1].mesh, err = mesh.New(mesh.Config{ID: id, ClusterID: c.clusterID, Listener: listener})
	require.NoError(c.t, err)
}

// StartNode starts a stopped node from its disk, on a new port.
func (c *Cluster) StartNode(id replication.NodeID) {
	c.t.Helper()
	h := c.hosts[id-1]
	if h.mesh == nil {
		c.openMesh(id)
	}
	config := replication.Config{Mesh: h.mesh, Directory: "data", FS: h.fs, Options: replication.Options{
		Members: slices.Clone(c.members), Bootstrap: true, ShardCount: 2 * c.initialCount,
	}}
	c.configure(&config)
	node, err := replication.Open(config)
	require.NoError(c.t, err)
	h.node = node
	node.Start()
}

// StartNewNode starts a node that is not a member, and returns the argument for AddMember.
func (c *Cluster) StartNewNode() replication.Member {
	c.t.Helper()
	id := c.addHost()
	c.StartNode(id)
	return c.members[id-1]
}

// StopNode stops node id, if it runs, without handing over leadership.
func (c *Cluster) StopNode(id replication.NodeID) {
	c.t.Helper()
	h := c.hosts[id-1]
	if h.mesh != nil {
		require.NoError(c.t, h.mesh.Close())
	}
	if h.node != nil {
		require.NoError(c.t, h.node.Close())
	}
	h.mesh, h.node = nil, nil
}

// WipeDisk gives the stopped node id an empty disk.
func (c *Cluster) WipeDisk(id replication.NodeID) { c.hosts[id-1].fs = vfs.NewMem() }

// Node returns node id, or nil while it is stopped.
func (c *Cluster) Node(id replication.NodeID) *replication.Node { return c.hosts[id-1].node }

// WaitForLeader returns the ID of a running node that leads shard.
func (c *Cluster) WaitForLeader(shard replication.ShardID) replication.NodeID {
	c.t.Helper()
	var index int
	c.waitUntil(fmt.Sprintf("shard %d has a leader", shard), func() bool {
		index = slices.IndexFunc(
			c.hosts,
			func(h *host) bool { return h.node != nil && h.node.GetLeader(shard) == h.mesh.ID() },
		)
		return index >= 0
	})
	return c.members[index].ID
}

// WaitUntilReady waits until every running node is ready.
func (c *Cluster) WaitUntilReady() {
	c.t.Helper()
	c.waitForStatus("all nodes are ready", func(status replication.Status) bool { return status.Ready })
}

// WaitUntilBalanced waits until every running node is ready and no replica or leader is left to move.
func (c *Cluster) WaitUntilBalanced() {
	c.t.Helper()
	c.waitForStatus(
		"the cluster is balanced",
		func(status replication.Status) bool { return status.Ready && status.Balanced },
	)
}

func (c *Cluster) waitForStatus(description string, matches func(replication.Status) bool) {
	c.t.Helper()
	c.waitUntil(description, func() bool {
		return !slices.ContainsFunc(c.hosts, func(h *host) bool {
			return h.node != nil && !matches(h.node.GetStatus())
		})
	})
}

func (c *Cluster) waitUntil(description string, condition func() bool) {
	c.t.Helper()
	testsupport.Poller{Timeout: waitTimeout, Interval: pollInterval}.WaitUntil(c.t, description, condition)
}
