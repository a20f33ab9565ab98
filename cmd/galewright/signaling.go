package main

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/galewright/galewright/internal/admission"
	"github.com/galewright/galewright/internal/replication"
	"github.com/galewright/galewright/internal/signaling"
	"github.com/galewright/galewright/internal/signaling/gateway"
	"github.com/galewright/galewright/internal/signaling/leader"
	"github.com/galewright/galewright/internal/token"
)

func init() { registerCommand(newSignalingCommand) }

const (
	// defaultShardCount is two shards for each of 12 nodes. It does not follow
	// --member, because that list may change and the shard count must not.
	defaultShardCount = 24
	// handoverTimeout bounds a graceful shutdown, which normally takes a few round trips.
	handoverTimeout = 5 * time.Second
)

// signalingFlags holds the flags that are not fields of signaling.Config themselves.
type signalingFlags struct {
	config                           signaling.Config
	members, tokenKeys               []string
	listen, listenMesh, listenRelay  string
	tlsCertificate, tlsKey           string
	nodeCertificate, nodeKey, nodeCA string
	insecureClients, insecureNodes   bool
}

func newSignalingCommand() *cobra.Command {
	var f signalingFlags
	command := &cobra.Command{
		Use:   "signaling",
		Short: "Run one signaling node",
		Long:  "Run one signaling node. On SIGINT or SIGTERM it hands its shards and sockets to other nodes before it exits.",
		Args:  cobra.NoArgs,
		RunE:  func(command *cobra.Command, _ []string) error { return f.runNode(command) },
	}
	flags := command.Flags()
	flags.Uint64Var((*uint64)(&f.config.ID), "id", 0, "node ID from 1 up, unique in the cluster and stable across restarts")
	flags.StringVar(&f.config.ClusterID, "cluster-id", "", "name of the cluster, equal on all nodes")
	flags.StringSliceVar(&f.members, "member", nil, "`ID=host:port[@zone]` of the mesh listener of this node and of each other node")
	flags.BoolVar(&f.config.Bootstrap, "bootstrap", false, "create the cluster once every member confirms that it has no data")
	flags.IntVar(&f.config.ShardCount, "shards", defaultShardCount, "shard count, equal on all nodes and fixed at bootstrap")
	flags.StringVar(&f.config.Directory, "data-dir", "", "directory of the registry's log")
	flags.BoolVar(&f.config.AssumeDiskIntact, "assume-disk-intact", false,
		"start with a bare majority after a permanent loss of nodes; loses commits if this disk was rolled back")
	flags.StringVar(&f.listen, "listen", ":7400", "address for the peers' WebSockets")
	flags.StringVar(&f.listenMesh, "listen-mesh", ":7401", "address for other signaling nodes")
	flags.StringVar(&f.listenRelay, "listen-relay", ":7402", "address for the relays' control connections")
	flags.StringVar(&f.config.ClientURL, "advertise-url", "", "wss:// URL of this node that other nodes recommend to peers")
	flags.StringSliceVar(&f.tokenKeys, "token-key", nil, "`ID=FILE` of each key that verifies tokens; the file holds the secret as text")
	flags.StringVar(&f.tlsCertificate, "tls-cert", "", "PEM certificate chain for --listen")
	flags.StringVar(&f.tlsKey, "tls-key", "", "PEM private key for --listen")
	flags.BoolVar(&f.insecureClients, "insecure-clients", false, "serve peers without TLS, as behind a proxy that terminates it")
	flags.StringVar(&f.nodeCertificate, "node-cert", "", "PEM certificate for mesh and relay connections")
	flags.StringVar(&f.nodeKey, "node-key", "", "PEM private key for mesh and relay connections")
	flags.StringVar(&f.nodeCA, "node-ca", "", "PEM certificates that sign the certificates of all nodes")
	flags.BoolVar(&f.insecureNodes, "insecure-nodes", false, "use plain, unauthenticated TCP for mesh and relay connections")
	flags.Float64Var(&f.config.Admission.RatePerSecond, "admission-rate", admission.DefaultRatePerSecond,
		"joins, rejoins and relay allocations per second in the whole cluster")
	flags.IntVar(&f.config.Admission.Capacity, "admission-queue", admission.DefaultCapacity, "sessions that may wait in each admission class")
	flags.IntVar(&f.config.MaxSocketCount, "max-sockets", gateway.DefaultMaxSocketCount, "socket limit of this node")
	flags.IntVar(&f.config.ResumeRate, "resume-rate", gateway.DefaultResumeRate, "hellos per second that this node accepts")
	flags.DurationVar(&f.config.IdleTimeout, "session-idle-timeout", leader.DefaultIdleTimeout, "time without either peer after which a session expires")
	flags.DurationVar(&f.config.Retention, "session-retention", leader.DefaultRetention,
		"time for which an ended session is kept, and greatest age of a token that creates its session")
	for _, name := range []string{"id", "cluster-id", "member", "data-dir", "token-key"} {
		command.MarkFlagsOneRequired(name)
	}
	command.MarkFlagsRequiredTogether("tls-cert", "tls-key")
	command.MarkFlagsRequiredTogether("node-cert", "node-key", "node-ca")
	for _, alternatives := range [][]string{{"tls-cert", "insecure-clients"}, {"node-cert", "insecure-nodes"}} {
		command.MarkFlagsOneRequired(alternatives...)
		command.MarkFlagsMutuallyExclusive(alternatives...)
	}
	return command
}

