// Package signaling runs one signaling node. It connects the I/O-free packages
// gateway and leader to sockets, the replicated log and the relay pool, and offers
// the operator's API on sessions.
package signaling

import (
	"cmp"
	"context"
	cryptorand "crypto/rand"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/galewright/galewright/internal/platform/wakeup"
	"github.com/galewright/galewright/internal/server/admission"
	"github.com/galewright/galewright/internal/server/files"
	"github.com/galewright/galewright/internal/server/mesh"
	"github.com/galewright/galewright/internal/server/relay/pool"
	"github.com/galewright/galewright/internal/server/replication"
	sfupool "github.com/galewright/galewright/internal/server/sfu/pool"
	"github.com/galewright/galewright/internal/server/signaling/gateway"
	"github.com/galewright/galewright/internal/server/signaling/leader"
	"github.com/galewright/galewright/internal/server/signaling/nodewire"
	"github.com/galewright/galewright/internal/server/signaling/router"
	"github.com/galewright/galewright/internal/server/wsloop"
	"github.com/galewright/galewright/internal/wire"
)

const (
	// maxQueuedSocketCalls is the peers' input that a reply can have ahead of it: a few
	// milliseconds of work. Further input waits in the sockets.
	maxQueuedSocketCalls = 512
	// maxQueuedClusterCalls holds one reply for each socket of a full node.
	maxQueuedClusterCalls = gateway.DefaultMaxSocketCount
)

// Node is one running signaling node. Its methods are safe for concurrent use.
type Node struct {
	// maxConnectionCount limits the peers' sockets and handshakes together.
	maxConnectionCount int
	config             Config
	mesh               *mesh.Mesh
	replication        *replication.Node
	relays             *pool.Pool
	sfus               *sfupool.Pool
	files              *files.Service
	sockets            *wsloop.Group
	calls              callTable
	router             router.Router
	isDraining         atomic.Bool
	isSaturated        atomic.Bool
	load               loadMeter
	startup            startupPhase

	drainMutex  sync.Mutex // protects drainGuards, and orders changes of isDraining
	drainGuards nodewire.GuardTable

	// leader belongs to the replication node's goroutine.
	leader *leader.Leader
	// announcedDemand does too.
	announcedDemand demandAnnouncement
	leaderStats     atomic.Pointer[nodewire.LeaderStats]

	// gatewayCalls has exclusive access to gateway and its sockets.
	gatewayCalls                      serializer
	socketSemaphore, clusterSemaphore callSemaphore
	gateway                           *gateway.Gateway
	isGatewayShutDown                 bool
	// degradedNodes is the gateway's latest list, for other goroutines.
	degradedNodes atomic.Pointer[[]mesh.NodeID]

	// ctx ends when the node closes.
	ctx       context.Context
	cancel    context.CancelFunc
	workers   sync.WaitGroup
	closeOnce func() error
}

// Start starts a node and returns without waiting for the cluster; see [Node.IsReady].
func Start(config Config) (*Node, error) {
	config.Logger = cmp.Or(config.Logger, slog.New(slog.DiscardHandler))
	if config.GetWallTime == nil {
		config.GetWallTime = time.Now
	}
	maxConnectionCount := config.fitDescriptorLimit(getDescriptorLimit())
	n := &Node{
		config:             config,
		maxConnectionCount: maxConnectionCount,
		socketSemaphore:    make(callSemaphore, maxQueuedSocketCalls),
		clusterSemaphore:   make(callSemaphore, maxQueuedClusterCalls),
	}
	if err := n.openComponents(); err != nil {
		for _, listener := range append(config.listListeners(), config.SFUListener) {
			if listener != nil {
				listener.Close()
			}
		}
		if n.sockets != nil {
			n.sockets.Close()
		}
		return nil, err
	}
	n.ctx, n.cancel = context.WithCancel(context.Background())
	n.startup = newStartupPhase(n.ctx)
	n.closeOnce = sync.OnceValue(n.closeComponents)
	n.mesh.Handle(nodewire.LeaderChannel, n.router.HandleLeaderMessage)
	n.mesh.Handle(nodewire.GatewayChannel, n.router.HandleGatewayMessage)
	n.mesh.Handle(nodewire.LargeResultChannel, n.router.HandleGatewayMessage)
	n.mesh.Handle(nodewire.BackupChannel, n.router.HandleGatewayMessage)
	n.replication.Start()
	n.workers.Go(n.servePeers)
	n.workers.Go(n.maintainRelayList)
	n.workers.Go(func() { n.files.Run(n.ctx) })
	if config.SFUListener != nil {
		n.workers.Go(func() { n.sfus.Serve(n.ctx, config.SFUListener) })
	}
	n.workers.Go(func() { n.runTicker(leader.TickInterval, n.tickLeader) })
	n.workers.Go(func() { n.runTicker(gateway.TickInterval, n.tickGateway) })
	return n, nil
}

