package daemon

import (
	"context"
	"crypto/x509"
	"errors"
	"fmt"
	"math"
	"net"
	"net/netip"
	"slices"
	"time"

	"github.com/galewright/galewright/internal/server/relay"
	"github.com/galewright/galewright/internal/server/relay/control"
	"github.com/galewright/galewright/internal/server/settings"
	"github.com/galewright/galewright/internal/wire"
)

const bitsPerMegabit = 1_000_000

type relaySettings struct {
	server               relay.Config
	listen               []netip.AddrPort
	advertise            []string
	listenTCP, listenTLS string
	drainTimeout         time.Duration
}

func (c *config) defineRelaySettings() {
	c.validateKindSettings = c.validateRelaySettings
	set, s := &c.set, &c.relay
	parsePort := settings.NewIntegerParser[uint16](math.MaxUint16)
	settings.Add(set, &s.server.ID, "id", "", settings.ParseText,
		"relay `ID`, unique in the cluster and stable across restarts").
		MarkRequired()
	settings.Add(set, &s.server.Region, "region", "", wire.ParseRegion,
		"`NAME` of the region, as on the signaling nodes beside this relay")
	settings.Add(set, &s.server.Zone, "zone", "", settings.ParseText,
		"`NAME` of the failure domain; a relayed session's standby goes to another")
	settings.AddList(set, &s.server.SignalingAddresses, "signaling", "", settings.ParseAddress,
		"`HOST:PORT` of every signaling node's listen-relay").MarkRequired().MarkReloadable()
	settings.AddList(
		set,
		&s.listen,
		"listen",
		"0.0.0.0:"+TURNPort,
		netip.ParseAddrPort,
		"UDP `IP:PORT` for STUN and TURN, at most one per address family",
	)
	settings.AddList(
		set,
		&s.advertise,
		"advertise",
		"",
		settings.ParseHost,
		"public `HOST` of each listen address, in the same order; a name is resolved at the start; "+
			"required for a wildcard",
	)
	settings.Add(
		set,
		&s.listenTCP,
		"listen-tcp",
		":"+TURNPort,
		settings.ParseOptionalAddress,
		"`ADDRESS` for TURN over TCP; empty disables it",
	)
	settings.Add(
		set,
		&s.listenTLS,
		"listen-tls",
		"",
		settings.ParseAddress,
		"`ADDRESS` for TURN over TLS, usually :443",
	)
	settings.Add(
		set,
		&s.server.TLSHostname,
		"tls-hostname",
		"",
		settings.ParseHost,
		"`HOST` in the turns: URL (default: the advertised addresses)",
	)
	settings.Add(set, &s.server.MinPort, "min-port", "49152", parsePort, "lowest relayed UDP `PORT`")
	settings.Add(set, &s.server.MaxPort, "max-port", "65535", parsePort, "highest relayed UDP `PORT`")
	settings.Add(
		set,
		&s.server.EgressLimit,
		"egress-mbps",
		fmt.Sprint(relay.DefaultEgressLimit/bitsPerMegabit),
		parseMegabits,
		"highest total egress `RATE` in Mbit/s",
	)
	settings.Add(
		set,
		&s.server.MaxPathRate,
		"max-path-mbps",
		fmt.Sprint(relay.DefaultMaxPathRate/bitsPerMegabit),
		parsePathMegabits,
		"highest `RATE` of one path in Mbit/s, such as 1.5",
	)
	settings.Add(
		set,
		&s.server.MaxAllocations,
		"max-allocations",
		fmt.Sprint(relay.DefaultMaxAllocations),
		settings.ParseCount,
		"highest allocation `COUNT`",
	)
	settings.Add(
		set,
		&s.server.UnauthenticatedRate,
		"unauthenticated-rate",
		fmt.Sprint(relay.DefaultUnauthenticatedRate),
		settings.ParseCount,
		"`RATE` of replies per second to one unauthenticated source",
	)
	settings.AddList(
		set,
		&s.server.TrustedNetworks,
		"trusted-network",
		"",
		parseTrustedNetwork,
		"private `CIDR` network whose hosts may be peers",
	)
	settings.Add(
		set,
		&s.drainTimeout,
		"drain-timeout",
		"2m",
		settings.ParseDuration,
		"longest `DURATION` for which sessions may move away before the exit",
	)
}

// parseMegabits returns bits.
func parseMegabits(text string) (int64, error) {
	megabits, err := settings.ParseCount(text)
	return int64(megabits) * bitsPerMegabit, err
}

// parsePathMegabits also accepts a fraction, down to the rate of minimal video.
func parsePathMegabits(text string) (int64, error) {
	megabits, err := settings.ParseRate(text)
	if err != nil || megabits*bitsPerMegabit < control.MinPathRate || megabits > math.MaxInt32 {
		return 0, fmt.Errorf("expected a number from %g to %d", float64(control.MinPathRate)/bitsPerMegabit, math.MaxInt32)
	}
	return int64(math.Round(megabits * bitsPerMegabit)), nil
}