func (f *signalingFlags) runNode(command *cobra.Command) error {
	logger := slog.New(slog.NewJSONHandler(command.ErrOrStderr(), nil)).With("node", f.config.ID)
	f.config.Logger = logger
	for _, step := range []func() error{f.parseMembers, f.loadTokenKeys, f.loadNodeTLS, f.openListeners} {
		if err := step(); err != nil {
			return withExitCode(exitBadInput, err)
		}
	}
	node, err := signaling.Start(f.config)
	if errors.Is(err, signaling.ErrInvalidConfig) {
		return withExitCode(exitBadInput, err)
	} else if err != nil {
		return err
	}
	logger.Info("signaling node started", "address", f.config.ClientListener.Addr().String())

	select {
	case <-node.Done():
		return errors.Join(node.Err(), node.Close())
	case <-command.Context().Done():
	}
	logger.Info("signaling node is shutting down")
	ctx, cancel := context.WithTimeout(context.Background(), handoverTimeout)
	defer cancel()
	return node.Shutdown(ctx)
}

func (f *signalingFlags) parseMembers() error {
	for _, text := range f.members {
		idText, location, _ := strings.Cut(text, "=")
		address, zone, _ := strings.Cut(location, "@")
		id, idErr := strconv.ParseUint(idText, 10, 64)
		if _, _, addressErr := net.SplitHostPort(address); idErr != nil || id == 0 || addressErr != nil {
			return fmt.Errorf("--member %q: expected ID=host:port[@zone] with an ID from 1 up", text)
		}
		f.config.Members = append(f.config.Members, replication.Member{ID: replication.NodeID(id), Address: address, Zone: zone})
	}
	return nil
}

func (f *signalingFlags) loadTokenKeys() (err error) {
	var keys []token.Key
	for _, text := range f.tokenKeys {
		key, err := readTokenKey(text)
		if err != nil {
			return err
		}
		keys = append(keys, key)
	}
	if f.config.Keys, err = token.NewKeySet(keys...); err != nil {
		return fmt.Errorf("--token-key: %w", err)
	}
	return nil
}

func (f *signalingFlags) loadNodeTLS() (err error) {
	if f.insecureNodes {
		return nil
	}
	if f.config.NodeTLS, err = loadMutualTLS(f.nodeCertificate, f.nodeKey, f.nodeCA); err != nil {
		return fmt.Errorf("--node-cert, --node-key and --node-ca: %w", err)
	}
	return nil
}

func (f *signalingFlags) openListeners() (err error) {
	if f.config.MeshListener, err = net.Listen("tcp", f.listenMesh); err != nil {
		return fmt.Errorf("--listen-mesh: %w", err)
	}
	if f.config.RelayListener, err = net.Listen("tcp", f.listenRelay); err != nil {
		return fmt.Errorf("--listen-relay: %w", err)
	}
	if f.config.ClientListener, err = net.Listen("tcp", f.listen); err != nil {
		return fmt.Errorf("--listen: %w", err)
	}
	if f.insecureClients {
		return nil
	}
	certificate, err := tls.LoadX509KeyPair(f.tlsCertificate, f.tlsKey)
	if err != nil {
		return fmt.Errorf("--tls-cert and --tls-key: %w", err)
	}
	f.config.ClientListener = tls.NewListener(f.config.ClientListener, &tls.Config{Certificates: []tls.Certificate{certificate}})
	return nil
}
