package netem

import (
	"errors"
	"fmt"
	"net/netip"
	"slices"
	"time"

	"github.com/galewright/galewright/internal/harness/loadtest/scenario"
	"github.com/galewright/galewright/internal/platform/network"
	"github.com/galewright/galewright/internal/platform/timerqueue"
)

// ErrCrashed is returned by the sockets and connections of a crashed host.
var ErrCrashed = errors.New("netem: host has crashed")

// A host's virtual ports cycle through the IANA ephemeral range.
const (
	firstVirtualPort = 49152
	virtualPortCount = 16384
)

// Counters holds nominal byte counts of a host, including IP headers.
type Counters struct {
	// SentBytes counts all packets, also retransmitted and dropped ones.
	SentBytes           int64
	ReceivedDirectBytes int64
	ReceivedRelayBytes  int64
	// LinkBytes has, for each link of the host, all bytes sent and received.
	LinkBytes []int64
}

// Host is the network of one running instance of a peer. Its local addresses are
// unreachable private ones; others see the public address of the link.
type Host struct {
	shaper *Shaper
	// localAddresses[i] and uplinks[i] describe the interface on links[i]. All three are constant.
	localAddresses []netip.Addr
	links          []*link
	uplinks        []network.Uplink

	sockets                     map[*udpSocket]struct{}
	connections                 map[*tcpConn]struct{}
	allocatedPortCount          int
	counters                    Counters
	crashed, paused, udpBlocked bool
}

var _ network.Network = (*Host)(nil)

// NewHost returns a network for a new instance of a session's peer.
func (s *Shaper) NewHost(session int, side scenario.Side) *Host {
	now := s.lock()
	defer s.mutex.Unlock()
	h := &Host{
		shaper:      s,
		sockets:     map[*udpSocket]struct{}{},
		connections: map[*tcpConn]struct{}{},
		crashed:     s.ctx.Err() != nil,
	}
	for _, index := range s.config.Plan.ListLinks(session, side) {
		link := s.getLink(now, index)
		link.hosts[h] = struct{}{}
		h.links = append(h.links, link)
		address := s.allocateVirtualAddress()
		h.localAddresses = append(h.localAddresses, address)
		h.uplinks = append(h.uplinks, network.Uplink{
			Name: s.config.Plan.FormatUplinkName(index), Addresses: []netip.Addr{address}, Cost: link.state.Cost,
		})
		h.counters.LinkBytes = append(h.counters.LinkBytes, 0)
	}
	return h
}

// ListInterfaces implements [network.Dialer]. Faults do not change its result.
func (h *Host) ListInterfaces() ([]netip.Addr, error) { return slices.Clone(h.localAddresses), nil }

// ListUplinks returns the links with their names and costs, which the caller must not modify.
// Faults do not change its result.
func (h *Host) ListUplinks() ([]network.Uplink, error) { return h.uplinks, nil }

// Crash stops the host for good. It sends nothing more, not even a FIN or a reset,
// and its sockets and connections fail with [ErrCrashed]. Packets that it has
// already sent still arrive.
func (h *Host) Crash() {
	now := h.shaper.lock()
	defer h.shaper.mutex.Unlock()
	h.crashLocked(now)
}

func (h *Host) crashLocked(now time.Duration) {
	h.crashed = true
	for socket := range h.sockets {
		socket.closeLocked(now, ErrCrashed)
	}
	for conn := range h.connections {
		conn.abort(ErrCrashed)
	}
	for _, link := range h.links {
		delete(link.hosts, h)
	}
}

// SetPaused stops or resumes the host's process, but not its kernel. While it is
// paused, incoming datagrams wait in a socket buffer, outgoing ones are discarded,
// and TCP still acknowledges but dials, reads and writes block.
func (h *Host) SetPaused(paused bool) {
	now := h.shaper.lock()
	defer h.shaper.mutex.Unlock()
	h.paused = paused
	for conn := range h.connections {
		conn.changed.Broadcast()
	}
	for socket := range h.sockets {
		h.shaper.scheduler.SetTimer(&timerqueue.Timer{Fire: func(time.Duration) { socket.drainBuffer() }}, now)
	}
}

// SetUDPBlocked makes a firewall drop all UDP packets to and from the host, or stops it.
func (h *Host) SetUDPBlocked(blocked bool) {
	h.shaper.mutex.Lock()
	defer h.shaper.mutex.Unlock()
	h.udpBlocked = blocked
}

// ChangeLinks overrides the plan for the host's links from now on, for a fault
// whose time is not known in advance. change is called again for each new state.
func (h *Host) ChangeLinks(change func(*scenario.LinkState)) {
	now := h.shaper.lock()
	defer h.shaper.mutex.Unlock()
	for _, link := range h.links {
		link.changes = append(link.changes, change)
		link.applyPlan(now)
	}
}

// GetCounters returns the totals since the host was created.
func (h *Host) GetCounters() Counters {
	h.shaper.mutex.Lock()
	defer h.shaper.mutex.Unlock()
	counters := h.counters
	counters.LinkBytes = slices.Clone(counters.LinkBytes)
	return counters
}

func (h *Host) countSent(through *link, size int) {
	h.counters.SentBytes += int64(size)
	h.counters.LinkBytes[slices.Index(h.links, through)] += int64(size)
}

func (h *Host) countReceived(through *link, arrived *packet) {
	h.counters.LinkBytes[slices.Index(h.links, through)] += int64(arrived.size)
	switch arrived.path {
	case scenario.PathDirect:
		h.counters.ReceivedDirectBytes += int64(arrived.size)
	case scenario.PathRelay:
		h.counters.ReceivedRelayBytes += int64(arrived.size)
	}
}

// allocatePort returns a virtual address on the interface local, or on the first
// one if local is the zero or the unspecified address, and that interface's link.
func (h *Host) allocatePort(local netip.Addr) (netip.AddrPort, *link, error) {
	if h.crashed {
		return netip.AddrPort{}, nil, ErrCrashed
	}
	index := 0
	if local.IsValid() && !local.IsUnspecified() {
		index = slices.Index(h.localAddresses, local.Unmap())
	}
	if index < 0 {
		return netip.AddrPort{}, nil, fmt.Errorf("netem: no interface has the address %s", local)
	}
	port := uint16(firstVirtualPort + h.allocatedPortCount%virtualPortCount)
	h.allocatedPortCount++
	return netip.AddrPortFrom(h.localAddresses[index], port), h.links[index], nil
}
