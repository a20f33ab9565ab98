package loadtest

import (
	"context"
	cryptorand "crypto/rand"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net/netip"
	"net/rpc"
	"slices"
	"strings"

	"github.com/galewright/galewright/internal/harness/loadtest/balance"
	"github.com/galewright/galewright/internal/harness/loadtest/scenario"
	"github.com/galewright/galewright/internal/harness/loadtest/worker"
	"github.com/galewright/galewright/internal/harness/localcluster"
	"github.com/galewright/galewright/internal/harness/subprocess"
)

// startProcesses starts or awaits the nodes and the workers. It calls abort if a worker becomes unreachable later.
func (c *coordinator) startProcesses(ctx context.Context, abort context.CancelCauseFunc) error {
	hosts, err := c.waitForHosts(ctx)
	if err != nil {
		return err
	}
	if err := c.connectWorkers(hosts[HostWorker]); err != nil {
		return err
	}
	go func() { abort(c.workers.watchWorkers(ctx, workerTimeout)) }()
	c.assignment = worker.Assignment{Workload: c.options.Workload, SessionPrefix: "s"}
	if existing := c.options.Existing; existing != nil {
		c.assignment.SessionPrefix = "load-" + strings.ToLower(cryptorand.Text()[:8]) + "-s"
		c.assignment.Target = worker.Target{
			URLs: existing.URLs, TokenKey: existing.TokenKey,
			Networks: slices.Concat(existing.SignalingNetworks, existing.RelayNetworks), RelayNetworks: existing.RelayNetworks,
		}
		// Leaving fails unfinished transfers, which would exempt their saved chunks from the final check.
		c.assignment.LeaveSessions = existing.API == nil
		if existing.API != nil {
			c.monitor.nodes, c.monitor.readNode = existing.listNodes(), existing.scrapeNode
			// A wrong key or URL must fail before the run, not after it.
			if err := existing.endSession(ctx, c.assignment.SessionPrefix); err != nil {
				return fmt.Errorf("check access to the API: %w", err)
			}
		}
	} else if err := c.startCluster(ctx, hosts); err != nil {
		return err
	}
	c.progress.Printf("starting %d sessions at %g admissions/s, worker count %d, which need about %.1f cores",
		len(c.plan.Sessions), c.plan.Cluster.AdmissionPerSecond, c.options.WorkerCount,
		balance.SumCores(c.options.EstimateCosts(c.plan)))
	return c.workers.visitWorkers(ctx, func(ctx context.Context, index int, client *rpc.Client) error {
		assignment := c.assignment
		assignment.PeerNetwork = c.workers.peerNetworks[index]
		_, err := subprocess.Call[subprocess.Empty](ctx, client, "Prepare", assignment)
		return err
	})
}

func (c *coordinator) stopProcesses() {
	c.workers.killProcesses()
	if c.cluster != nil {
		c.cluster.Close()
	}
}

func (c *coordinator) waitForHosts(ctx context.Context) (map[HostRole][]remoteHost, error) {
	if c.options.Remote == nil {
		return nil, nil
	}
	expected := map[HostRole]int{HostWorker: c.options.WorkerCount}
	if c.options.Existing == nil {
		expected[HostSignaling], expected[HostRelay] = c.plan.Cluster.SignalingCount, c.plan.Cluster.RelayCount
		expected[HostSFU] = c.plan.Cluster.SFUCount
	}
	c.progress.Printf("waiting on %s for %d workers, %d signaling nodes, %d relays and %d SFUs",
		c.options.Remote.Listener.Addr(), expected[HostWorker], expected[HostSignaling], expected[HostRelay], expected[HostSFU])
	return acceptHosts(ctx, c.options.Remote, expected)
}

