package localcluster

import (
	"context"
	"crypto/tls"
	"errors"
	"log/slog"
	"net"
	"net/netip"
	"os"
	"runtime/metrics"
	"sync/atomic"
	"time"

	"github.com/galewright/galewright/internal/harness/netem"
	"github.com/galewright/galewright/internal/harness/psktls"
	"github.com/galewright/galewright/internal/harness/subprocess"
	"github.com/galewright/galewright/internal/platform/network/bundle"
	"github.com/galewright/galewright/internal/server/admin"
	"github.com/galewright/galewright/internal/server/admin/webhook"
	"github.com/galewright/galewright/internal/server/admission"
	"github.com/galewright/galewright/internal/server/files"
	"github.com/galewright/galewright/internal/server/gctuning"
	"github.com/galewright/galewright/internal/server/mesh"
	"github.com/galewright/galewright/internal/server/relay"
	"github.com/galewright/galewright/internal/server/replication"
	"github.com/galewright/galewright/internal/server/replication/volatilefs"
	"github.com/galewright/galewright/internal/server/sfu"
	"github.com/galewright/galewright/internal/server/signaling"
	"github.com/galewright/galewright/internal/server/tcp"
	"github.com/galewright/galewright/internal/wire/token"
)

// shardsPerNode is the ratio of the signaling command's default, 24 shards for 12 nodes.
const shardsPerNode = 2

// NodeProgram is the process of one node: a production node inside the harness.
var NodeProgram = &subprocess.Program{Name: "harness-node", NewService: func() any { return &harness{} }}

// NodeSpec is what a node's process needs to start.
type NodeSpec struct {
	Settings Settings
	Manifest Manifest
	Kind     Kind
	Index    int
	Losses   []EndpointLoss
	// Directory is set by the supervisor.
	Directory string
}

// harness is the RPC service of a node's process. Start sets one of signaling, relay and sfu.
type harness struct {
	signaling *signaling.Node
	relay     *relay.Server
	sfu       *sfu.Server
	// sfuHost is the network of the legs in a load test, or nil.
	sfuHost        *netem.Host
	signalingCount int
	losses         atomic.Pointer[[]EndpointLoss]
	// sentBytes counts what a signaling node writes to other nodes.
	sentBytes atomic.Int64
}

// Start starts the node.
func (h *harness) Start(spec NodeSpec, _ *subprocess.Empty) error {
	slog.SetDefault(slog.New(slog.NewTextHandler(os.Stderr, &slog.HandlerOptions{Level: spec.Settings.LogLevel})))
	h.losses.Store(&spec.Losses)
	h.signalingCount = len(spec.Manifest.Signaling)
	nodeTLS, tlsErr := psktls.NewConfig(spec.Manifest.NodeSecret)
	dial, dialErr := h.newDialer(spec)
	if err := errors.Join(tlsErr, dialErr); err != nil {
		return err
	}
	if spec.Kind == kindSFU {
		return h.startSFU(spec, nodeTLS, dial)
	}
	if spec.Kind == kindRelay {
		return h.startRelay(spec, nodeTLS, dial)
	}
	return h.startSignaling(spec, nodeTLS, dial)
}

// newDialer returns the dialer of all connections between nodes. Only signaling nodes are dialed.
func (h *harness) newDialer(spec NodeSpec) (tcp.DialFunc, error) {
	dial := new(net.Dialer).DialContext
	if spec.Settings.EnableNodeLoss || len(spec.Settings.Regions) > 1 {
		region := spec.Manifest.getEndpoint(spec.Kind, spec.Index).Region
		getDelay := NewDelayFunc(spec.Settings.Regions, spec.Manifest.Signaling)
		var networks []netip.Prefix
		for _, endpoint := range spec.Manifest.Signaling {
			networks = append(networks, endpoint.GetNetwork())
		}
		dialer, err := netem.NewLossyDialer(
			func(remote netip.AddrPort) float64 { return FindLoss(*h.losses.Load(), remote).Loss },
			func(remote netip.AddrPort) time.Duration { return getDelay(region, remote) },
			networks,
		)
		if err != nil {
			return nil, err
		}
		dial = dialer.DialContext
	}
	return func(ctx context.Context, address string) (net.Conn, error) {
		conn, err := dial(ctx, "tcp", address)
		if err != nil {
			return nil, err
		}
		return newCountingConn(conn, &h.sentBytes), nil
	}, nil
}

