package relay

import (
	"cmp"
	"iter"
	"math/rand/v2"
	"net/netip"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/galewright/galewright/internal/server/relay/packetio"
	"github.com/galewright/galewright/internal/server/relay/ratelimit"
)

// maxBindAttempts bounds the time spent on ports that other processes hold.
const maxBindAttempts = 32

// endpoint is a remote address and the means to reach it: a UDP socket or a stream.
type endpoint struct {
	address netip.AddrPort
	socket  packetio.Socket
	stream  *stream
}

// fiveTuple identifies a client. The server's side is implied, because a family
// has one UDP listener.
type fiveTuple struct {
	address netip.AddrPort
	stream  *stream
}

func (e endpoint) getFiveTuple() fiveTuple { return fiveTuple{e.address, e.stream} }

// allocation is one relayed address. expiresAt, usedAt, nonceIssuedAt and a change of client need
// Server.mutex; the other fields are immutable or synchronize themselves.
type allocation struct {
	path           *path
	client         atomic.Pointer[endpoint]
	socket         packetio.Socket
	relayedAddress netip.AddrPort
	// transactionID and nonceIssuedAt are those of the Allocate request.
	transactionID transactionID
	nonceIssuedAt time.Duration
	expiresAt     time.Duration
	// usedAt is the time of the Allocate, or of the newest sweep that found traffic.
	usedAt time.Duration

	peers                peerTable
	fromClient, toClient ratelimit.Schedule
	usage                usage
}

// allocationIndex is a concurrent map with lock-free reads.
type allocationIndex[Key comparable] struct{ entries sync.Map }

func (i *allocationIndex[Key]) get(key Key) *allocation {
	value, _ := i.entries.Load(key)
	a, _ := value.(*allocation)
	return a
}

func (i *allocationIndex[Key]) put(key Key, a *allocation) { i.entries.Store(key, a) }

func (i *allocationIndex[Key]) delete(key Key) { i.entries.Delete(key) }

// createAllocationLocked binds a relayed port for r. It returns nil if none is free.
func (s *Server) createAllocationLocked(r *request, options allocateOptions) *allocation {
	a := &allocation{
		path:          r.path,
		transactionID: r.message.TransactionID,
		nonceIssuedAt: r.nonceIssuedAt,
		expiresAt:     r.now + options.lifetime,
		usedAt:        r.now,
	}
	a.client.Store(new(r.client))
	a.socket = s.bindRelayedPort(options, func(packet packetio.Packet, writer packetio.Writer) {
		if !a.path.isCheck && !s.isLossSimulated(packet.Source) {
			s.forwardToClient(writer, s.clock.Now(), a, packet.Source, packet.Data)
		}
	})
	if a.socket == nil {
		return nil
	}
	a.relayedAddress = netip.AddrPortFrom(options.listener.advertised.Addr(), a.socket.LocalAddr().Port())
	a.path.allocations = append(a.path.allocations, a)
	s.attachClientLocked(a)
	s.byRelayedAddress.put(a.relayedAddress, a)
	s.allocationCount++
	s.stats.AllocationsCreated++
	return a
}

// deleteAllocationLocked deletes a, which must not have been deleted already.
// Deletion is always synchronous, so it can never hit a successor on the same address.
func (s *Server) deleteAllocationLocked(a *allocation) {
	a.socket.Close()
	a.path.allocations = slices.DeleteFunc(a.path.allocations, func(other *allocation) bool { return other == a })
	a.path.retireTransaction(a.transactionID)
	s.detachClientLocked(a)
	s.byRelayedAddress.delete(a.relayedAddress)
	s.allocationCount--
	s.collectUsageLocked(a)
}

// deleteDormantAllocationLocked deletes one allocation of a dormant path, such as a closed tab leaves behind.
func (s *Server) deleteDormantAllocationLocked(now time.Duration) (isDeleted bool) {
	for ; len(s.dormantPaths) > 0; s.dormantPaths = s.dormantPaths[1:] {
		if p := s.dormantPaths[0]; len(p.allocations) > 0 && p.isDormant(now) {
			s.deleteAllocationLocked(p.allocations[0])
			return true
		}
	}
	return false
}

// deleteAbandonedAllocationLocked deletes the least recently used allocation of p, if it has carried nothing
// for abandonedPathTimeout. A browser cannot delete the allocations of an address that it has lost.
func (s *Server) deleteAbandonedAllocationLocked(now time.Duration, p *path) (isDeleted bool) {
	oldest := slices.MinFunc(p.allocations, func(a, b *allocation) int { return cmp.Compare(a.usedAt, b.usedAt) })
	if now-oldest.usedAt < abandonedPathTimeout {
		return false
	}
	s.deleteAllocationLocked(oldest)
	return true
}

func (s *Server) attachClientLocked(a *allocation) {
	client := a.client.Load()
	s.byClient.put(client.getFiveTuple(), a)
	if client.stream != nil {
		client.stream.setAllocated(true)
	}
}

func (s *Server) detachClientLocked(a *allocation) {
	client := a.client.Load()
	s.byClient.delete(client.getFiveTuple())
	if client.stream != nil {
		client.stream.setAllocated(false)
	}
}

func (s *Server) bindRelayedPort(options allocateOptions, handler packetio.Handler) packetio.Socket {
	attemptCount := 0
	for port := range s.iterateCandidatePorts(options) {
		socket, err := s.engine.Bind(netip.AddrPortFrom(options.listener.bound, port), handler)
		if err == nil {
			if options.acceptsPort(socket.LocalAddr().Port()) {
				return socket
			}
			socket.Close()
		}
		if attemptCount++; attemptCount == maxBindAttempts {
			break
		}
	}
	return nil
}

// iterateCandidatePorts yields the unused ports of the range from a random start,
// or port 0 endlessly if no range is set.
func (s *Server) iterateCandidatePorts(options allocateOptions) iter.Seq[uint16] {
	return func(yield func(uint16) bool) {
		portCount := s.config.countPorts()
		start := rand.IntN(portCount)
		for offset := 0; offset < portCount || s.config.MaxPort == 0; offset++ {
			port := s.config.MinPort + uint16((start+offset)%portCount)
			isUnused := s.byRelayedAddress.get(netip.AddrPortFrom(options.listener.advertised.Addr(), port)) == nil
			if isUnused && options.acceptsPort(port) && !yield(port) {
				return
			}
		}
	}
}
