// Package localcluster runs a cluster for development and tests, with one
// process per node, real sockets and real disks, and injects node faults.
//
// Each node runs the production packages inside a harness, [NodeProgram], which
// holds every fault control; the production commands have none. A supervisor owns
// the node's process, on this machine or, see [Supervise], on another:
//
//	Cluster -- RPC -- supervisor -- RPC over pipes -- harness process
//
// A program or test binary that starts a cluster must call
// NodeProgram.RunIfSelected first in main or TestMain.
package localcluster

import (
	"context"
	"fmt"
	"io"
	"log/slog"
	"math"
	"net"
	"net/netip"
	"runtime"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/galewright/galewright/internal/harness/loadtest/scenario"
	"github.com/galewright/galewright/internal/harness/subprocess"
	"github.com/galewright/galewright/internal/wire"
)

const (
	// readyTimeout bounds the first elections, with room for a machine that is fully loaded.
	readyTimeout = time.Minute
	// readyPollInterval is short beside the second that a cluster takes to start.
	readyPollInterval = 25 * time.Millisecond
	// maxLocalThreadCount keeps dozens of nodes on one machine from each spinning on every core.
	maxLocalThreadCount = 2
)

// Settings are the parts of a [Config] that every node receives.
type Settings struct {
	// AdmissionPerSecond and RelayMbps select the product's defaults if 0.
	AdmissionPerSecond float64
	RelayMbps          float64
	// RelayPathMbps is the relays' max-path-mbps, or 0 for the default.
	RelayPathMbps float64
	// WebhookURL, if set, receives the events.
	WebhookURL string
	// IdleTimeout and Retention are as in signaling.Policy.
	IdleTimeout, Retention time.Duration
	// ChargeElidedBytes makes relays count the nominal size of byte-scaled packets.
	ChargeElidedBytes bool
	// EnableNodeLoss permits [Cluster.AddNodeLoss]. It sends all traffic between
	// nodes through a user-space TCP model, which distorts CPU measurements.
	EnableNodeLoss bool
	// Regions must match the node counts if it is set. Their delays use that TCP model too.
	Regions scenario.Regions
	// EnableRelayTLS makes relays serve TURN over TLS in place of TURN over TCP.
	EnableRelayTLS bool
	// EnableClientTLS makes signaling nodes serve peers over TLS.
	EnableClientTLS bool
	// SFU is nil outside load tests.
	SFU *SFULoadSettings
	// PeerNetworks are the networks, besides loopback, to which relays may forward.
	PeerNetworks []netip.Prefix
	LogLevel     slog.Level
}

// Config configures a [Cluster].
type Config struct {
	Settings
	// SFUs keep no data, so SFUCount may differ from the last start.
	SignalingCount, RelayCount, SFUCount int
	// DataDirectory holds the cluster's secrets, its addresses and the data of its
	// local nodes. A cluster that starts on it again has the same sessions and URLs.
	DataDirectory string
	// LogDirectory gets one file per local node. It defaults to DataDirectory.
	LogDirectory string
	// SignalingHosts, RelayHosts and SFUHosts are connections to supervisors on other machines,
	// one per node. Nodes without one run on loopback. The cluster closes them.
	SignalingHosts, RelayHosts, SFUHosts []io.ReadWriteCloser
}

// Cluster is a running cluster. Its methods are safe for concurrent use.
type Cluster struct {
	Signaling, Relays, SFUs []*Node

	settings    Settings
	directory   string
	manifest    Manifest
	supervisors sync.WaitGroup

	// lossMutex protects lossRules.
	lossMutex sync.Mutex
	lossRules []*lossRule
}

// Start returns when every node is ready. If it succeeds, the caller must call [Cluster.Close].
func Start(ctx context.Context, config Config) (*Cluster, error) {
	manifest, err := loadManifest(config)
	if err != nil {
		return nil, fmt.Errorf("localcluster: %w", err)
	}
	manifest.SFUs = append(manifest.SFUs, make([]Endpoint, config.SFUCount)...)[:config.SFUCount]
	manifest.assignRegions(config.Regions)
	c := &Cluster{settings: config.Settings, directory: config.DataDirectory, manifest: manifest}
	c.connectSupervisors(config)
	if err := c.startNodes(ctx); err != nil {
		c.Close()
		return nil, fmt.Errorf("localcluster: %w", err)
	}
	return c, nil
}