func (c *coordinator) connectWorkers(hosts []remoteHost) (err error) {
	if len(hosts) == 0 {
		c.workers.peerNetworks = listLoopbackNetworks(c.options.WorkerCount)
		err = c.workers.startProcesses(c.options.WorkerCount, c.options.DataDirectory, c.options.LogDirectory)
	}
	for _, host := range hosts {
		c.workers.peerNetworks = append(c.workers.peerNetworks, netip.PrefixFrom(host.Address, host.Address.BitLen()))
		c.workers.clients = append(c.workers.clients, subprocess.NewClient(host.conn))
	}
	c.monitor = &monitor{workers: c.workers, readNode: readNode, previous: map[string]reading{}}
	return err
}

// listLoopbackNetworks returns count disjoint /18 networks above the nodes'
// 127.0.0.0/16. Concurrent runs may share one, because the kernel chooses the ports.
func listLoopbackNetworks(count int) []netip.Prefix {
	if !localcluster.HasLoopbackNetwork() {
		return slices.Repeat([]netip.Prefix{netip.MustParsePrefix("127.0.0.1/32")}, count)
	}
	const firstAddress, prefixLength = 127<<24 | 1<<16, 18
	var networks []netip.Prefix
	for _, index := range rand.Perm(worker.MaxCount)[:count] {
		var address [4]byte
		binary.BigEndian.PutUint32(address[:], firstAddress+uint32(index)<<(32-prefixLength))
		networks = append(networks, netip.PrefixFrom(netip.AddrFrom4(address), prefixLength))
	}
	return networks
}

func (c *coordinator) startCluster(ctx context.Context, hosts map[HostRole][]remoteHost) (err error) {
	listConns := func(role HostRole) (conns []io.ReadWriteCloser) {
		for _, host := range hosts[role] {
			conns = append(conns, host.conn)
		}
		return conns
	}
	planned := c.plan.Cluster
	c.progress.Printf("starting %d signaling nodes and %d relays", planned.SignalingCount, planned.RelayCount)
	c.cluster, err = localcluster.Start(ctx, localcluster.Config{
		SignalingCount: planned.SignalingCount, RelayCount: planned.RelayCount, SFUCount: planned.SFUCount,
		SignalingHosts: listConns(HostSignaling), RelayHosts: listConns(HostRelay), SFUHosts: listConns(HostSFU),
		DataDirectory: c.options.DataDirectory, LogDirectory: c.options.LogDirectory,
		Settings: localcluster.Settings{
			AdmissionPerSecond: planned.AdmissionPerSecond, RelayMbps: planned.RelayMbps,
			Regions: c.plan.Regions, EnableClientTLS: c.options.TLS,
			SFU:               &localcluster.SFULoadSettings{MaxLegCount: planned.SFULegCount, UsesWebRTC: c.options.UsesWebRTCInCalls()},
			ChargeElidedBytes: true, PeerNetworks: c.workers.peerNetworks, LogLevel: c.options.LogLevel,
			EnableNodeLoss: slices.ContainsFunc(c.plan.Scenario.Events, func(event scenario.Event) bool {
				return event.Kind == scenario.NodeLoss && !event.TowardPeers
			}),
		},
	})
	if err != nil {
		return err
	}
	if !c.cluster.HasStorage() && slices.ContainsFunc(c.plan.Sessions, func(s scenario.Session) bool { return s.SendsFiles && c.plan.IsGroupCall(s.Index) }) {
		return errors.New("the files of group calls need all nodes on one machine, or --virtual-time")
	}
	target := &c.assignment.Target
	target.URLs, target.TokenKey = c.cluster.ListURLs(), c.cluster.GetTokenKey()
	target.TLSSecret, target.StorageDirectory = c.cluster.GetPeerTLSSecret(), c.cluster.GetStorageDirectory()
	target.ShardCount, c.monitor.nodes = c.cluster.GetShardCount(), c.cluster.ListAllNodes()
	for _, node := range c.monitor.nodes {
		target.Networks = append(target.Networks, node.Endpoint.GetNetwork())
		if node.Endpoint.Region != 0 {
			target.Nodes = append(target.Nodes, node.Endpoint)
		}
		if node.IsRelay {
			target.Relays = append(target.Relays, node.Endpoint)
		} else if node.IsSFU {
			target.SFUs = append(target.SFUs, node.Endpoint)
		}
	}
	return nil
}