func (h *harness) startSignaling(spec NodeSpec, nodeTLS *tls.Config, dial tcp.DialFunc) error {
	logGrant, logErr := openGrantLog(spec.Directory)
	if logErr != nil {
		return logErr
	}
	keys, err := token.NewKeySet(spec.Manifest.TokenKey)
	if err != nil {
		return err
	}
	var clientTLS *tls.Config
	if spec.Settings.EnableClientTLS {
		if clientTLS, err = NewPeerTLS(spec.Manifest.derivePeerTLSSecret()); err != nil {
			return err
		}
	}
	endpoint := spec.Manifest.Signaling[spec.Index]
	listeners, err := endpoint.listenTCP(clientPort, meshPort, relayControlPort)
	if err != nil {
		return err
	}
	var sfuListener net.Listener
	if len(spec.Manifest.SFUs) > 0 {
		if sfuListener, err = net.Listen("tcp", endpoint.getAddress(sfuControlPort).String()); err != nil {
			return err
		}
	}
	var members []replication.Member
	for index, member := range spec.Manifest.Signaling {
		members = append(
			members,
			replication.Member{ID: mesh.NodeID(index + 1), Address: member.getAddress(meshPort).String()},
		)
	}
	server, err := spec.Manifest.newAdminServer(endpoint, spec.Settings)
	if err != nil {
		return err
	}
	bucket, err := spec.openBucket()
	if err != nil {
		return err
	}
	h.signaling, err = server.StartSignaling(signaling.Config{
		ID:             members[spec.Index].ID,
		ClusterID:      spec.Manifest.ClusterID,
		Members:        members,
		Region:         FormatRegionName(endpoint.Region),
		Bootstrap:      !spec.Manifest.Bootstrapped,
		ShardCount:     shardsPerNode * len(members),
		Directory:      spec.Directory,
		FS:             volatilefs.New(),
		ClientListener: listeners[0],
		MeshListener:   countingListener{listeners[1], &h.sentBytes},
		RelayListener:  countingListener{listeners[2], &h.sentBytes},
		SFUListener:    sfuListener,
		Storage:        files.Storage{Bucket: bucket},
		ClientURL:      endpoint.getClientURL(spec.Settings),
		ClientTLS:      clientTLS,
		Keys:           keys,
		Dial:           dial,
		NodeTLS:        nodeTLS,
		Logger:         slog.Default(),
		Policy: signaling.Policy{
			Admission:   admission.Config{RatePerSecond: spec.Settings.AdmissionPerSecond, OnGrant: logGrant},
			IdleTimeout: spec.Settings.IdleTimeout, Retention: spec.Settings.Retention,
		},
	})
	if err == nil {
		go gctuning.TuneCollector(context.Background(), h.signaling.IsShortOfCPU)
		go func() {
			<-h.signaling.Done()
			slog.Error("the node has failed", "error", h.signaling.Err())
			os.Exit(1)
		}()
	}
	return err
}

