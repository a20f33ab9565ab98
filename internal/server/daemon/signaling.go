package daemon

import (
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/galewright/galewright/internal/server/admission"
	"github.com/galewright/galewright/internal/server/gctuning"
	"github.com/galewright/galewright/internal/server/keys"
	"github.com/galewright/galewright/internal/server/replication"
	"github.com/galewright/galewright/internal/server/replication/core"
	"github.com/galewright/galewright/internal/server/settings"
	"github.com/galewright/galewright/internal/server/signaling"
	"github.com/galewright/galewright/internal/server/signaling/gateway"
	"github.com/galewright/galewright/internal/server/signaling/leader"
	"github.com/galewright/galewright/internal/wire"
	"github.com/galewright/galewright/internal/wire/token"
)

const (
	// DefaultShardCount is two shards for each of 12 nodes. It does not follow the
	// member list, because that list may change and the shard count must not.
	DefaultShardCount = 24
	// handoverTimeout bounds a graceful shutdown, which normally takes a few round trips.
	handoverTimeout = 5 * time.Second
)

var parseNodeID = settings.NewIntegerParser[replication.NodeID](math.MaxUint32)

type signalingSettings struct {
	node                            signaling.Config
	listen, listenMesh, listenRelay string
	listenSFU                       string
	insecureClients                 bool
	webhookURL                      string
}

func (c *config) defineSignalingSettings() {
	c.validateKindSettings = c.validateSignalingSettings
	c.signaling.defineMembership(&c.set)
	c.signaling.defineLimits(&c.set)
	c.defineStorageSettings()
	settings.Add(&c.set, &c.signaling.node.Storage.Retention, "storage-retention", "", settings.ParseDuration,
		"`DURATION` after which a call's files are deleted, from the end of its session-retention (default: never)")
	set, paths := &c.set, &c.credentials.paths
	settings.AddList(set, &paths.tokenKeys, "token-key", "", c.parseTokenKeyFile,
		"`ID=FILE` of each key that verifies tokens; the first also signs them").MarkRequired().MarkReloadable()
	settings.AddList(set, &paths.readOnlyKeys, "read-only-key", "", set.ParsePath,
		"`FILE` of each API key for GET requests and the console").
		MarkReloadable()
	c.credentials.tenants.defineSettings(set)
	settings.Add(
		set,
		&c.signaling.webhookURL,
		"webhook-url",
		"",
		settings.NewURLParser("https", "http"),
		"`URL` that receives events, equal on all nodes",
	)
	settings.AddList(set, &paths.webhookSecrets, "webhook-secret", "", set.ParsePath,
		"`FILE` of each secret that signs webhooks").
		MarkReloadable()
	settings.Add(
		set, &c.signaling.insecureClients, "insecure-clients", "", settings.ParseBool,
		"serve peers without TLS, as behind a proxy that terminates it",
	)
}

