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

// serverDatagramSize exceeds the MTU of the Internet.
const serverDatagramSize = 2048

// Host is the [Network] of the operating system. The zero value uses every interface.
type Host struct {
	// Interfaces, if not empty, replaces interface discovery with one uplink for each address.
	Interfaces []netip.Addr
	// GetUplinks, if not nil, replaces interface discovery. See [UplinkLister].
	GetUplinks func() ([]Uplink, error)
	// BindSocket, if not nil, replaces the call that ties a new socket to the interface with the address local.
	BindSocket func(descriptor uintptr, local netip.Addr) error
	// Poller, if not nil, reads the UDP sockets, which then truncate what exceeds serverDatagramSize. Such a host serves
	// an event loop, so it waits only for the first reading of the system's tables.
	Poller *Poller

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
	case h.Poller != nil:
		return h.getCache().getLatestState().uplinks, nil
	default:
		return h.getCache().listUplinks(), nil
	}
}

func (h Host) usesDiscovery() bool { return h.GetUplinks == nil && len(h.Interfaces) == 0 }

// waitForDiscovery returns once ListUplinks has a current result, however long the system's reading takes.
func (h Host) waitForDiscovery() {
	if h.usesDiscovery() && h.Poller == nil {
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

// selectDialBinding leaves the source to the system if the uplink of local must not send to remote, which may be unknown.
func (h Host) selectDialBinding(ctx context.Context, local, remote netip.Addr) socketBinding {
	if remote.IsValid() {
		local = h.selectSource(local, remote)
	}
	if binding := h.selectBinding(local, getUplinkName(ctx)); !binding.isDiverted(remote) {
		return binding
	}
	return socketBinding{}
}

// DialTCP implements [Dialer]. A connection to a destination in a tunnel uses that tunnel, whatever local is.
func (h Host) DialTCP(ctx context.Context, local netip.Addr, address string) (net.Conn, error) {
	remote, _ := netip.ParseAddrPort(address)
	binding := h.selectDialBinding(ctx, local, remote.Addr())
	dialer := net.Dialer{Control: func(_, _ string, socket syscall.RawConn) error {
		return errors.Join(limitPacketSize(socket, GetTCPPacketSize(ctx)), binding.applyToSocket(socket))
	}}
	if binding.local.IsValid() {
		dialer.LocalAddr = net.TCPAddrFromAddrPort(netip.AddrPortFrom(binding.local, 0))
	}
	if binding.guard == nil {
		return dialer.DialContext(ctx, "tcp", address)
	}
	isDiverted := func() bool { return binding.isDiverted(remote.Addr()) }
	dialContext, cancel := context.WithCancel(ctx)
	defer cancel()
	go watchDiversion(dialContext, isDiverted, cancel)
	conn, err := dialer.DialContext(dialContext, "tcp", address)
	if err != nil {
		return nil, err
	}
	return newGuardedConn(conn, isDiverted), nil
}

func (h Host) dialResolver(
	ctx context.Context, protocol string, local netip.Addr, server netip.AddrPort,
) (net.Conn, error) {
	if protocol == "tcp" {
		return h.DialTCP(ctx, local, server.String())
	}
	// The resolver sends one query on each UDP socket, at once.
	binding := h.selectDialBinding(ctx, local, server.Addr())
	dialer := net.Dialer{
		LocalAddr: net.UDPAddrFromAddrPort(netip.AddrPortFrom(binding.local, 0)),
		Control:   func(_, _ string, socket syscall.RawConn) error { return binding.applyToSocket(socket) },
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

// ListenUDP implements [Network]. Without a Poller, each socket has one reading goroutine.
func (h Host) ListenUDP(local netip.Addr, receive Receiver) (Socket, error) {
	return h.listenOnUplink("", local, receive)
}

func (h Host) listenOnUplink(uplinkName string, local netip.Addr, receive Receiver) (Socket, error) {
	binding := h.selectBinding(local, uplinkName)
	config := net.ListenConfig{
		Control: func(_, _ string, socket syscall.RawConn) error { return binding.applyToSocket(socket) },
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
	socket := &hostSocket{conn: conn, binding: binding}
	if h.Poller != nil {
		return h.Poller.adoptSocket(socket, receive)
	}
	go socket.readPackets(make([]byte, math.MaxUint16), receive)
	return socket, nil
}

type hostSocket struct {
	conn    *net.UDPConn
	binding socketBinding
}

func (s *hostSocket) readPackets(buffer []byte, receive Receiver) {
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

func (s *hostSocket) WriteTo(packet []byte, destination netip.AddrPort) error {
	if err := s.binding.checkDestination(destination.Addr()); err != nil {
		return err
	}
	_, err := s.conn.WriteToUDPAddrPort(packet, destination)
	return err
}

func (s *hostSocket) LocalAddr() netip.AddrPort {
	return unmapAddress(s.conn.LocalAddr().(*net.UDPAddr).AddrPort())
}

func (s *hostSocket) Close() error { return s.conn.Close() }

func unmapAddress(address netip.AddrPort) netip.AddrPort {
	return netip.AddrPortFrom(address.Addr().Unmap(), address.Port())
}