func parseTrustedNetwork(text string) (netip.Prefix, error) {
	network, err := netip.ParsePrefix(text)
	if err == nil && relay.OverlapsLocalNetworks(network) {
		err = errors.New("the network includes loopback, link-local or multicast addresses")
	}
	return network, err
}

func (c *config) validateRelaySettings() error {
	s := &c.relay
	switch {
	case len(s.listen) == 0 || len(s.listen) > 2 || len(s.listen) == 2 &&
		s.listen[0].Addr().Is4() == s.listen[1].Addr().Is4():
		return fmt.Errorf("listen is %v, expected an IPv4 address, an IPv6 address, or one of each", s.listen)
	case len(s.advertise) > 0 && len(s.advertise) != len(s.listen):
		return fmt.Errorf("advertise has %d addresses, but listen has %d", len(s.advertise), len(s.listen))
	case len(s.advertise) == 0 && slices.ContainsFunc(s.listen, func(address netip.AddrPort) bool {
		return address.Addr().IsUnspecified()
	}):
		return errors.New("advertise is required, because listen has a wildcard address")
	case s.server.MinPort > s.server.MaxPort:
		return fmt.Errorf("min-port %d exceeds max-port %d", s.server.MinPort, s.server.MaxPort)
	case (s.listenTLS == "") != (c.tlsCertificatePath == ""):
		return errors.New("listen-tls and tls-cert must be set together")
	}
	server := s.server
	server.Addresses = s.listAddresses()
	return relay.ValidateConfig(server)
}

// listAddresses advertises the loopback address in place of a host name, which only a start resolves.
func (s *relaySettings) listAddresses() (addresses []relay.Address) {
	for _, address := range s.listen {
		addresses = append(addresses, relay.Address{Listen: address})
	}
	for index, host := range s.advertise {
		address, err := netip.ParseAddr(host)
		if err != nil && s.listen[index].Addr().Is4() {
			address = netip.MustParseAddr("127.0.0.1")
		} else if err != nil {
			address = netip.IPv6Loopback()
		}
		addresses[index].Advertised = address
	}
	return addresses
}

func (p *process) runRelay(ctx context.Context) error {
	p.logger = p.logger.With("relay", p.initial.relay.server.ID)
	server, err := p.startRelay(ctx)
	if err != nil {
		return err
	}
	defer server.Close()
	p.logger.Info("relay started", "urls", server.ListTURNURLs(), "fingerprint", p.initial.computeFingerprint())
	if err := server.CheckReachability(); err != nil {
		p.logger.Error("the relay is not ready, because peers cannot reach it", "error", err)
	}
	p.reloadUntilStopped(ctx, nil, func(next *config) error {
		server.SetSignalingAddresses(next.relay.server.SignalingAddresses)
		return nil
	})
	p.logger.Info("relay is draining", "paths", server.GetStats().PathCount)
	drainContext, cancel := context.WithTimeout(context.Background(), p.initial.relay.drainTimeout)
	defer cancel()
	if server.Drain(drainContext) != nil {
		p.logger.Warn(
			"drain timed out; the remaining sessions will recover on other relays", "paths",
			server.GetStats().PathCount,
		)
	}
	return nil
}

func (p *process) startRelay(ctx context.Context) (*relay.Server, error) {
	s := p.initial.relay
	s.server.Logger, s.server.ControlTLS = p.logger, p.buildNodeTLS()
	if certificate := p.initial.credentials.identity.Certificate; certificate != nil {
		// A key that cannot be encoded leaves the random default.
		s.server.TicketSeed, _ = x509.MarshalPKCS8PrivateKey(certificate.PrivateKey)
	}
	s.server.Addresses = s.listAddresses()
	for index, host := range s.advertise {
		address, err := resolveHost(ctx, host, s.listen[index].Addr())
		if err != nil {
			return nil, fmt.Errorf("advertise: %w", err)
		}
		s.server.Addresses[index].Advertised = address
		if _, err := netip.ParseAddr(host); err != nil {
			s.server.Addresses[index].Hostname = host
		}
	}
	s.server.TCPListener = p.openListener("listen-tcp", s.listenTCP, nil)
	s.server.TLSListener = p.openListener("listen-tls", s.listenTLS, p.buildPublicTLS())
	if err := p.openAdminServer(); err != nil {
		return nil, err
	}
	if p.admin == nil {
		return relay.Start(s.server)
	}
	return p.admin.StartRelay(s.server)
}

// resolveHost returns host if it is an IP address, and otherwise its only address in the family of listen.
func resolveHost(ctx context.Context, host string, listen netip.Addr) (netip.Addr, error) {
	if address, err := netip.ParseAddr(host); err == nil {
		return address, nil
	}
	family := "ip6"
	if listen.Is4() {
		family = "ip4"
	}
	addresses, err := net.DefaultResolver.LookupNetIP(ctx, family, host)
	if err != nil {
		return netip.Addr{}, err
	}
	if addresses = slices.Compact(addresses); len(addresses) != 1 {
		return netip.Addr{}, fmt.Errorf("%s resolves to %v, expected only this relay's address", host, addresses)
	}
	return addresses[0].Unmap(), nil
}