func (c *Cluster) connectSupervisors(config Config) {
	if config.LogDirectory == "" {
		config.LogDirectory = config.DataDirectory
	}
	environment := []string{fmt.Sprint("GOMAXPROCS=", min(runtime.GOMAXPROCS(0), maxLocalThreadCount))}
	connectRole := func(kind Kind, addresses []netip.Addr, hosts []io.ReadWriteCloser) (nodes []*Node) {
		hosts = slices.Clone(hosts)
		for index, address := range addresses {
			if index == len(hosts) {
				near, far := net.Pipe()
				c.supervisors.Go(
					func() {
						Supervise(far, HostConfig{address, config.DataDirectory, config.LogDirectory, environment})
					},
				)
				hosts = append(hosts, near)
			}
			nodes = append(nodes, &Node{
				Name: formatNodeName(kind, index), IsRelay: kind == kindRelay, IsSFU: kind == kindSFU, kind: kind, Index: index,
				cluster: c, supervisor: subprocess.NewClient(hosts[index]),
			})
		}
		return nodes
	}
	addresses := listLoopbackAddresses(config.SignalingCount + config.RelayCount + config.SFUCount)
	c.Signaling = connectRole(kindSignaling, addresses[:config.SignalingCount], config.SignalingHosts)
	c.Relays = connectRole(kindRelay, addresses[config.SignalingCount:][:config.RelayCount], config.RelayHosts)
	c.SFUs = connectRole(kindSFU, addresses[config.SignalingCount+config.RelayCount:], config.SFUHosts)
}

func (c *Cluster) startNodes(ctx context.Context) error {
	if err := c.reserveEndpoints(ctx); err != nil {
		return err
	}
	if err := c.manifest.save(c.directory); err != nil {
		return err
	}
	if err := c.visitNodes(ctx, (*Node).Restart); err != nil {
		return err
	}
	if err := c.visitNodes(ctx, (*Node).WaitUntilReady); err != nil {
		return err
	}
	if err := c.visitNodes(ctx, (*Node).waitUntilBalanced); err != nil {
		return err
	}
	c.manifest.Bootstrapped = true
	return c.manifest.save(c.directory)
}

func (c *Cluster) reserveEndpoints(ctx context.Context) error {
	err := c.visitNodes(ctx, func(node *Node, ctx context.Context) (err error) {
		endpoint := c.manifest.getEndpoint(node.kind, node.Index)
		endpoint.Base, err = subprocess.Call[netip.AddrPort](ctx, node.supervisor, "Reserve", *endpoint)
		return node.wrapError(err)
	})
	assignRelayedPorts(c.manifest.Relays)
	for index := range c.manifest.SFUs {
		c.manifest.SFUs[index].MinRelayedPort, c.manifest.SFUs[index].MaxRelayedPort = firstEphemeralPort, math.MaxUint16
	}
	for _, node := range c.ListAllNodes() {
		node.Endpoint = *c.manifest.getEndpoint(node.kind, node.Index)
	}
	return err
}

// visitNodes calls visit for all nodes concurrently and returns the first error.
func (c *Cluster) visitNodes(ctx context.Context, visit func(*Node, context.Context) error) error {
	group, ctx := errgroup.WithContext(ctx)
	for _, node := range c.ListAllNodes() {
		group.Go(func() error { return visit(node, ctx) })
	}
	return group.Wait()
}

// Close kills every node. It waits for the exit of those on this machine.
func (c *Cluster) Close() {
	for _, node := range c.ListAllNodes() {
		node.supervisor.Close()
	}
	c.supervisors.Wait()
}

// ListNodes returns the signaling nodes, then the relays.
func (c *Cluster) ListNodes() []*Node { return slices.Concat(c.Signaling, c.Relays) }

// ListAllNodes adds the SFUs to [Cluster.ListNodes].
func (c *Cluster) ListAllNodes() []*Node { return slices.Concat(c.ListNodes(), c.SFUs) }

// GetShardCount returns that of the registry.
func (c *Cluster) GetShardCount() int { return shardsPerNode * len(c.Signaling) }

// ListURLs returns the client URL of each signaling node, with its region if it has one.
func (c *Cluster) ListURLs() []string {
	var urls []string
	for _, node := range c.Signaling {
		urls = append(urls, wire.TagNodeURL(node.Endpoint.getClientURL(c.settings), FormatRegionName(node.Endpoint.Region)))
	}
	return urls
}

func (e Endpoint) getClientURL(settings Settings) string {
	if settings.EnableClientTLS {
		return "wss://" + e.getAddress(clientPort).String()
	}
	return "ws://" + e.getAddress(clientPort).String()
}