func (n *Node) openComponents() (err error) {
	config := &n.config
	if err := config.validate(); err != nil {
		return fmt.Errorf("%w: %w", ErrInvalidConfig, err)
	}
	if n.sockets, err = wsloop.NewGroup(wire.MaxClientMessageSize); err != nil {
		return err
	}
	n.mesh, err = mesh.New(mesh.Config{
		ID:        config.ID,
		ClusterID: config.ClusterID,
		Listener:  config.MeshListener,
		Dial:      config.Dial,
		TLS:       config.NodeTLS,
		Logger:    config.Logger,
		// Raft's messages do not wait.
		BatchedChannels: []mesh.Channel{nodewire.LeaderChannel, nodewire.GatewayChannel},
	})
	if err != nil {
		return fmt.Errorf("%w: %w", ErrInvalidConfig, err)
	}
	n.mesh.SetSchedule(normalSchedule)
	n.mesh.SetLoaded(true) // The first connections precede the first measurement.
	// The leader and the log refer to each other; neither calls the other before Start.
	dependencies, sharedClock := new(leaderDependencies), nodewire.NewSharedClock(clusterClock{n})
	n.leader, err = leader.New(leader.Config{
		Policy:             config.Policy,
		ShardCount:         config.ShardCount,
		Log:                dependencies,
		Relays:             dependencies,
		RelayTickets:       dependencies,
		Network:            incarnationNetwork{n},
		Clock:              cmp.Or[nodewire.Clock](config.LeaderClock, clusterClock{n}),
		SharedClock:        sharedClock,
		Random:             cryptorand.Reader,
		OnEvent:            config.OnEvent,
		Logger:             config.Logger,
		GetNodeDelay:       n.load.getNodeDelay,
		IsSaturated:        n.isSaturated.Load,
		HasRegion:          config.Region != "",
		MayHaveLostCommits: config.AssumeDiskIntact,
	})
	if err != nil {
		return errors.Join(fmt.Errorf("%w: %w", ErrInvalidConfig, err), n.mesh.Close())
	}
	n.router = router.Router{
		Leader: n.leader, CallLeader: n.callLeader, CallGateway: n.callGateway,
		IsLeaderBacklogged: n.load.isLeaderBacklogged, CallLeaderFirst: n.callLeaderFirst,
		HandleOperatorMessage: n.handleOperatorMessage, Logger: config.Logger,
	}
	options := n.router.AddCallbacks(replication.Options{
		Members: config.buildMembers(), Bootstrap: config.Bootstrap, ShardCount: config.ShardCount,
		AssumeDiskIntact: config.AssumeDiskIntact, LostNodes: config.LostNodes, Logger: config.Logger, Region: config.Region,
		GetWallTime: config.GetWallTime,
	})
	options.OnFormat = n.handleFormat
	n.replication, err = replication.Open(replication.Config{
		Mesh: n.mesh, Directory: config.Directory, FS: config.FS, Options: options,
		UsesHostMarker: config.FS == nil && len(config.Members) > 1,
	})
	if err != nil {
		return errors.Join(err, n.mesh.Close())
	}
	n.relays = pool.New(pool.Config{
		Listener: config.RelayListener, TLS: config.NodeTLS, Logger: config.Logger, ServeBridge: n.serveBridge,
		AdmissionRate: cmp.Or(config.Admission.RatePerSecond, admission.DefaultRatePerSecond), FindRevokedTickets: n.findRevokedTickets,
		RecordPathTotals: n.recordPathTotals,
	})
	n.files = files.New(config.Storage, filesCluster{n}, config.Logger)
	n.sfus = sfupool.New(sfupool.Config{
		Cluster: sfuCluster{n}, Region: config.Region, TLS: config.NodeTLS, Logger: config.Logger, GetStorageID: n.files.GetStorageID,
	})
	dependencies.Log, dependencies.Pool, dependencies.confirmTerm = n.replication, n.relays, n.confirmTerm
	n.leaderStats.Store(n.leader.GetStats())
	n.gateway = gateway.New(gateway.Config{
		ShardCount: config.ShardCount, Keys: config.Keys, Network: incarnationNetwork{n}, Clock: clusterClock{n},
		FirstSocketID: rand.Uint64(), MaxSocketCount: config.MaxSocketCount, ResumeRate: config.ResumeRate,
		ListBridgeURLs: n.listBridgeURLs, GetFormat: n.leader.GetFormat, NodeCount: len(config.Members),
		SharedClock: sharedClock, ListOtherNodes: n.listOtherNodes,
	})
	n.router.Gateway, n.router.GetIncarnation = n.gateway, n.replication.GetIncarnation
	return nil
}

func (n *Node) callGateway(call func()) { n.gatewayCalls.post(n.clusterSemaphore, call) }

// callLeader drops a call that the log refuses. Senders repeat their messages, and another tick follows.
func (n *Node) callLeader(call func()) { _ = n.replication.Execute(call) }

