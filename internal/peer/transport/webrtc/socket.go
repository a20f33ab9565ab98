package webrtc

import (
	"net"
	"time"

	"github.com/pion/transport/v5/packetio"
)

// maxInboundSize is the size of a real socket's receive buffer.
const maxInboundSize = 4 << 20

// recordSocket is the [net.PacketConn] below DTLS. It presents all routes as one unspecified address.
type recordSocket struct {
	inbound *packetio.Buffer
	write   func(packet []byte)
}

func newRecordSocket(write func(packet []byte)) *recordSocket {
	s := &recordSocket{inbound: packetio.NewBuffer(), write: write}
	s.inbound.SetLimitSize(maxInboundSize)
	return s
}

// deliverPacket drops packet if the buffer is full or closed.
func (s *recordSocket) deliverPacket(packet []byte) { _, _ = s.inbound.Write(packet, nil) }

func (s *recordSocket) ReadFrom(buffer []byte) (int, net.Addr, error) {
	length, _, err := s.inbound.Read(buffer, nil)
	return length, &net.UDPAddr{}, err
}

func (s *recordSocket) WriteTo(packet []byte, _ net.Addr) (int, error) {
	s.write(packet)
	return len(packet), nil
}

func (s *recordSocket) Close() error      { return s.inbound.Close() }
func (*recordSocket) LocalAddr() net.Addr { return &net.UDPAddr{} }

func (s *recordSocket) SetDeadline(deadline time.Time) error { return s.SetReadDeadline(deadline) }

func (s *recordSocket) SetReadDeadline(deadline time.Time) error {
	return s.inbound.SetReadDeadline(deadline)
}

// SetWriteDeadline has no effect, because writes never block.
func (*recordSocket) SetWriteDeadline(time.Time) error { return nil }
