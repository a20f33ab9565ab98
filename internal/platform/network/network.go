// Package network abstracts the sockets of one peer, so that the same client
// code runs on the host's network and behind the load generator's link shaper.
package network

import (
	"context"
	"net"
	"net/netip"
	"time"
)

// Limits of the IPv4 packets of a peer's TCP connections. TCP stalls for good on a link that drops
// larger packets without an ICMP message.
const (
	// MaxTCPPacketSize is the default. It passes the common tunnels.
	MaxTCPPacketSize = 1200
	// SignalingPacketSize passes every link. Signaling sends too little to gain from larger packets.
	SignalingPacketSize = 576
)

type packetSizeKey struct{}

// WithTCPPacketSize returns a context under which DialTCP limits packets to size bytes.
func WithTCPPacketSize(ctx context.Context, size int) context.Context {
	return context.WithValue(ctx, packetSizeKey{}, size)
}

// GetTCPPacketSize returns the limit set by [WithTCPPacketSize], or [MaxTCPPacketSize].
func GetTCPPacketSize(ctx context.Context) int {
	if size, ok := ctx.Value(packetSizeKey{}).(int); ok {
		return size
	}
	return MaxTCPPacketSize
}

// Dialer opens TCP connections.
type Dialer interface {
	// ListInterfaces returns one local address per usable interface and address
	// family, most preferred first.
	ListInterfaces() ([]netip.Addr, error)
	// DialTCP connects to address ("host:port") from the interface that has the
	// address local. The zero local selects the default interface.
	DialTCP(ctx context.Context, local netip.Addr, address string) (net.Conn, error)
}

// Network opens the TCP connections and UDP sockets of one peer.
type Network interface {
	Dialer
	// ListenUDP binds an ephemeral port on the interface that has the address local.
	ListenUDP(local netip.Addr, receive Receiver) (Socket, error)
}

// Receiver handles one incoming datagram and owns packet afterwards. Calls for
// one socket do not overlap, never come from inside WriteTo, and must not block.
type Receiver = func(packet []byte, source netip.AddrPort)

// Socket is a bound UDP socket. Its methods are safe for concurrent use.
type Socket = interface {
	// WriteTo sends one datagram without blocking and does not retain packet.
	WriteTo(packet []byte, destination netip.AddrPort) error
	// LocalAddr returns the bound address, which a NAT may translate.
	LocalAddr() netip.AddrPort
	Close() error
}

// AgeReporter is a [Socket] whose datagrams can wait for their [Receiver].
type AgeReporter interface {
	// GetPacketAge returns the time since the arrival of the datagram that the Receiver is handling.
	GetPacketAge() time.Duration
}

// Batcher is a [Socket] that can send the datagrams between StartBatch and FinishBatch, in order, with fewer system calls.
type Batcher interface {
	StartBatch()
	// FinishBatch returns the result of the last write.
	FinishBatch() error
}
