package main

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/netip"
	"time"

	"github.com/spf13/cobra"

	"github.com/galewright/galewright/internal/relay"
)

func init() { registerCommand(newRelayCommand) }

const bitsPerMegabit = 1_000_000

// relayFlags holds the flags that are not fields of relay.Config themselves.
type relayFlags struct {
	config                                    relay.Config
	listen, advertise                         []string
	listenTCP, listenTLS                      string
	tlsCertificate, tlsKey                    string
	controlCertificate, controlKey, controlCA string
	insecureControl                           bool
	egressMbps, maxPathMbps                   uint32
	trustedNetworks                           []string
	drainTimeout                              time.Duration
}

func newRelayCommand() *cobra.Command {
	var f relayFlags
	command := &cobra.Command{
		Use:   "relay",
		Short: "Run one TURN relay",
		Long:  "Run one TURN relay. On SIGINT or SIGTERM it drains before it exits.",
		Args:  cobra.NoArgs,
		RunE:  func(command *cobra.Command, _ []string) error { return f.runRelay(command) },
	}
	flags := command.Flags()
	flags.StringVar(&f.config.ID, "id", "", "relay ID, unique in the cluster and stable across restarts")
	flags.StringSliceVar(&f.listen, "listen", []string{"0.0.0.0:3478"}, "UDP `IP:port` for STUN and TURN, at most one per address family")
	flags.StringSliceVar(&f.advertise, "advertise", nil, "public `IP` of each --listen address, in the same order; required for a wildcard")
	flags.StringVar(&f.listenTCP, "listen-tcp", ":3478", "address for TURN over TCP; empty disables it")
	flags.StringVar(&f.listenTLS, "listen-tls", "", "address for TURN over TLS, usually :443")
	flags.StringVar(&f.tlsCertificate, "tls-cert", "", "PEM certificate chain for --listen-tls")
	flags.StringVar(&f.tlsKey, "tls-key", "", "PEM private key for --listen-tls")
	flags.StringVar(&f.config.TLSHostname, "tls-hostname", "", "host name in the turns: URL (default: the advertised addresses)")
	flags.Uint16Var(&f.config.MinPort, "min-port", 49152, "lowest relayed UDP port")
	flags.Uint16Var(&f.config.MaxPort, "max-port", 65535, "highest relayed UDP port")
	flags.StringSliceVar(&f.config.SignalingAddresses, "signaling", nil, "relay control `host:port` of every signaling node")
	flags.StringVar(&f.controlCertificate, "control-cert", "", "PEM client certificate for control connections")
	flags.StringVar(&f.controlKey, "control-key", "", "PEM private key for control connections")
	flags.StringVar(&f.controlCA, "control-ca", "", "PEM certificates that sign the signaling nodes' certificates")
	flags.BoolVar(&f.insecureControl, "insecure-control", false, "use plain TCP for control connections, which carry TURN passwords")
	flags.Uint32Var(&f.egressMbps, "egress-mbps", relay.DefaultEgressLimit/bitsPerMegabit, "total egress limit in Mbit/s")
	flags.Uint32Var(&f.maxPathMbps, "max-path-mbps", relay.DefaultMaxPathRate/bitsPerMegabit, "highest rate cap of one path in Mbit/s")
	flags.IntVar(&f.config.MaxAllocations, "max-allocations", relay.DefaultMaxAllocations, "allocation limit")
	flags.IntVar(&f.config.UnauthenticatedRate, "unauthenticated-rate", relay.DefaultUnauthenticatedRate, "replies per second to one unauthenticated source")
	flags.StringSliceVar(&f.trustedNetworks, "trusted-network", nil, "private `CIDR` network whose hosts may be peers")
	flags.DurationVar(&f.drainTimeout, "drain-timeout", 2*time.Minute, "longest wait for sessions to move away before exiting")
	command.MarkFlagsOneRequired("id")
	command.MarkFlagsOneRequired("signaling")
	command.MarkFlagsRequiredTogether("listen-tls", "tls-cert", "tls-key")
	command.MarkFlagsRequiredTogether("control-cert", "control-key", "control-ca")
	command.MarkFlagsOneRequired("control-cert", "insecure-control")
	command.MarkFlagsMutuallyExclusive("control-cert", "insecure-control")
	return command
}

