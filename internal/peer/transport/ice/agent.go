// Package ice opens the routes of a path. It selects none of them.
//
// On the wire it is a full ICE agent (RFC 8445) that nominates every pair. Unlike a stock agent it never completes
// or fails: it follows the uplinks, keeps checking the pairs that do not work, and adds TURN allocations over UDP,
// TCP and TLS on an uplink that lacks a route. It runs goroutines only for streams and DNS. See docs/transport.md.
package ice

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"math"
	"net/netip"
	"sync/atomic"
	"time"

	"github.com/pion/stun/v4"

	"github.com/galewright/galewright/internal/peer/transport"
	"github.com/galewright/galewright/internal/platform/clock"
	"github.com/galewright/galewright/internal/platform/network"
	"github.com/galewright/galewright/internal/wire"
	"github.com/galewright/galewright/internal/wire/turnwire"
)

// ufragLength gives 40 random bits; RFC 8445 requires 24.
const ufragLength = 8

// Errors that end a path.
var (
	ErrInvalidDescription = errors.New("ice: invalid description")
	ErrInvalidServerURL   = errors.New("ice: invalid server URL")
)

// Owner serializes all use of an [Agent] and receives its events. The agent's
// methods, and the event methods below, are called with the owner's lock held.
type Owner interface {
	// LockIfOpen takes the lock. If the owner is closed it returns false without the lock.
	LockIfOpen() (now time.Duration, open bool)
	// UnlockAndDispatch calls Agent.Advance if it is due, and releases the lock.
	UnlockAndDispatch()

	CandidatesChanged(now time.Duration)
	// RouteOpened reports a pair's first valid check or response.
	RouteOpened(route transport.Route)
	RouteClosed(route transport.RouteID)
	RouteFailed(failure transport.RouteFailure)
	// PacketReceived passes a packet of an open route that is not STUN.
	PacketReceived(route transport.RouteID, packet []byte)
}

// Config describes one end of a path.
type Config struct {
	Access *network.Access
	// TLS verifies turns: servers. Nil selects the system's roots.
	TLS  network.TLSSource
	Role wire.Role
	Path *wire.PathConfig
	// IsStandby marks the second connection of a relay path to a browser. Its field peer uses only allocations, too.
	// These keep their addresses when the peer's own changes, which Firefox would not follow.
	IsStandby bool
	// RouteCounter is shared by the agents of one path, so that their route IDs differ. Nil selects a new counter.
	RouteCounter *atomic.Uint32
}

// Agent is one end of a path.
//
// Events only record facts and request an Advance, which derives all that is due from them.
type Agent struct {
	// hasBatchers is true once a socket has been a network.Batcher.
	hasBatchers bool
	// receivingSocket is nil unless a packet of a socket that reports ages is being handled.
	receivingSocket network.AgeReporter

	config Config
	owner  Owner
	// ctx ends when the agent is closed.
	ctx          context.Context
	cancel       context.CancelFunc
	stopWatching func()
	deadline     time.Duration

	local  Credentials
	remote Description
	// describedAt is when the first remote description arrived, or clock.Never.
	describedAt time.Duration

	servers        serverList
	uplinks        []*uplink
	nextPreference uint16
	pairs          []*pair
	hasOpenedRoute bool
	pacer          checkPacer
}

// NewAgent opens the sockets of each uplink. Its first Advance is due at once.
func NewAgent(now time.Duration, config Config, owner Owner) (*Agent, error) {
	servers, err := parseServers(config.Path)
	if err != nil {
		return nil, err
	}
	config.RouteCounter = cmp.Or(config.RouteCounter, new(atomic.Uint32))
	a := &Agent{
		config: config, owner: owner, servers: servers, describedAt: clock.Never, nextPreference: math.MaxUint16,
		pacer: checkPacer{sentAt: now - minCheckInterval},
		local: Credentials{Ufrag: rand.Text()[:ufragLength], Password: rand.Text()},
	}
	a.ctx, a.cancel = context.WithCancel(context.Background())
	a.stopWatching = config.Access.WatchUplinks(func() { a.runLocked(a.updateUplinks) })
	a.updateUplinks(now)
	a.prefetchNames()
	return a, nil
}

