package webrtc

import (
	"context"
	"net"
	"time"

	piontransport "github.com/pion/transport/v5"
)

// inboundQueueLength is about 4 MiB of packets, the size of a real socket's receive buffer.
const inboundQueueLength = 4096

// The only addresses that pion sees. They are documentation addresses (RFC 5737)
// and never appear in a description or as the destination of a real packet.
var (
	localAlias  = &net.UDPAddr{IP: net.IPv4(192, 0, 2, 1), Port: 9}
	remoteAlias = &net.UDPAddr{IP: net.IPv4(192, 0, 2, 2), Port: 9}
)

// aliasNet is a pion network with one interface and one socket. Without mDNS,
// TCP candidates and ICE servers, pion calls no other method of the nil Net.
type aliasNet struct {
	piontransport.Net
	socket *aliasSocket
}

func (aliasNet) Interfaces() ([]*piontransport.Interface, error) {
	device := piontransport.NewInterface(net.Interface{Index: 1, Name: "path", Flags: net.FlagUp})
	device.AddAddress(&net.IPNet{IP: localAlias.IP, Mask: localAlias.IP.DefaultMask()})
	return []*piontransport.Interface{device}, nil
}

func (n aliasNet) ListenUDP(string, *net.UDPAddr) (piontransport.UDPConn, error) {
	return n.socket, nil
}

// aliasSocket presents every authenticated address of the other peer as
// remoteAlias. pion uses only the methods of [net.PacketConn].
type aliasSocket struct {
	piontransport.UDPConn
	inbound *queue[[]byte]
	write   func(packet []byte)
	closed  <-chan struct{}
	cancel  context.CancelFunc
}

func newAliasSocket(ctx context.Context, write func(packet []byte)) *aliasSocket {
	ctx, cancel := context.WithCancel(ctx)
	return &aliasSocket{inbound: newQueue[[]byte](inboundQueueLength), write: write, closed: ctx.Done(), cancel: cancel}
}

func (s *aliasSocket) ReadFrom(buffer []byte) (int, net.Addr, error) {
	packet, open := s.inbound.pop(s.closed)
	if !open {
		return 0, nil, net.ErrClosed
	}
	return copy(buffer, packet), remoteAlias, nil
}

func (s *aliasSocket) WriteTo(packet []byte, _ net.Addr) (int, error) {
	s.write(packet)
	return len(packet), nil
}

func (s *aliasSocket) Close() error {
	s.cancel()
	return nil
}

func (*aliasSocket) LocalAddr() net.Addr { return localAlias }

// SetDeadline has no effect: pion sets a deadline only to interrupt a read just before Close.
func (*aliasSocket) SetDeadline(time.Time) error     { return nil }
func (*aliasSocket) SetReadDeadline(time.Time) error { return nil }

// SetWriteDeadline has no effect, because writes never block.
func (*aliasSocket) SetWriteDeadline(time.Time) error { return nil }
