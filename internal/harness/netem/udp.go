package netem

import (
	"bytes"
	"net"
	"net/netip"
	"time"

	"github.com/galewright/galewright/internal/harness/loadtest/scenario"
	"github.com/galewright/galewright/internal/platform/network"
)

// socketBufferSize limits the nominal bytes that wait for a paused host. It is the
// default receive buffer of Linux.
const socketBufferSize = 212_992

// udpSocket is a virtual socket and its NAT mapping, which is a real socket.
type udpSocket struct {
	host    *Host
	link    *link
	local   netip.AddrPort
	receive network.Receiver
	// The method values are kept because evaluating one allocates.
	deliverToCore, deliverToRemote, deliverToLink, deliverToHost func(time.Duration, packet)

	// public is nil after release.
	public network.Socket
	// lastSentAt is the NAT's filter table.
	lastSentAt map[netip.AddrPort]time.Duration
	// buffered is empty unless the host is paused.
	buffered      []output
	bufferedBytes int
	// err is set once the socket is closed.
	err error
}

// ListenUDP implements [network.Network].
func (h *Host) ListenUDP(local netip.Addr, receive network.Receiver) (network.Socket, error) {
	h.shaper.mutex.Lock()
	defer h.shaper.mutex.Unlock()
	address, link, err := h.allocatePort(local)
	if err != nil {
		return nil, err
	}
	s := &udpSocket{host: h, link: link, local: address, receive: receive}
	s.deliverToCore, s.deliverToHost = s.handleArrivalAtCore, s.handleArrivalAtHost
	s.deliverToRemote, s.deliverToLink = s.handleArrivalAtRemote, s.handleArrivalAtLink
	if err := s.bindPublicAddress(); err != nil {
		return nil, err
	}
	h.sockets[s], link.sockets[s] = struct{}{}, struct{}{}
	return s, nil
}

// bindPublicAddress replaces the NAT mapping with one on the link's current address.
// The old socket is closed last so that the kernel cannot pick its port again.
func (s *udpSocket) bindPublicAddress() error {
	shaper := s.host.shaper
	public, err := shaper.factory.ListenUDP(s.link.publicAddress, s.receiveFromCore)
	if err != nil {
		shaper.recordFailure(err)
	}
	if s.public != nil {
		_ = s.public.Close()
	}
	s.public, s.lastSentAt = public, map[netip.AddrPort]time.Duration{}
	return err
}

func (s *udpSocket) LocalAddr() netip.AddrPort { return s.local }

func (s *udpSocket) WriteTo(data []byte, destination netip.AddrPort) error {
	shaper := s.host.shaper
	destination = netip.AddrPortFrom(destination.Addr().Unmap(), destination.Port())
	sent := packet{
		data: bytes.Clone(data), remote: destination, path: shaper.config.Classify(destination), deliver: s.deliverToCore,
	}
	sent.sender = s
	now := shaper.lock()
	defer shaper.mutex.Unlock()
	if s.err == nil && !s.host.paused && !s.host.udpBlocked {
		s.host.countSent(s.link, s.link.pipes[scenario.Up].sendDatagram(now, sent))
	}
	return s.err
}

func (s *udpSocket) handleArrivalAtCore(now time.Duration, arrived packet) {
	if s.public != nil && s.host.shaper.isRoutable(arrived.remote.Addr()) {
		s.lastSentAt[arrived.remote] = now
		if !s.link.crossCore(now, arrived, s.deliverToRemote) {
			s.handleArrivalAtRemote(now, arrived)
		}
	}
}

func (s *udpSocket) handleArrivalAtRemote(_ time.Duration, arrived packet) {
	if shaper := s.host.shaper; s.public != nil {
		shaper.outputs = append(shaper.outputs, output{socket: s.public, data: arrived.data, remote: arrived.remote})
	}
}

// receiveFromCore is the receiver of the real socket. It acquires the mutex itself.
func (s *udpSocket) receiveFromCore(data []byte, source netip.AddrPort) {
	shaper := s.host.shaper
	sent := packet{data: data, remote: source, path: shaper.config.Classify(source), deliver: s.deliverToHost}
	now := shaper.lock()
	defer shaper.mutex.Unlock()
	if !s.link.crossCore(now, sent, s.deliverToLink) {
		s.handleArrivalAtLink(now, sent)
	}
}

func (s *udpSocket) handleArrivalAtLink(now time.Duration, sent packet) {
	lastSentAt, found := s.lastSentAt[sent.remote]
	if !found {
		lastSentAt = neverSent
	}
	if s.link.passesNAT(now, lastSentAt) && !s.host.udpBlocked {
		s.link.pipes[scenario.Down].sendDatagram(now, sent)
	}
}

func (s *udpSocket) handleArrivalAtHost(_ time.Duration, arrived packet) {
	if s.err == nil && s.bufferedBytes < socketBufferSize {
		s.host.countReceived(s.link, &arrived)
		s.buffered = append(s.buffered, output{receive: s.receive, data: arrived.data, remote: arrived.remote})
		s.bufferedBytes += arrived.size
		s.drainBuffer()
	}
}

// drainBuffer must be called from a timer, like everything that adds outputs.
func (s *udpSocket) drainBuffer() {
	if shaper := s.host.shaper; !s.host.paused {
		shaper.outputs = append(shaper.outputs, s.buffered...)
		clear(s.buffered)
		s.buffered, s.bufferedBytes = s.buffered[:0], 0
	}
}

func (s *udpSocket) Close() error {
	now := s.host.shaper.lock()
	defer s.host.shaper.mutex.Unlock()
	s.closeLocked(now, net.ErrClosed)
	return nil
}

// closeLocked keeps the mapping until the packets already sent have left through it.
func (s *udpSocket) closeLocked(now time.Duration, cause error) {
	if s.err != nil {
		return
	}
	s.err, s.buffered = cause, nil
	delete(s.host.sockets, s)
	// Any extra delay moves the release behind the batch that writes the last packet.
	s.link.pipes[scenario.Up].enqueue(now, packet{deliver: func(time.Duration, packet) { s.release() }}, time.Nanosecond)
}

func (s *udpSocket) release() {
	delete(s.link.sockets, s)
	if s.public != nil {
		_ = s.public.Close()
		s.public = nil
	}
}