// runLocked calls action with the owner's lock held, unless the owner is closed.
func (a *Agent) runLocked(action func(now time.Duration)) {
	if now, open := a.owner.LockIfOpen(); open {
		action(now)
		a.owner.UnlockAndDispatch()
	}
}

func (a *Agent) isExpert() bool    { return a.config.Role == wire.Role_EXPERT }
func (a *Agent) isRelayPath() bool { return a.config.Path.Kind == wire.PathKind_RELAY }

// usesAllocationsOnly reports whether the sockets only carry traffic to the TURN server.
func (a *Agent) usesAllocationsOnly() bool {
	return a.isRelayPath() && (a.isExpert() || a.config.IsStandby)
}

// SetRemoteDescription replaces the remote candidates. Open routes keep the credentials that opened them.
func (a *Agent) SetRemoteDescription(now time.Duration, remote Description) {
	previous := a.remote
	a.remote, a.describedAt = remote, min(a.describedAt, now)
	a.removeWithdrawnPairs(previous)
	a.formPairs(now)
}

// Send writes packet on a route, and ignores a closed one. It does not retain packet.
func (a *Agent) Send(now time.Duration, route transport.RouteID, packet []byte) {
	if p := a.findRoute(route); p != nil {
		a.writePacket(now, p, packet)
	}
}

func (a *Agent) writePacket(now time.Duration, p *pair, packet []byte) {
	if client := p.local.client; client != nil {
		client.byteCount += len(packet)
		client.allocation.Send(now, packet, p.remote.Address)
		a.scheduleAdvance(client.allocation.GetDeadline())
	} else {
		p.local.socket.writeTo(packet, p.remote.Address)
	}
}

func (a *Agent) handleDatagram(now time.Duration, s *socket, packet []byte, source netip.AddrPort) {
	switch {
	case !a.servers.hasAddress(source):
		if !a.usesAllocationsOnly() {
			a.handlePeerPacket(now, &s.endpoint, packet, source)
		}
	case !a.handleBindingResponse(now, s, packet):
		a.handleRelayDatagram(now, s, packet, source)
	}
}

func (a *Agent) handlePeerPacket(now time.Duration, local *endpoint, packet []byte, source netip.AddrPort) {
	if len(packet) == 0 {
		return
	}
	// RFC 7983 reserves the first bytes 0 to 3 for STUN.
	if packet[0] > 3 {
		if p := a.findPair(local, source); p != nil && p.isOpen() {
			a.dataReceived(now, p)
			a.owner.PacketReceived(p.route, packet)
		}
		return
	}
	var message stun.Message
	switch {
	case turnwire.DecodeMessage(packet, &message) != nil:
	case message.Type == stun.BindingRequest:
		a.handleCheck(now, local, source, &message)
	case message.Type == stun.BindingSuccess:
		a.handleCheckResponse(now, local, source, &message)
	}
}

// GetDeadline returns when Advance must be called next, or clock.Never.
func (a *Agent) GetDeadline() time.Duration { return a.deadline }

func (a *Agent) scheduleAdvance(at time.Duration) { a.deadline = min(a.deadline, at) }

// Advance does all work that is due.
func (a *Agent) Advance(now time.Duration) {
	a.deadline = clock.Never
	for _, u := range a.uplinks {
		for _, s := range u.sockets {
			a.advanceBinding(now, s)
		}
		if a.isRelayPath() {
			a.advanceFallback(now, u)
		}
	}
	a.advanceChecks(now)
	a.advanceLookup(now)
	a.reportTimeouts(now)
}

// Close deletes the allocations and closes the sockets. It reports no event.
func (a *Agent) Close() {
	a.stopWatching()
	for _, u := range a.uplinks {
		for _, client := range u.clients {
			client.allocation.Close()
		}
		for _, s := range u.sockets {
			s.conn.Close()
		}
	}
	a.cancel()
}
