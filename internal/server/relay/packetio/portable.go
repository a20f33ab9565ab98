package packetio

import (
	"errors"
	"net"
	"net/netip"
	"sync"
)

// newPortable returns an engine on the standard library's sockets, with one
// goroutine per socket and one system call per packet.
func newPortable() Engine { return &portableEngine{} }

type portableEngine struct{ readers sync.WaitGroup }

func (e *portableEngine) Listen(address netip.AddrPort, handler Handler) (Socket, error) {
	socket, err := e.Bind(address, handler)
	if err != nil {
		return nil, err
	}
	// A system that refuses the size keeps its default, which only lowers capacity.
	conn := socket.(*portableSocket).conn
	_ = conn.SetReadBuffer(listenerBufferSize)
	_ = conn.SetWriteBuffer(listenerBufferSize)
	return socket, nil
}

func (e *portableEngine) Bind(address netip.AddrPort, handler Handler) (Socket, error) {
	network := "udp6"
	if address.Addr().Is4() {
		network = "udp4"
	}
	conn, err := net.ListenUDP(network, net.UDPAddrFromAddrPort(address))
	if err != nil {
		return nil, err
	}
	socket := &portableSocket{conn: conn}
	e.readers.Go(func() { socket.readPackets(handler) })
	return socket, nil
}

func (*portableEngine) NewWriter() Writer { return portableWriter{} }

func (e *portableEngine) Close() { e.readers.Wait() }

type portableSocket struct{ conn *net.UDPConn }

func (s *portableSocket) LocalAddr() netip.AddrPort {
	return s.conn.LocalAddr().(*net.UDPAddr).AddrPort()
}

func (s *portableSocket) Close() { s.conn.Close() }

func (s *portableSocket) readPackets(handler Handler) {
	buffer := make([]byte, MaxPacketSize+1) // The extra byte detects truncation.
	for {
		size, source, err := s.conn.ReadFromUDPAddrPort(buffer)
		if errors.Is(err, net.ErrClosed) {
			return
		}
		// Other errors concern one datagram, such as an ICMP error on Windows.
		if err == nil && size <= MaxPacketSize {
			handler(Packet{Data: buffer[:size], Source: source, Socket: s}, portableWriter{})
		}
	}
}

type portableWriter struct{}

func (portableWriter) Write(socket Socket, destination netip.AddrPort, data []byte) {
	// A failed send is packet loss, which the peers repair.
	_, _ = socket.(*portableSocket).conn.WriteToUDPAddrPort(data, destination)
}

func (portableWriter) Flush() {}
