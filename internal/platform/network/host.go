package network

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"net"
	"net/netip"
	"syscall"
)

// socketBufferSize is the requested kernel buffer size per direction. It holds
// about 300 ms of a 100 Mbit/s transfer; the kernel may grant less.
const socketBufferSize = 4 << 20

// Host is the [Network] of the operating system. The zero value uses every interface.
type Host struct {
	// Interfaces, if not empty, replaces interface discovery with one uplink for each address.
	Interfaces []netip.Addr
	// GetUplinks, if not nil, replaces interface discovery. See [UplinkLister].
	GetUplinks func() ([]Uplink, error)
	// BindSocket, if not nil, replaces the call that ties a new socket to the interface with the address local.
	BindSocket func(descriptor uintptr, local netip.Addr) error

	// cache, if not nil, replaces systemCache.
	cache *stateCache
}

func (h Host) getCache() *stateCache { return cmp.Or(h.cache, systemCache) }

// ListUplinks implements [UplinkLister]. The system's routes decide the order and the costs.
func (h Host) ListUplinks() ([]Uplink, error) {
	switch {
	case h.GetUplinks != nil:
		return h.GetUplinks()
	case len(h.Interfaces) > 0:
		return convertToUplinks(h.Interfaces), nil
	default:
		return h.getCache().listUplinks(), nil
	}
}

// waitForDiscovery returns once ListUplinks has a current result, however long the system's reading takes.
func (h Host) waitForDiscovery() {
	if h.GetUplinks == nil && len(h.Interfaces) == 0 {
		h.getCache().getState()
	}
}

// ListInterfaces implements [Dialer].
func (h Host) ListInterfaces() ([]netip.Addr, error) {
	uplinks, err := h.ListUplinks()
	var addresses []netip.Addr
	for _, uplink := range uplinks {
		addresses = append(addresses, uplink.Addresses...)
	}
	return addresses, err
}

// bindToUplink makes the packets of socket leave by the interface that has the address local.
// A bound address alone does not: with two default routes, Linux and macOS still take the first.
func (h Host) bindToUplink(socket syscall.RawConn, local netip.Addr, uplinkName string) (err error) {
	if !local.IsGlobalUnicast() {
		return nil
	}
	controlErr := socket.Control(func(descriptor uintptr) {
		if h.BindSocket != nil {
			err = h.BindSocket(descriptor, local)
		} else if device, found := h.findBoundDevice(local, uplinkName); found {
			// If the system refuses, the socket still works on the first uplink and under source routing.
			_ = bindToDevice(descriptor, device, local)
		}
	})
	return errors.Join(controlErr, err)
}

// findBoundDevice skips devices without a default route, which the routing table selects by itself.
// Among several devices with the address local, it prefers the one called name.
func (h Host) findBoundDevice(local netip.Addr, name string) (selected net.Interface, found bool) {
	if local.IsGlobalUnicast() {
		for _, device := range h.getCache().getStatePromptly().devices {
			if device.hasAddress(local) && device.hasDefaultRoute() && (!found || device.Name == name) {
				selected, found = device.Interface, true
			}
		}
	}
	return selected, found
}

// DialTCP implements [Dialer].
func (h Host) DialTCP(ctx context.Context, local netip.Addr, address string) (net.Conn, error) {
	if remote, err := netip.ParseAddrPort(address); err == nil {
		local = h.selectSource(local, remote.Addr())
	}
	dialer := net.Dialer{Control: func(_, _ string, socket syscall.RawConn) error {
		return errors.Join(limitPacketSize(socket, GetTCPPacketSize(ctx)),
			h.bindToUplink(socket, local, getUplinkName(ctx)))
	}}
	if local.IsValid() {
		dialer.LocalAddr = net.TCPAddrFromAddrPort(netip.AddrPortFrom(local, 0))
	}
	return dialer.DialContext(ctx, "tcp", address)
}

func (h Host) dialResolver(
	ctx context.Context, protocol string, local netip.Addr, server netip.AddrPort,
) (net.Conn, error) {
	if protocol == "tcp" {
		return h.DialTCP(ctx, local, server.String())
	}
	local = h.selectSource(local, server.Addr())
	dialer := net.Dialer{
		LocalAddr: net.UDPAddrFromAddrPort(netip.AddrPortFrom(local, 0)),
		Control: func(_, _ string, socket syscall.RawConn) error {
			return h.bindToUplink(socket, local, getUplinkName(ctx))
		},
	}
	return dialer.DialContext(ctx, protocol, server.String())
}

// selectSource drops local for a proxy or resolver on this machine, which no uplink leads to.
// The application's uplinks replace the system's choice, which may be an interface that it has left out.
func (h Host) selectSource(local, remote netip.Addr) netip.Addr {
	if remote.IsLoopback() && !local.IsLoopback() {
		return netip.Addr{}
	}
	if h.GetUplinks != nil && !local.IsValid() {
		uplinks, _ := h.GetUplinks()
		for _, uplink := range uplinks {
			if source, isReachable := uplink.SelectAddress(remote); isReachable {
				return source
			}
		}
	}
	return local
}

// ListenForPeers opens a TCP listener whose connections keep to [MaxTCPPacketSize].
func ListenForPeers(networkName, address string) (net.Listener, error) {
	return listenWithPacketSize(networkName, address, MaxTCPPacketSize)
}

// ListenForSignaling opens a TCP listener whose connections keep to [SignalingPacketSize], a browser's too.
func ListenForSignaling(networkName, address string) (net.Listener, error) {
	return listenWithPacketSize(networkName, address, SignalingPacketSize)
}

func listenWithPacketSize(networkName, address string, size int) (net.Listener, error) {
	config := net.ListenConfig{
		Control: func(_, _ string, socket syscall.RawConn) error { return limitPacketSize(socket, size) },
	}
	// Multipath sockets, the default for listeners, reject the option on older kernels.
	config.SetMultipathTCP(false)
	return config.Listen(context.Background(), networkName, address)
}

// ListenUDP implements [Network]. Each socket has one reading goroutine.
func (h Host) ListenUDP(local netip.Addr, receive Receiver) (Socket, error) {
	return h.listenOnUplink("", local, receive)
}

func (h Host) listenOnUplink(uplinkName string, local netip.Addr, receive Receiver) (Socket, error) {
	config := net.ListenConfig{
		Control: func(_, _ string, socket syscall.RawConn) error { return h.bindToUplink(socket, local, uplinkName) },
	}
	address := net.UDPAddrFromAddrPort(netip.AddrPortFrom(local, 0))
	packetConn, err := config.ListenPacket(context.Background(), "udp", address.String())
	if err != nil {
		return nil, fmt.Errorf("network: %w", err)
	}
	conn := packetConn.(*net.UDPConn)
	// The default buffers still work, with more loss in bursts.
	_ = conn.SetReadBuffer(socketBufferSize)
	_ = conn.SetWriteBuffer(socketBufferSize)
	_, isBound := h.findBoundDevice(local, uplinkName)
	socket := hostSocket{conn: conn, isBound: isBound}
	go socket.readPackets(receive)
	return socket, nil
}

type hostSocket struct {
	conn *net.UDPConn
	// isBound is true if every packet leaves by one device, even one for a loopback address.
	isBound bool
}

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
	if s.isBound && destination.Addr().IsLoopback() {
		return syscall.ENETUNREACH
	}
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
