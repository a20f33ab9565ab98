package relay

import (
	"cmp"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/netip"
	"runtime"
	"slices"
	"time"

	"github.com/galewright/galewright/internal/platform/clock"
	"github.com/galewright/galewright/internal/server/relay/packetio"
	"github.com/galewright/galewright/internal/server/tcp"
)

// Defaults of the [Config] fields with the same names.
const (
	DefaultEgressLimit         = 2_000_000_000
	DefaultMaxPathRate         = 200_000_000
	DefaultMaxAllocations      = 16384
	DefaultUnauthenticatedRate = 500
)

// workerRate is the egress in bits per second that one core forwards without a backlog.
const workerRate = 1_000_000_000

// minRelayedPort excludes the well-known ports (RFC 8656 section 7.2).
const minRelayedPort = 1024

// ErrInvalidConfig is wrapped by every error about a [Config] value.
var ErrInvalidConfig = errors.New("relay: invalid configuration")

// Address is where a relay serves one address family.
type Address struct {
	// Listen is the UDP address for STUN and TURN; port 0 selects a free port.
	// Relayed ports are bound on the same IP address.
	Listen netip.AddrPort
	// Advertised is the address that clients reach, through a NAT that keeps ports.
	// It defaults to that of Listen, and is required if that is a wildcard.
	Advertised netip.Addr
	// Hostname is the name that the relay has resolved to Advertised, if any. Unless that address is public, peers get the name.
	Hostname string
}

// Config configures a [Server]. ID and Addresses are required. Rates are in bits
// per second, and include IP, UDP and TURN headers.
type Config struct {
	// ID is unique in the cluster, and the same after a restart.
	ID string
	// Zone is the failure domain. A session's second relay path goes to another one.
	Zone string
	// Region is that of the signaling nodes beside the relay. Paths go to the region that suits their peers.
	Region string
	// Addresses has at most one IPv4 and one IPv6 entry.
	Addresses []Address
	// TCPListener, if not nil, accepts TURN over TCP. The server closes it.
	TCPListener net.Listener
	// TLSListener, if not nil, accepts TURN over TLS; see [tls.NewListener]. The
	// server closes it.
	TLSListener net.Listener
	// TLSHostname is the host in the turns: URL. It defaults to the advertised addresses.
	TLSHostname string
	// MinPort and MaxPort bound the relayed ports, inclusively. If both are 0, the
	// operating system chooses ephemeral ports.
	MinPort, MaxPort uint16

	// SignalingAddresses are the relay control addresses of all signaling nodes.
	SignalingAddresses []string
	// Dial opens a control connection. It defaults to plain TCP.
	Dial tcp.DialFunc
	// ControlTLS, if not nil, is the client side of mutual TLS. Its ServerName
	// defaults to the host of each signaling address.
	ControlTLS *tls.Config
	// TicketSeed is a secret that outlasts a restart, so that earlier tickets stay valid. It defaults to a random one.
	TicketSeed []byte

	// EgressLimit limits all forwarded traffic, with a 50 ms queue that the paths share evenly.
	EgressLimit int64
	// MaxPathRate is the highest rate cap of a path.
	MaxPathRate int64
	// MaxAllocations limits allocations, and the connections of each stream listener.
	// The port range lowers it.
	MaxAllocations int
	// UnauthenticatedRate limits replies per second to unauthenticated UDP requests
	// from one source, so that the relay is useless as a reflector.
	UnauthenticatedRate int
	// TrustedNetworks are allowed as peers even if they are private or loopback, and
	// are exempt from UnauthenticatedRate. By default only public unicast peers are allowed.
	TrustedNetworks []netip.Prefix

	// Forwarding tunes UDP input and output. Its WorkerCount defaults to one for
	// each Gbit/s of EgressLimit, up to the number of CPUs.
	Forwarding packetio.Options
	// Simulation is set by local clusters and tests only.
	Simulation Simulation
	// Logger defaults to discarding.
	Logger *slog.Logger
}

