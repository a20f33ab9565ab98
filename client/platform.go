package client

import (
	"context"
	"crypto/tls"
	"net"
	"net/netip"
	"time"

	"github.com/galewright/galewright/internal/peer/native"
	"github.com/galewright/galewright/internal/platform/clock"
	"github.com/galewright/galewright/internal/platform/network"
)

// Clock is a monotonic time source. Instants are durations since an arbitrary
// origin. They never decrease, and should include the time for which the host sleeps.
type Clock interface {
	Now() time.Duration
	// AfterFunc calls callback on another goroutine after delay.
	AfterFunc(delay time.Duration, callback func()) Timer
}

// maxFirstClockReading leaves room below the greatest time that a packet can carry, which is 34 years.
const maxFirstClockReading = 10 * 365 * 24 * time.Hour

// rebasedClock counts from origin. It replaces a Clock whose first reading is negative or above maxFirstClockReading.
type rebasedClock struct {
	Clock
	origin time.Duration
}

func (c rebasedClock) Now() time.Duration { return c.Clock.Now() - c.origin }

// Timer is a pending callback of a Clock, with the semantics of [time.Timer].
type Timer = interface {
	Reset(delay time.Duration) bool
	Stop() bool
}

// Network opens the TCP connections and UDP sockets of one peer.
type Network interface {
	// ListInterfaces returns one local address per usable interface and address family, most preferred first.
	ListInterfaces() ([]netip.Addr, error)
	// DialTCP connects to address ("host:port") from the interface that has the
	// address local. The zero local selects the default interface.
	DialTCP(ctx context.Context, local netip.Addr, address string) (net.Conn, error)
	// ListenUDP binds an ephemeral port on the interface that has the address local.
	ListenUDP(local netip.Addr, receive UDPReceiver) (UDPSocket, error)
}

// UDPReceiver handles one incoming datagram and owns packet afterwards. Calls for
// one socket do not overlap, never come from inside WriteTo, and must not block.
type UDPReceiver = func(packet []byte, source netip.AddrPort)

// UDPSocket is a bound socket of a Network. Its methods are safe for concurrent use.
type UDPSocket = interface {
	// WriteTo sends one datagram without blocking and does not retain packet.
	WriteTo(packet []byte, destination netip.AddrPort) error
	// LocalAddr returns the bound address, which a NAT may translate.
	LocalAddr() netip.AddrPort
	Close() error
}

// Dialer opens message sockets to signaling nodes.
type Dialer interface {
	// DialSocket connects from the interface that has the address local, or from
	// the default one if local is zero.
	DialSocket(ctx context.Context, nodeURL string, local netip.Addr) (Socket, error)
}

// Socket carries binary messages in order. Close interrupts a blocked read or write.
type Socket = interface {
	ReadMessage() ([]byte, error)
	WriteMessage(message []byte) error
	Close() error
}

// NewWebSocketDialer returns the default Dialer. A nil hostNetwork selects the
// host's, and a nil tlsConfig trusts the system's certificate authorities.
func NewWebSocketDialer(hostNetwork Network, tlsConfig *tls.Config) Dialer {
	config := Config{Network: hostNetwork}
	return native.NewWebSocketDialer(network.NewAccess(config.selectNetwork(), clock.NewSystem()), network.NewStaticTLSSource(tlsConfig))
}
