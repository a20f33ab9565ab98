// Package recordsocket connects a DTLS library to packets that its owner receives and sends.
package recordsocket

import (
	"net"
	"time"

	"github.com/pion/transport/v5/packetio"
)

// maxInboundSize is the size of a real socket's receive buffer.
const maxInboundSize = 4 << 20

// Socket is the [net.PacketConn] below DTLS. It presents all routes as one unspecified address.
type Socket struct {
	inbound *packetio.Buffer
	write   func(packet []byte)
}

// New returns a Socket that passes each outgoing packet to write, which must not block.
func New(write func(packet []byte)) *Socket {
	s := &Socket{inbound: packetio.NewBuffer(), write: write}
	s.inbound.SetLimitSize(maxInboundSize)
	return s
}

// DeliverPacket drops packet if the buffer is full or closed.
func (s *Socket) DeliverPacket(packet []byte) { _, _ = s.inbound.Write(packet, nil) }

// ReadFrom implements [net.PacketConn].
func (s *Socket) ReadFrom(buffer []byte) (int, net.Addr, error) {
	length, _, err := s.inbound.Read(buffer, nil)
	return length, &net.UDPAddr{}, err
}

// WriteTo implements [net.PacketConn].
func (s *Socket) WriteTo(packet []byte, _ net.Addr) (int, error) {
	s.write(packet)
	return len(packet), nil
}

// Close implements [net.PacketConn].
func (s *Socket) Close() error { return s.inbound.Close() }

// LocalAddr implements [net.PacketConn].
func (*Socket) LocalAddr() net.Addr { return &net.UDPAddr{} }

// SetDeadline implements [net.PacketConn].
func (s *Socket) SetDeadline(deadline time.Time) error { return s.SetReadDeadline(deadline) }

// SetReadDeadline implements [net.PacketConn].
func (s *Socket) SetReadDeadline(deadline time.Time) error {
	return s.inbound.SetReadDeadline(deadline)
}

// SetWriteDeadline has no effect, because writes never block.
func (*Socket) SetWriteDeadline(time.Time) error { return nil }