// Simulation holds optional hooks for load tests. They are called concurrently.
type Simulation struct {
	// MeasurePayload returns the size and the number of the packets that payload
	// stands for in a byte-scaled run. Rate limits and counters use the result.
	MeasurePayload func(payload []byte) (nominalSize, packetCount int)
	// DropPacket is asked about every datagram from or to a client or peer.
	DropPacket func(remote netip.AddrPort) bool
	// OnTicketGrant observes each admission that the relay spends on a ticket.
	OnTicketGrant func(grantedAt time.Time)
	// Clock measures lifetimes, leases and rates. It defaults to the system's.
	Clock clock.Clock
}

// ListLoopbackNetworks returns the TrustedNetworks of a cluster on one machine.
func ListLoopbackNetworks() []netip.Prefix {
	return []netip.Prefix{netip.MustParsePrefix("127.0.0.0/8"), netip.MustParsePrefix("::1/128")}
}

func (c *Config) applyDefaults() {
	c.Addresses = slices.Clone(c.Addresses)
	for index, address := range c.Addresses {
		address.Advertised = cmp.Or(address.Advertised, address.Listen.Addr())
		c.Addresses[index] = address.applyHostname()
	}
	c.EgressLimit = cmp.Or(c.EgressLimit, DefaultEgressLimit)
	workerCount := min(int((c.EgressLimit-1)/workerRate)+1, runtime.NumCPU())
	c.Forwarding.WorkerCount = cmp.Or(c.Forwarding.WorkerCount, workerCount)
	c.MaxPathRate = cmp.Or(c.MaxPathRate, DefaultMaxPathRate)
	c.MaxAllocations = cmp.Or(c.MaxAllocations, DefaultMaxAllocations)
	if c.MinPort != 0 && c.MinPort <= c.MaxPort {
		c.MaxAllocations = min(c.MaxAllocations, c.countPorts())
	}
	c.UnauthenticatedRate = cmp.Or(c.UnauthenticatedRate, DefaultUnauthenticatedRate)
	c.Logger = cmp.Or(c.Logger, slog.New(slog.DiscardHandler))
	if c.Simulation.Clock == nil {
		c.Simulation.Clock = clock.NewSystem()
	}
	if c.Dial == nil {
		c.Dial = tcp.Dial
	}
}

func (c *Config) countPorts() int { return int(c.MaxPort) - int(c.MinPort) + 1 }

// ValidateConfig returns the error that [Start] would give for the values of config.
func ValidateConfig(config Config) error {
	config.applyDefaults()
	return config.validate()
}

func (c *Config) validate() error {
	switch {
	case c.ID == "":
		return fmt.Errorf("%w: the ID is empty", ErrInvalidConfig)
	case len(c.Addresses) == 0:
		return fmt.Errorf("%w: no listen address is set", ErrInvalidConfig)
	case len(c.Addresses) > 2 || len(c.Addresses) == 2 && c.Addresses[0].Advertised.Is4() == c.Addresses[1].Advertised.Is4():
		return fmt.Errorf("%w: more than one listen address of a family is set", ErrInvalidConfig)
	case c.MinPort > c.MaxPort || c.MinPort < minRelayedPort && c.MaxPort != 0:
		return fmt.Errorf("%w: port range %d-%d is empty or starts below %d", ErrInvalidConfig, c.MinPort, c.MaxPort, minRelayedPort)
	case c.EgressLimit < 0 || c.MaxPathRate < 0 || c.MaxAllocations < 0 || c.UnauthenticatedRate < 0:
		return fmt.Errorf("%w: egress limit %d, maximum path rate %d, maximum allocations %d and unauthenticated rate %d must be positive",
			ErrInvalidConfig, c.EgressLimit, c.MaxPathRate, c.MaxAllocations, c.UnauthenticatedRate)
	}
	for _, address := range c.Addresses {
		if !address.Listen.IsValid() || address.Advertised.IsUnspecified() || address.Advertised.Is4() != address.Listen.Addr().Is4() {
			return fmt.Errorf("%w: listen address %s needs an advertised address of its family", ErrInvalidConfig, address.Listen)
		}
	}
	return nil
}