// runTicker follows the wall clock, so that the batches of all nodes share Raft rounds and syncs.
func (n *Node) runTicker(interval time.Duration, tick func(dueAt time.Time)) {
	dueAt := time.Now()
	for timer := time.NewTimer(0); ; timer.Reset(time.Until(dueAt)) {
		select {
		case <-n.ctx.Done():
			return
		case <-timer.C:
			tick(dueAt)
		}
		now := time.Now()
		dueAt = now.Add(wakeup.GetAlignedDelay(now, interval))
	}
}

// callLeaderFirst is callLeader for a call that overtakes the waiting ones.
func (n *Node) callLeaderFirst(call func()) { _ = n.replication.ExecuteFirst(call) }

// tickLeader does not wait behind a backlog, because it proposes the batches and grants the admissions that shorten it.
func (n *Node) tickLeader(time.Time) {
	if n.load.isLeaderBacklogged() {
		n.callLeaderFirst(n.leader.Tick)
	} else {
		n.callLeader(n.leader.Tick)
	}
}

func (n *Node) tickGateway(dueAt time.Time) {
	queueDelay := max(n.sockets.GetLag(), n.load.getLeaderDelay())
	n.load.probeLeaderDelay(n.replication.Execute)
	n.callLeader(func() {
		n.leaderStats.Store(n.leader.GetStats())
		n.announceSocketDemand()
	})
	n.replication.SetImpaired(len(n.relays.SampleEndpoints(1)) == 0)
	urls, regions := n.listClientURLs(), n.describeRegions()
	n.callGateway(func() {
		n.gateway.SetNodeURLs(urls)
		n.gateway.SetRegions(regions)
		n.updateGatewayShutdown()
		n.updateSaturation(max(queueDelay, time.Since(dueAt)))
		n.gateway.Tick()
		n.degradedNodes.Store(new(n.gateway.ListDegradedNodes()))
	})
}

func (n *Node) listOtherNodes() (others []mesh.NodeID) {
	for _, member := range n.replication.ListMembers() {
		if member.ID != n.config.ID {
			others = append(others, member.ID)
		}
	}
	return others
}

func (n *Node) listClientURLs() []string {
	urls := []string{}
	for _, member := range n.replication.ListMembers() {
		if url := n.getOfferedURL(member); url != "" {
			urls = append(urls, url)
		}
	}
	return urls
}

// GetClientURL returns the [Config.ClientURL] of member, or "" if it has none or is leaving.
func GetClientURL(member replication.Member) string {
	var metadata nodewire.NodeMetadata
	if member.Leaving || metadata.UnmarshalVT(member.Metadata) != nil {
		return ""
	}
	return metadata.ClientUrl
}

// IsReady reports whether [Node.GetNotReadyCause] is empty.
func (n *Node) IsReady() bool { return n.GetNotReadyCause() == "" }

// GetNotReadyCause returns "" if the node has caught up, knows a leader for every shard,
// has a working disk and clock, reaches a relay if other nodes do, and is not draining or leaving. A shard
// that loses its leader later does not count, or a load balancer would drop every node.
func (n *Node) GetNotReadyCause() string {
	if n.IsDraining() {
		return "the node is draining"
	}
	return findNotReadyCause(n.config.ID, n.replication.GetStatus())
}

func findNotReadyCause(id mesh.NodeID, status replication.Status) string {
	if !status.Ready && !status.ServesOtherShards {
		return status.NotReadyCause
	}
	if slices.ContainsFunc(status.Members, func(member replication.Member) bool { return member.ID == id && member.Leaving }) {
		return "the node is being removed"
	}
	return ""
}

// CountForwardedLinks returns the number of nodes that this one reaches only through a third.
func (n *Node) CountForwardedLinks() int { return n.mesh.CountForwardedLinks() }

// GetReplication returns the node's replication layer, for cluster status and membership changes.
func (n *Node) GetReplication() *replication.Node { return n.replication }

// GetRelayPool returns the node's view of the relays, for their status and draining.
func (n *Node) GetRelayPool() *pool.Pool { return n.relays }

// Done returns a channel that closes when the node is closed or its log has failed.
func (n *Node) Done() <-chan struct{} { return n.replication.Done() }

// Err returns nil until Done closes, and then the cause.
func (n *Node) Err() error { return n.replication.Err() }

// Shutdown hands the node's shards and sockets to other nodes, for as long as ctx
// lasts, and then closes it.
func (n *Node) Shutdown(ctx context.Context) error {
	err := n.replication.Drain(ctx)
	n.config.ClientListener.Close()
	n.callGateway(n.gateway.Shutdown)
	n.sockets.WaitUntilEmpty(ctx)
	return errors.Join(err, n.Close())
}

// Close stops the node at once and waits for its goroutines.
func (n *Node) Close() error { return n.closeOnce() }

func (n *Node) closeComponents() error {
	n.cancel()
	n.config.ClientListener.Close()
	n.sockets.Close()
	err := errors.Join(n.replication.Close(), n.mesh.Close())
	n.relays.Close()
	n.workers.Wait()
	return err
}
