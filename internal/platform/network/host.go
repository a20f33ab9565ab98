package network

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math"
	"net"
	"net/netip"
)

// socketBufferSize is the requested kernel buffer size per direction. It holds
// about 300 ms of a 100 Mbit/s transfer; the kernel may grant less.
const socketBufferSize = 4 << 20

// Host is the [Network] of the operating system. The zero value uses every interface.
type Host struct {
	// Interfaces, if not empty, replaces the result of interface discovery.
	Interfaces []netip.Addr
}

// ListInterfaces returns the first IPv4 and the first global IPv6 address of each
// running interface, in the system's order. IPv4 loopback comes last: only it
// reaches a cluster that listens on the same machine's loopback.
func (h Host) ListInterfaces() ([]netip.Addr, error) {
	if len(h.Interfaces) > 0 {
		return h.Interfaces, nil
	}
	devices, err := net.Interfaces()
	if err != nil {
		return nil, fmt.Errorf("network: list interfaces: %w", err)
	}
	var locals []netip.Addr
	for _, device := range devices {
		if device.Flags&net.FlagRunning == 0 {
			continue
		}
		// Addrs fails if the device was removed after it was listed.
		if addresses, err := device.Addrs(); err == nil {
			locals = append(locals, selectAddresses(addresses)...)
		}
	}
	return append(locals, netip.AddrFrom4([4]byte{127, 0, 0, 1})), nil
}

// selectAddresses returns the first global unicast address of each family.
func selectAddresses(addresses []net.Addr) []netip.Addr {
	var selected []netip.Addr
	seenBitLengths := map[int]bool{}
	for _, address := range addresses {
		prefix, err := netip.ParsePrefix(address.String())
		if ip := prefix.Addr(); err == nil && ip.IsGlobalUnicast() && !seenBitLengths[ip.BitLen()] {
			seenBitLengths[ip.BitLen()] = true
			selected = append(selected, ip)
		}
	}
	return selected
}

// DialTCP implements [Dialer].
func (Host) DialTCP(ctx context.Context, local netip.Addr, address string) (net.Conn, error) {
	dialer := net.Dialer{Control: limitSegmentSize}
	if local.IsValid() {
		dialer.LocalAddr = net.TCPAddrFromAddrPort(netip.AddrPortFrom(local, 0))
	}
	return dialer.DialContext(ctx, "tcp", address)
}

// ListenForPeers opens a TCP listener whose connections keep to [MaxTCPPacketSize].
func ListenForPeers(networkName, address string) (net.Listener, error) {
	config := net.ListenConfig{Control: limitSegmentSize}
	// Multipath sockets, the default for listeners, reject the option on older kernels.
	config.SetMultipathTCP(false)
	return config.Listen(context.Background(), networkName, address)
}

// ListenUDP implements [Network]. Each socket has one reading goroutine.
func (Host) ListenUDP(local netip.Addr, receive Receiver) (Socket, error) {
	conn, err := net.ListenUDP("udp", net.UDPAddrFromAddrPort(netip.AddrPortFrom(local, 0)))
	if err != nil {
		return nil, fmt.Errorf("network: %w", err)
	}
	// The default buffers still work, with more loss in bursts.
	_ = conn.SetReadBuffer(socketBufferSize)
	_ = conn.SetWriteBuffer(socketBufferSize)
	socket := hostSocket{conn}
	go socket.readPackets(receive)
	return socket, nil
}

type hostSocket struct{ conn *net.UDPConn }

func (s hostSocket) readPackets(receive Receiver) {
	buffer := make([]byte, math.MaxUint16)
	for {
		length, source, err := s.conn.ReadFromUDPAddrPort(buffer)
		if errors.Is(err, net.ErrClosed) {
			return
		}
		// Other errors report an ICMP message for an earlier datagram.
		if err == nil {
			receive(bytes.Clone(buffer[:length]), unmapAddress(source))
		}
	}
}

func (s hostSocket) WriteTo(packet []byte, destination netip.AddrPort) error {
	_, err := s.conn.WriteToUDPAddrPort(packet, destination)
	return err
}

func (s hostSocket) LocalAddr() netip.AddrPort {
	return unmapAddress(s.conn.LocalAddr().(*net.UDPAddr).AddrPort())
}

func (s hostSocket) Close() error { return s.conn.Close() }

func unmapAddress(address netip.AddrPort) netip.AddrPort {
	return netip.AddrPortFrom(address.Addr().Unmap(), address.Port())
}