func (s *signalingSettings) defineMembership(set *settings.Set) {
	settings.Add(set, &s.node.ID, "id", "", parseNodeID,
		"node `ID` from 1 up, unique in the cluster and stable across restarts").
		MarkRequired()
	settings.Add(set, &s.node.ClusterID, "cluster-id", "", settings.ParseText,
		"`NAME` of the cluster, equal on all nodes").
		MarkRequired()
	settings.Add(set, &s.node.Directory, "data-dir", "", set.ParsePath, "`DIRECTORY` of the registry's log").
		MarkRequired()
	settings.Add(set, &s.listen, "listen", ":"+ClientPort, settings.ParseAddress, "`ADDRESS` for the peers' WebSockets")
	settings.Add(
		set,
		&s.listenMesh,
		"listen-mesh",
		":"+MeshPort,
		settings.ParseAddress,
		"`ADDRESS` for other signaling nodes",
	)
	settings.Add(
		set,
		&s.listenRelay,
		"listen-relay",
		":"+RelayControlPort,
		settings.ParseAddress,
		"`ADDRESS` for the relays' control connections",
	)
	settings.Add(
		set,
		&s.node.ClientURL,
		"advertise-url",
		"",
		settings.NewURLParser("wss", "ws"),
		"`URL` of this node that other nodes recommend to peers",
	)
	settings.Add(set, &s.listenSFU, "listen-sfu", "", settings.ParseAddress,
		"`ADDRESS` for the SFUs' control connections (default: none, and no group calls)")
	settings.Add(set, &s.node.Region, "region", "", wire.ParseRegion,
		"`NAME` of this node's region; replicas span regions, and peers prefer a near one")
	settings.AddList(set, &s.node.Members, "member", "", parseMember,
		"`ID=HOST:PORT[@ZONE]` of each node's listen-mesh, including this node's").
		MarkRequired()
	settings.Add(
		set, &s.node.Bootstrap, "bootstrap", "", settings.ParseBool,
		"create the cluster once every member confirms that it has no data",
	)
	settings.Add(
		set,
		&s.node.ShardCount,
		"shards",
		fmt.Sprint(DefaultShardCount),
		settings.NewIntegerParser(core.MaxShardCount),
		"shard `COUNT`, equal on all nodes and fixed at bootstrap",
	)
	settings.Add(set, &s.node.AssumeDiskIntact, "assume-disk-intact", "", settings.ParseBool,
		"start with a bare majority after a permanent loss of nodes; loses commits if this disk was rolled back")
	settings.AddList(set, &s.node.LostNodes, "lost-node", "", parseNodeID,
		"with assume-disk-intact, the `ID` of a lost or removed node that has no replacement and is not awaited")
}

func (s *signalingSettings) defineLimits(set *settings.Set) {
	settings.Add(
		set,
		&s.node.Admission.RatePerSecond,
		"admission-rate",
		fmt.Sprint(admission.DefaultRatePerSecond),
		settings.ParseRate,
		"`RATE` of joins, rejoins and relay allocations per second in the whole cluster",
	)
	settings.Add(
		set,
		&s.node.Admission.Capacity,
		"admission-queue",
		fmt.Sprint(admission.DefaultCapacity),
		settings.ParseCount,
		"`COUNT` of sessions that may wait in each admission class",
	)
	settings.Add(
		set,
		&s.node.MaxSocketCount,
		"max-sockets",
		fmt.Sprint(gateway.DefaultMaxSocketCount),
		settings.ParseCount,
		"highest socket `COUNT` of this node",
	)
	settings.Add(
		set,
		&s.node.ResumeRate,
		"resume-rate",
		fmt.Sprint(gateway.DefaultResumeRate),
		settings.ParseCount,
		"`RATE` of hellos per second that this node accepts",
	)
	settings.Add(
		set,
		&s.node.IdleTimeout,
		"session-idle-timeout",
		leader.DefaultIdleTimeout.String(),
		parseSessionDuration,
		"`DURATION` without either peer after which a session expires",
	)
	settings.Add(set, &s.node.Retention, "session-retention", leader.DefaultRetention.String(), parseSessionDuration,
		"`DURATION` for which an ended session is kept, and greatest age of a token that creates its session")
}

// parseSessionDuration has the minimum of [leader.Policy.ValidateLimits], because "galewright generate" only parses.
func parseSessionDuration(text string) (time.Duration, error) {
	duration, err := settings.ParseDuration(text)
	if err == nil && duration < wire.HealthLease {
		err = fmt.Errorf("the duration must be at least %v", wire.HealthLease)
	}
	return duration, err
}

func (c *config) parseTokenKeyFile(text string) (file keys.TokenKeyFile, err error) {
	if file, err = keys.ParseTokenKeyFile(text); err == nil {
		file.Path, err = c.set.ParsePath(file.Path)
	}
	return file, err
}

func parseMember(text string) (replication.Member, error) {
	idText, location, _ := strings.Cut(text, "=")
	address, zone, _ := strings.Cut(location, "@")
	id, idErr := parseNodeID(idText)
	if _, addressErr := settings.ParseAddress(address); idErr != nil || addressErr != nil {
		return replication.Member{}, errors.New("expected ID=host:port[@zone] with an ID from 1 up")
	}
	return replication.Member{ID: id, Address: address, Zone: zone}, nil
}

