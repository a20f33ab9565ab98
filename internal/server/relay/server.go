// Package relay is a TURN server (RFC 8656) that honours only the credentials for
// which a shard leader has pushed a reservation. Package pool is the other side of
// its control connections.
//
// Requests and reservations are serialized by Server.mutex. Forwarding takes only
// the mutex of one allocation, which is acquired after Server.mutex if both are held.
package relay

import (
	"context"
	"fmt"
	"math/rand/v2"
	"net"
	"net/netip"
	"sync"
	"sync/atomic"
	"time"

	"github.com/galewright/galewright/internal/platform/clock"
	"github.com/galewright/galewright/internal/server/relay/bridge"
	"github.com/galewright/galewright/internal/server/relay/control"
	"github.com/galewright/galewright/internal/server/relay/packetio"
	"github.com/galewright/galewright/internal/server/relay/ratelimit"
	"github.com/galewright/galewright/internal/server/relay/reservation"
	"github.com/galewright/galewright/internal/server/tcp"
	"github.com/galewright/galewright/internal/wire/turnwire"
)

// drainPollInterval is the longest that a drained relay delays its exit.
const drainPollInterval = 100 * time.Millisecond

// Server is one running relay.
type Server struct {
	config      Config
	clock       clock.Clock
	incarnation uint64
	startedAt   time.Time
	engine      packetio.Engine
	listeners   []udpListener
	nonces      *nonceIssuer
	replyLimit  *ratelimit.SourceLimiter
	promptLimit *ratelimit.SourceLimiter
	egress      *egress
	bridge      *bridge.Server
	counters    counters
	cancel      context.CancelFunc
	goroutines  sync.WaitGroup
	closeOnce   sync.Once

	// Both indexes hold all allocations. They change only while mutex is held, and
	// forwarding reads them without it.
	byClient         allocationIndex[fiveTuple]
	byRelayedAddress allocationIndex[netip.AddrPort]

	// mutex protects the fields below, and those of every path.
	mutex           sync.Mutex
	reservations    *reservation.Table
	paths           map[string]*path // by username
	checkPaths      checkPathTable
	tickets         *ticketService
	allocationCount int
	deferred        map[fiveTuple]deferredRequest
	links           map[*controlLink]struct{}
	dialers         map[string]context.CancelFunc // by signaling address; nil once closed
	load            *control.Load                 // replaced, never modified
	measuredAt      time.Duration
	draining        bool
	latestDrain     drainRequest
	// isStopping is true once Drain has been called.
	isStopping bool
	// dormantPaths had allocations at the last sweep.
	dormantPaths []*path
	// stats holds the counters that change only while mutex is held.
	stats Stats
}

// udpListener serves one address family.
type udpListener struct {
	socket     packetio.Socket
	bound      netip.Addr
	advertised netip.AddrPort
}

// Start binds the relay's sockets and starts to connect to the signaling nodes.
// If it succeeds, the caller must call [Server.Close].
func Start(config Config) (*Server, error) {
	config.applyDefaults()
	if err := config.validate(); err != nil {
		return nil, err
	}
	engine, err := packetio.New(config.Forwarding)
	if err != nil {
		return nil, fmt.Errorf("relay: start forwarding: %w", err)
	}
	ctx, cancel := context.WithCancel(context.Background())
	s := &Server{
		config:      config,
		clock:       config.Simulation.Clock,
		incarnation: rand.Uint64(),
		startedAt:   time.Now(),
		engine:      engine,
		nonces:      newNonceIssuer(),
		replyLimit:  ratelimit.NewSourceLimiter(config.UnauthenticatedRate),
		promptLimit: ratelimit.NewSourceLimiter(config.UnauthenticatedRate),
		cancel:      cancel,
		paths:       map[string]*path{},
		checkPaths:  checkPathTable{},
		deferred:    map[fiveTuple]deferredRequest{},
		links:       map[*controlLink]struct{}{},
		dialers:     map[string]context.CancelFunc{},
		load:        &control.Load{},
	}
	s.reservations = reservation.NewTable(pathOwner{s})
	s.tickets = newTicketService(s)
	s.egress = newEgress(config.EgressLimit, s.clock, s.transmit)
	if err = s.startBridge(ctx); err == nil {
		err = s.listenUDP()
	}
	if err != nil {
		s.Close()
		return nil, err
	}
	for _, listener := range []net.Listener{config.TCPListener, config.TLSListener} {
		if listener != nil {
			s.goroutines.Go(func() { tcp.Serve(ctx, listener, config.MaxAllocations, s.serveStream) })
		}
	}
	s.SetSignalingAddresses(config.SignalingAddresses)
	s.goroutines.Go(func() { s.egress.sendQueuedPackets(ctx, s.engine.NewWriter()) })
	s.goroutines.Go(func() { s.runMaintenance(ctx) })
	return s, nil
}

func (s *Server) listenUDP() error {
	// Handlers read s.listeners without a lock, so they wait until it is complete.
	var ready atomic.Bool
	handler := func(packet packetio.Packet, writer packetio.Writer) {
		if ready.Load() && !s.isLossSimulated(packet.Source) {
			s.handleClientMessage(writer, endpoint{address: packet.Source, socket: packet.Socket}, packet.Data)
		}
	}
	for _, address := range s.config.Addresses {
		socket, err := s.engine.Listen(address.Listen, handler)
		if err != nil {
			return fmt.Errorf("relay: listen on %s: %w", address.Listen, err)
		}
		advertised := netip.AddrPortFrom(address.Advertised, socket.LocalAddr().Port())
		s.listeners = append(s.listeners, udpListener{socket: socket, bound: address.Listen.Addr(), advertised: advertised})
	}
	ready.Store(true)
	return nil
}

func (s *Server) findListener(family turnwire.Family) *udpListener {
	for index := range s.listeners {
		if turnwire.GetFamily(s.listeners[index].bound) == family {
			return &s.listeners[index]
		}
	}
	return nil
}

// Drain asks the signaling nodes to move all sessions to other relays, and waits
// until every path is released or abandoned, or ctx ends. The relay keeps forwarding meanwhile.
func (s *Server) Drain(ctx context.Context) error {
	s.mutex.Lock()
	s.isStopping = true
	s.setDrainingLocked(true)
	s.mutex.Unlock()
	ticker := time.NewTicker(drainPollInterval)
	defer ticker.Stop()
	for s.hasLivePath() {
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-ticker.C:
		}
	}
	return nil
}

func (s *Server) hasLivePath() bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	now := s.clock.Now()
	for _, p := range s.paths {
		if now < p.abandonedAt {
			return true
		}
	}
	return false
}

// Close ends all allocations and connections, and waits for the goroutines.
// Further calls do nothing.
func (s *Server) Close() { s.closeOnce.Do(s.shutDown) }

func (s *Server) shutDown() {
	s.mutex.Lock()
	s.stopDialersLocked(nil)
	s.dialers = nil
	s.mutex.Unlock()
	s.cancel()
	s.goroutines.Wait()
	s.mutex.Lock()
	for username := range s.paths {
		pathOwner{s}.RemovePath(username)
	}
	s.checkPaths.removeEnded(clock.Never, s.deleteAllocationLocked)
	s.mutex.Unlock()
	for _, listener := range s.listeners {
		listener.socket.Close()
	}
	s.engine.Close()
}
