// Package signalingtest runs signaling nodes and relays in a test's process, on
// loopback sockets and in-memory disks, and provides a raw protocol client.
package signalingtest

import (
	"crypto/rand"
	"fmt"
	"net/http"
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/galewright/galewright/internal/harness/testsupport"
	"github.com/galewright/galewright/internal/server/mesh"
	"github.com/galewright/galewright/internal/server/relay"
	"github.com/galewright/galewright/internal/server/replication"
	"github.com/galewright/galewright/internal/server/signaling"
	"github.com/galewright/galewright/internal/server/signaling/nodewire"
	"github.com/galewright/galewright/internal/wire"
	"github.com/galewright/galewright/internal/wire/token"
)

const loopback = "127.0.0.1:0"

// Cluster is a set of nodes with IDs from 1. Start and stop them on the test's goroutine only.
type Cluster struct {
	Keys *token.KeySet
	// HTTPClient, if set, opens the sockets of later peers.
	HTTPClient *http.Client

	t     testing.TB
	start StartFunc
	// configs and nodes are indexed by node ID minus one. The configs share one member list.
	configs []signaling.Config
	nodes   []*signaling.Node
}

// Start bootstraps nodeCount nodes, waits until all are ready, and stops them when
// the test ends. Each option may change each node's configuration.
func Start(t testing.TB, nodeCount int, options ...func(*signaling.Config)) *Cluster {
	t.Helper()
	return StartWith(t, signaling.Start, nodeCount, options...)
}

// StartFunc has the signature of [signaling.Start].
type StartFunc func(signaling.Config) (*signaling.Node, error)

// StartWith is [Start] with another function that starts and restarts each node.
func StartWith(t testing.TB, start StartFunc, nodeCount int, options ...func(*signaling.Config)) *Cluster {
	t.Helper()
	keys, err := token.NewKeySet(token.Key{ID: "test", Secret: []byte(rand.Text() + rand.Text())})
	require.NoError(t, err)
	c := &Cluster{
		Keys:    keys,
		t:       t,
		start:   start,
		configs: make([]signaling.Config, nodeCount),
		nodes:   make([]*signaling.Node, nodeCount),
	}
	// The cluster ID is random, so that no node of another test can join.
	clusterID, members := rand.Text(), make([]replication.Member, nodeCount)
	for index := range c.configs {
		config := &c.configs[index]
		*config = signaling.Config{
			ID:         mesh.NodeID(index + 1),
			ClusterID:  clusterID,
			Members:    members,
			Bootstrap:  true,
			ShardCount: 2 * nodeCount,
			Directory:  "data",
			FS:         vfs.NewMem(),
			Keys:       keys,
		}
		c.openListeners(config)
		for _, option := range options {
			option(config)
		}
	}
	for _, config := range c.configs {
		c.startNode(config)
	}
	for _, node := range c.nodes {
		testsupport.WaitUntil(t, "the node is ready", node.IsReady)
	}
	return c
}

func (c *Cluster) openListeners(config *signaling.Config) {
	config.ClientListener = testsupport.Listen(c.t)
	config.MeshListener = testsupport.Listen(c.t)
	config.RelayListener = testsupport.Listen(c.t)
	config.ClientURL = "ws://" + config.ClientListener.Addr().String() + wire.SocketPath
	config.Members[config.ID-1] = replication.Member{ID: config.ID, Address: config.MeshListener.Addr().String()}
}

func (c *Cluster) startNode(config signaling.Config) {
	node, err := c.start(config)
	require.NoError(c.t, err)
	c.t.Cleanup(func() { require.NoError(c.t, node.Close()) })
	c.nodes[config.ID-1] = node
}

// RestartNode closes node id if it runs, starts it from its disk on new ports, and
// waits until it is ready. Relays that were started earlier do not find it.
func (c *Cluster) RestartNode(id mesh.NodeID) {
	c.BeginRestart(id)
	testsupport.WaitUntil(c.t, "the node is ready", c.GetNode(id).IsReady)
}

// BeginRestart is [Cluster.RestartNode] without the wait.
func (c *Cluster) BeginRestart(id mesh.NodeID) {
	require.NoError(c.t, c.GetNode(id).Close())
	c.openListeners(&c.configs[id-1])
	c.startNode(c.configs[id-1])
}

// StartRelay starts a relay and waits until every node, all of which must run, sees it.
// The relay does not connect to the nodes of unreachable.
func (c *Cluster) StartRelay(id string, unreachable ...mesh.NodeID) *relay.Server {
	config := relay.Config{
		ID:              id,
		Addresses:       []relay.Address{{Listen: netip.MustParseAddrPort(loopback)}},
		TrustedNetworks: relay.ListLoopbackNetworks(),
	}
	for _, node := range c.configs {
		if !slices.Contains(unreachable, node.ID) {
			config.SignalingAddresses = append(config.SignalingAddresses, node.RelayListener.Addr().String())
		}
	}
	server, err := relay.Start(config)
	require.NoError(c.t, err)
	c.t.Cleanup(server.Close)
	for index, node := range c.nodes {
		testsupport.WaitUntil(c.t, fmt.Sprintf("node %d sees relay %s", index+1, id), func() bool {
			status, _ := node.GetRelayPool().GetStatus(id)
			return status.Alive || slices.Contains(unreachable, c.configs[index].ID)
		})
	}
	return server
}

// GetNode returns the newest run of node id.
func (c *Cluster) GetNode(id mesh.NodeID) *signaling.Node { return c.nodes[id-1] }

// GetURL returns the client URL of node id.
func (c *Cluster) GetURL(id mesh.NodeID) string { return c.configs[id-1].ClientURL }

// WaitForLeader returns the leader of a session's shard, as node observer knows it.
func (c *Cluster) WaitForLeader(observer mesh.NodeID, sessionID string) mesh.NodeID {
	return c.WaitForShardLeader(observer, nodewire.GetShard(sessionID, c.configs[0].ShardCount))
}

// WaitForShardLeader returns the leader of shard, as node observer knows it.
func (c *Cluster) WaitForShardLeader(observer mesh.NodeID, shard replication.ShardID) (leader mesh.NodeID) {
	testsupport.WaitUntil(c.t, "the shard has a leader", func() bool {
		leader = c.GetNode(observer).GetReplication().GetLeader(shard)
		return leader != 0
	})
	return leader
}

// IssueToken returns a token that is valid for a day from issuedAt.
func (c *Cluster) IssueToken(sessionID string, role token.Role, issuedAt time.Time) string {
	issued, err := c.Keys.Issue(sessionID, role, issuedAt, 24*time.Hour)
	require.NoError(c.t, err)
	return issued
}