func (c *config) validateSignalingSettings() error {
	var memberIDs []replication.NodeID
	for _, member := range c.signaling.node.Members {
		if slices.Contains(memberIDs, member.ID) {
			return fmt.Errorf("member lists the ID %d twice", member.ID)
		}
		memberIDs = append(memberIDs, member.ID)
	}
	switch {
	case !slices.Contains(memberIDs, c.signaling.node.ID):
		return fmt.Errorf("member has no entry for id %d", c.signaling.node.ID)
	case len(c.signaling.node.LostNodes) > 0 && !c.signaling.node.AssumeDiskIntact:
		return errors.New("lost-node requires assume-disk-intact")
	case slices.Contains(c.signaling.node.LostNodes, c.signaling.node.ID):
		return fmt.Errorf("lost-node lists this node's id %d", c.signaling.node.ID)
	case c.signaling.webhookURL != "" && (c.listenAdmin == "" || len(c.credentials.paths.webhookSecrets) == 0):
		return errors.New("webhook-url requires webhook-secret and listen-admin")
	}
	if err := c.signaling.node.ValidateLimits(); err != nil {
		return err
	}
	return requireTLSChoice("tls-cert", c.tlsCertificatePath, "insecure-clients", c.signaling.insecureClients)
}

func (p *process) runSignaling(ctx context.Context) error {
	p.logger = p.logger.With("node", p.initial.signaling.node.ID)
	tokenKeys, err := token.NewKeySet(p.initial.credentials.tokenKeys...)
	if err != nil {
		return err
	}
	node, err := p.startSignaling(ctx, tokenKeys)
	if err != nil {
		return err
	}
	p.signalingNode.Store(node)
	p.logger.Info(
		"signaling node started", "address", p.initial.signaling.listen, "fingerprint", p.initial.computeFingerprint(),
	)
	tuningContext, stopTuning := context.WithCancel(ctx)
	defer stopTuning()
	go gctuning.TuneCollector(tuningContext, node.IsShortOfCPU)
	p.reloadUntilStopped(
		ctx, node.Done(), func(next *config) error { return tokenKeys.ReplaceKeys(next.credentials.tokenKeys...) },
	)
	if err := node.Err(); err != nil {
		return errors.Join(err, node.Close())
	}
	p.logger.Info("signaling node is shutting down")
	handoverContext, cancel := context.WithTimeout(context.Background(), handoverTimeout)
	defer cancel()
	return node.Shutdown(handoverContext)
}

func (p *process) startSignaling(ctx context.Context, tokenKeys *token.KeySet) (_ *signaling.Node, err error) {
	s := p.initial.signaling
	if s.node.Storage.Bucket, err = p.initial.openBucket(); err != nil {
		return nil, err
	}
	s.node.Logger, s.node.Keys, s.node.NodeTLS = p.logger, tokenKeys, p.buildNodeTLS()
	s.node.ClientListener, s.node.ClientTLS = p.openListener("listen", s.listen, nil), p.buildPublicTLS()
	s.node.MeshListener = p.openListener("listen-mesh", s.listenMesh, nil)
	s.node.RelayListener = keys.NewRelayListener(p.openListener("listen-relay", s.listenRelay, nil))
	if listener := p.openListener("listen-sfu", s.listenSFU, nil); listener != nil {
		s.node.SFUListener = keys.NewRoleListener(listener, keys.RoleSFU)
	}
	if err := p.openAdminServer(); err != nil {
		return nil, err
	}
	if p.admin == nil {
		return startUnlessStopped(ctx, signaling.Start, s.node)
	}
	return startUnlessStopped(ctx, p.admin.StartSignaling, s.node)
}

// startUnlessStopped abandons a start that still waits for its disk handoverTimeout after ctx has ended. The process must then exit.
func startUnlessStopped(
	ctx context.Context, start func(signaling.Config) (*signaling.Node, error), config signaling.Config,
) (*signaling.Node, error) {
	var node *signaling.Node
	result := make(chan error, 1)
	go func() {
		var err error
		node, err = start(config)
		result <- err
	}()
	var timeout <-chan time.Time
	for stopped := ctx.Done(); ; {
		select {
		case err := <-result:
			return node, err
		case <-stopped:
			stopped, timeout = nil, time.After(handoverTimeout)
		case <-timeout:
			return nil, errors.New("the node was stopped before its log had opened; its disk may be full")
		}
	}
}