func (f *relayFlags) runRelay(command *cobra.Command) error {
	logger := slog.New(slog.NewJSONHandler(command.ErrOrStderr(), nil)).With("relay", f.config.ID)
	f.config.Logger = logger
	f.config.EgressLimit = int64(f.egressMbps) * bitsPerMegabit
	f.config.MaxPathRate = int64(f.maxPathMbps) * bitsPerMegabit
	for _, step := range []func() error{f.parseAddresses, f.parseTrustedNetworks, f.loadControlTLS, f.openStreamListeners} {
		if err := step(); err != nil {
			return withExitCode(exitBadInput, err)
		}
	}
	server, err := relay.Start(f.config)
	if errors.Is(err, relay.ErrInvalidConfig) {
		return withExitCode(exitBadInput, err)
	} else if err != nil {
		return err
	}
	defer server.Close()
	logger.Info("relay started", "urls", server.ListTURNURLs())

	<-command.Context().Done()
	logger.Info("relay is draining", "paths", server.GetStats().PathCount)
	ctx, cancel := context.WithTimeout(context.Background(), f.drainTimeout)
	defer cancel()
	if server.Drain(ctx) != nil {
		logger.Warn("drain timed out; the remaining sessions will recover on other relays", "paths", server.GetStats().PathCount)
	}
	return nil
}

func (f *relayFlags) parseAddresses() error {
	if len(f.advertise) > 0 && len(f.advertise) != len(f.listen) {
		return fmt.Errorf("--advertise has %d addresses, but --listen has %d", len(f.advertise), len(f.listen))
	}
	f.config.Addresses = make([]relay.Address, len(f.listen))
	var err error
	for index, text := range f.listen {
		if f.config.Addresses[index].Listen, err = netip.ParseAddrPort(text); err != nil {
			return fmt.Errorf("--listen %q: %w", text, err)
		}
	}
	for index, text := range f.advertise {
		if f.config.Addresses[index].Advertised, err = netip.ParseAddr(text); err != nil {
			return fmt.Errorf("--advertise: %w", err)
		}
	}
	return nil
}

func (f *relayFlags) parseTrustedNetworks() error {
	for _, text := range f.trustedNetworks {
		network, err := netip.ParsePrefix(text)
		if err != nil {
			return fmt.Errorf("--trusted-network: %w", err)
		}
		if relay.OverlapsLocalNetworks(network) {
			return fmt.Errorf("--trusted-network %s includes loopback, link-local or multicast addresses", network)
		}
		f.config.TrustedNetworks = append(f.config.TrustedNetworks, network)
	}
	return nil
}

func (f *relayFlags) loadControlTLS() error {
	if f.insecureControl {
		return nil
	}
	var err error
	if f.config.ControlTLS, err = loadMutualTLS(f.controlCertificate, f.controlKey, f.controlCA); err != nil {
		return fmt.Errorf("--control-cert, --control-key and --control-ca: %w", err)
	}
	return nil
}

func (f *relayFlags) openStreamListeners() error {
	var err error
	if f.listenTCP != "" {
		if f.config.TCPListener, err = net.Listen("tcp", f.listenTCP); err != nil {
			return fmt.Errorf("--listen-tcp: %w", err)
		}
	}
	if f.listenTLS == "" {
		return nil
	}
	certificate, err := tls.LoadX509KeyPair(f.tlsCertificate, f.tlsKey)
	if err != nil {
		return fmt.Errorf("--tls-cert and --tls-key: %w", err)
	}
	if f.config.TLSListener, err = tls.Listen("tcp", f.listenTLS, &tls.Config{Certificates: []tls.Certificate{certificate}}); err != nil {
		return fmt.Errorf("--listen-tls: %w", err)
	}
	return nil
}