func (h *harness) startRelay(spec NodeSpec, nodeTLS *tls.Config, dial tcp.DialFunc) error {
	endpoint := spec.Manifest.Relays[spec.Index]
	listeners, err := endpoint.listenTCP(clientPort)
	if err != nil {
		return err
	}
	config := relay.Config{
		ID:        formatNodeName(kindRelay, spec.Index),
		Region:    FormatRegionName(endpoint.Region),
		Addresses: []relay.Address{{Listen: endpoint.getAddress(clientPort)}}, TCPListener: listeners[0],
		MinPort: endpoint.MinRelayedPort, MaxPort: endpoint.MaxRelayedPort,
		Dial: dial, ControlTLS: nodeTLS, Logger: slog.Default(),
		EgressLimit:     int64(spec.Settings.RelayMbps * 1e6),
		MaxPathRate:     int64(spec.Settings.RelayPathMbps * 1e6),
		TrustedNetworks: append(relay.ListLoopbackNetworks(), spec.Settings.PeerNetworks...),
	}
	for _, node := range spec.Manifest.Signaling {
		config.SignalingAddresses = append(config.SignalingAddresses, node.getAddress(relayControlPort).String())
	}
	for _, node := range spec.Manifest.SFUs {
		config.TrustedNetworks = append(config.TrustedNetworks, node.GetNetwork())
	}
	if spec.Settings.EnableRelayTLS {
		relayTLS, err := NewPeerTLS(spec.Manifest.derivePeerTLSSecret())
		if err != nil {
			return err
		}
		config.TCPListener, config.TLSListener = nil, tls.NewListener(listeners[0], relayTLS)
	}
	logGrant, err := openGrantLog(spec.Directory)
	if err != nil {
		return err
	}
	config.TicketSeed = []byte(spec.Manifest.deriveSecret("tickets:"))
	config.Simulation.OnTicketGrant = func(grantedAt time.Time) { logGrant(grantedAt, 0) }
	if spec.Settings.ChargeElidedBytes {
		config.Simulation.MeasurePayload = bundle.Measure
	}
	server, err := spec.Manifest.newAdminServer(endpoint, spec.Settings)
	if err != nil {
		return err
	}
	h.relay, err = server.StartRelay(config)
	return err
}

// SetLosses replaces the losses on the connections that this node dials.
func (h *harness) SetLosses(losses []EndpointLoss, _ *subprocess.Empty) error {
	h.losses.Store(&losses)
	return nil
}

// GetStats implements [Node.GetStats].
func (h *harness) GetStats(_ subprocess.Empty, stats *Stats) error {
	*stats = Stats{Usage: subprocess.GetUsage(), ProcessID: os.Getpid(), SentBytes: h.sentBytes.Load()}
	stats.LiveHeapBytes = readLiveHeapBytes()
	if h.sfu != nil {
		current := h.sfu.GetStats()
		stats.Ready, stats.LegCount = current.ControlConnectionCount == h.signalingCount, current.LegCount
		if h.sfuHost != nil {
			stats.SentBytes += h.sfuHost.GetCounters().SentBytes
		}
		return nil
	}
	if h.relay != nil {
		current := h.relay.GetStats()
		stats.Ready = current.ControlConnections == h.signalingCount
		stats.SentBytes += int64(current.ForwardedBytes)
		stats.PathCount, stats.AllocationCount = int64(current.PathCount), int64(current.AllocationCount)
		stats.Counters = listRelayCounters(current)
		stats.DroppedPacketCount = int64(current.DroppedByEgressLimit)
		return nil
	}
	current := h.signaling.GetStats()
	stats.SentBytes += h.signaling.GetPeerSentByteCount()
	stats.Ready, stats.ResumeCount = h.signaling.IsReady(), int64(current.GetGateway().GetResumes())
	stats.Balanced = h.signaling.GetReplication().GetStatus().Balanced
	stats.Counters = h.listSignalingCounters(current.GetGateway())
	stats.AdmissionCount = int64(current.GetLeader().GetAdmissions())
	stats.QueueDepth = int64(current.GetLeader().GetQueueDepth())
	return nil
}

func readLiveHeapBytes() int64 {
	samples := []metrics.Sample{{Name: "/gc/heap/live:bytes"}}
	metrics.Read(samples)
	return int64(samples[0].Value.Uint64())
}

func (m *Manifest) newAdminServer(endpoint Endpoint, settings Settings) (*admin.Server, error) {
	listeners, err := endpoint.listenTCP(adminPort)
	if err != nil {
		return nil, err
	}
	return admin.NewServer(
		admin.Config{
			Listener:   listeners[0],
			Secrets:    admin.Secrets{APIKeys: []string{m.deriveAPIKey()}, WebhookSecrets: []string{webhook.GenerateSecret()}},
			WebhookURL: settings.WebhookURL,
			Logger:     slog.Default(),
		},
	)
}
