package main

import (
	"errors"
	"net"
	"net/netip"
	"time"

	"github.com/galewright/galewright/internal/platform/network"
)

const (
	// socketBufferSize equals that of the client's sockets.
	socketBufferSize = 4 << 20
	// discoveryPacketCount packets reveal a socket's public address on any link of the benchmark.
	discoveryPacketCount = 10
)

func listenOnLoopback() (*net.UDPConn, error) {
	conn, err := net.ListenUDP("udp", net.UDPAddrFromAddrPort(netip.AddrPortFrom(loopback, 0)))
	if err != nil {
		return nil, err
	}
	return conn, conn.SetReadBuffer(socketBufferSize)
}

type datagram struct {
	payload []byte
	source  netip.AddrPort
}

// shapedConn presents a socket behind the shaper as a [net.PacketConn] with its public address.
type shapedConn struct {
	socket  network.Socket
	address net.Addr
	inbound chan datagram
	closed  chan struct{}
}

func listenBehindShaper(sockets network.Network) (*shapedConn, error) {
	interfaces, err := sockets.ListInterfaces()
	if err != nil {
		return nil, err
	}
	c := &shapedConn{inbound: make(chan datagram, socketBufferSize>>10), closed: make(chan struct{})}
	c.socket, err = sockets.ListenUDP(interfaces[0], func(packet []byte, source netip.AddrPort) {
		select {
		case c.inbound <- datagram{packet, source}:
		default:
		}
	})
	if err != nil {
		return nil, err
	}
	return c, c.discoverAddress()
}

func (c *shapedConn) discoverAddress() error {
	observer, err := listenOnLoopback()
	if err != nil {
		return err
	}
	defer observer.Close()
	err = observer.SetReadDeadline(time.Now().Add(caseTimeout))
	for range discoveryPacketCount {
		_, writeErr := c.WriteTo([]byte{0}, observer.LocalAddr())
		err = errors.Join(err, writeErr)
	}
	if err == nil {
		_, c.address, err = observer.ReadFrom(make([]byte, 1))
	}
	return err
}

func (c *shapedConn) ReadFrom(buffer []byte) (int, net.Addr, error) {
	select {
	case received := <-c.inbound:
		return copy(buffer, received.payload), net.UDPAddrFromAddrPort(received.source), nil
	case <-c.closed:
		return 0, nil, net.ErrClosed
	}
}

func (c *shapedConn) WriteTo(packet []byte, destination net.Addr) (int, error) {
	address := destination.(*net.UDPAddr).AddrPort()
	return len(packet), c.socket.WriteTo(packet, netip.AddrPortFrom(address.Addr().Unmap(), address.Port()))
}

func (c *shapedConn) Close() error {
	close(c.closed)
	return c.socket.Close()
}

func (c *shapedConn) LocalAddr() net.Addr { return c.address }

// The deadlines have no effect: writes never block, and Close ends a read.
func (*shapedConn) SetDeadline(time.Time) error      { return nil }
func (*shapedConn) SetReadDeadline(time.Time) error  { return nil }
func (*shapedConn) SetWriteDeadline(time.Time) error { return nil }
