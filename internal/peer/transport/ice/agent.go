// Package ice finds and keeps a working pair of addresses between two peers.
//
// On the wire it is a full ICE agent (RFC 8445) with aggressive nomination. It
// differs from stock agents after the first selection: a silent pair is left as
// soon as another one answers, and a field peer whose UDP is blocked adds a TURN
// allocation over TCP or TLS without a restart. It runs no goroutine except for
// such a stream and for DNS. See journal/ice-agent.md.
package ice

import (
	"context"
	"crypto/rand"
	"crypto/tls"
	"errors"
	"fmt"
	"math"
	"net/netip"
	"time"

	"github.com/pion/stun/v4"

	"github.com/galewright/galewright/internal/platform/clock"
	"github.com/galewright/galewright/internal/platform/network"
	"github.com/galewright/galewright/internal/wire"
	"github.com/galewright/galewright/internal/wire/turnwire"
)

const (
	// expiryTimeout ends a path that stays silent, or unconnected after the
	// remote description. It equals Chromium's ICE timeout.
	expiryTimeout = 15 * time.Second
	// maxInterfaceCount is the number of local interfaces that get a socket.
	maxInterfaceCount = 8
	// ufragLength gives 40 random bits; RFC 8445 requires 24.
	ufragLength = 8
)

// Errors that end an agent.
var (
	ErrInvalidDescription = errors.New("ice: invalid description")
	ErrInvalidServerURL   = errors.New("ice: invalid server URL")
	ErrNoInterface        = errors.New("ice: no usable network interface")
	ErrExpired            = errors.New("ice: no packet from the other peer within " + expiryTimeout.String())
)

// Owner serializes all use of an [Agent] and receives its events. The agent's
// methods, and the event methods below, are called between Enter and Leave.
type Owner interface {
	// Enter takes the lock. If the owner is closed it returns false without the lock.
	Enter() (now time.Duration, open bool)
	Leave()

	CandidatesChanged(now time.Duration)
	// RouteSelected reports the first pair, and each later change of its addresses.
	RouteSelected(now time.Duration)
	// PacketReceived passes data from an authenticated address. For a stack that
	// runs its own checks above the agent, it also passes each valid check, which
	// the agent has already answered, and each response that is not the agent's.
	PacketReceived(now time.Duration, packet []byte)
	// Fail reports a final error. The owner must call Close later.
	Fail(err error)
}

// Config describes one end of a path.
type Config struct {
	Network network.Network
	// TLS verifies turns: servers. Nil selects the system's roots.
	TLS  *tls.Config
	Role wire.Role
	Path *wire.PathConfig
}

// Agent is one end of a path. The expert is the controlling agent.
type Agent struct {
	config Config
	owner  Owner
	// cancelResolution is nil unless a server has a host name.
	cancelResolution context.CancelFunc

	local, remote Description
	tieBreaker    [8]byte
	endpoints     []*endpoint
	gatherer      gatherer
	relay         relayClient

	pairs []*pair
	// selected is nil until a check has been answered.
	selected   *pair
	selectedAt time.Duration
	// unansweredSince is when data was first sent after the newest packet on the
	// selected pair arrived, or clock.Never.
	unansweredSince time.Duration
	// lastReceivedAt starts at the first remote description and is clock.Never before it.
	lastReceivedAt time.Duration
	// lastRoundAt is when all viable pairs were last checked.
	lastRoundAt         time.Duration
	lastFailbackCheckAt time.Duration
}

// endpoint is a local socket, or the allocation if socket is nil.
type endpoint struct {
	socket     network.Socket
	address    netip.AddrPort
	preference uint16
	// mapped is the server-reflexive address, once it is known.
	mapped netip.AddrPort
}

// NewAgent opens a socket on each interface and starts to gather candidates.
func NewAgent(now time.Duration, config Config, owner Owner) (*Agent, error) {
	a := &Agent{
		config: config, owner: owner,
		local:           Description{Ufrag: rand.Text()[:ufragLength], Password: rand.Text()},
		unansweredSince: clock.Never, lastReceivedAt: clock.Never,
	}
	rand.Read(a.tieBreaker[:])
	servers, err := parseServers(config.Path)
	if err != nil {
		return nil, err
	}
	if err := a.openSockets(); err != nil {
		return nil, err
	}
	a.startRelay(now, servers.streams)
	a.startGathering(now, servers.datagrams)
	return a, nil
}

func (a *Agent) openSockets() error {
	interfaces, err := a.config.Network.ListInterfaces()
	for index, address := range interfaces[:min(len(interfaces), maxInterfaceCount)] {
		local := &endpoint{preference: math.MaxUint16 - uint16(index)}
		local.socket, err = a.config.Network.ListenUDP(address, func(packet []byte, source netip.AddrPort) {
			if now, open := a.owner.Enter(); open {
				a.handleDatagram(now, local, packet, source)
				a.owner.Leave()
			}
		})
		if err == nil {
			local.address = local.socket.LocalAddr()
			a.endpoints = append(a.endpoints, local)
		}
	}
	if len(a.endpoints) == 0 {
		return errors.Join(ErrNoInterface, err)
	}
	return nil
}

func (a *Agent) isExpert() bool    { return a.config.Role == wire.Role_EXPERT }
func (a *Agent) isRelayPath() bool { return a.config.Path.Kind == wire.PathKind_RELAY }

// usesAllocationOnly reports whether the sockets only carry traffic to the TURN server.
func (a *Agent) usesAllocationOnly() bool { return a.isExpert() && a.isRelayPath() }

// SetRemoteDescription adds the candidates of remote and checks the new pairs.
func (a *Agent) SetRemoteDescription(now time.Duration, remote Description) error {
	if a.remote.Ufrag == "" {
		a.lastReceivedAt, a.lastRoundAt = now, now
	} else if a.remote.Ufrag != remote.Ufrag || a.remote.Password != remote.Password {
		return fmt.Errorf("%w: the ICE credentials changed; a restart needs a new path", ErrInvalidDescription)
	}
	a.remote = remote
	a.formPairs(now)
	return nil
}

// GetRoundTrip returns the shortest round trip measured on the selected pair, or 0.
func (a *Agent) GetRoundTrip() time.Duration {
	if a.selected == nil {
		return 0
	}
	return a.selected.roundTrip
}

// Send writes packet on the selected pair. While that pair is silent, a round of
// checks precedes the packet, so that checks follow the sender's own probing rate.
// Until a pair is selected, a check goes to every pair and data to every authenticated one.
func (a *Agent) Send(now time.Duration, packet []byte) {
	if a.selected == nil {
		for _, route := range a.pairs {
			if route.authenticated || stun.IsMessage(packet) {
				a.writePacket(now, route, packet)
			}
		}
		return
	}
	if a.isSilent(now) && now-a.lastRoundAt >= minRoundInterval {
		a.runRound(now)
	}
	a.unansweredSince = min(a.unansweredSince, now)
	a.writePacket(now, a.selected, packet)
}

func (a *Agent) writePacket(now time.Duration, route *pair, packet []byte) {
	if route.local.socket == nil {
		a.relay.allocation.Send(now, packet, route.remote.Address)
		return
	}
	route.local.writeTo(packet, route.remote.Address)
}

// writeTo treats an error, such as an interface that is down, as packet loss.
func (e *endpoint) writeTo(packet []byte, destination netip.AddrPort) {
	_ = e.socket.WriteTo(packet, destination)
}

func (e *endpoint) canReach(remote netip.AddrPort) bool {
	local := e.address.Addr()
	return local.Is4() == remote.Addr().Is4() && (!local.IsLoopback() || remote.Addr().IsLoopback())
}

func (a *Agent) handleDatagram(now time.Duration, local *endpoint, packet []byte, source netip.AddrPort) {
	if a.gatherer.isServer(source) {
		a.relay.serverAnswered(now)
		if !a.handleBindingResponse(now, local, packet) && a.usesAllocationOnly() {
			a.handleRelayDatagram(now, local, packet, source)
		}
	} else if !a.usesAllocationOnly() {
		a.handlePeerPacket(now, local, packet, source)
	}
}

func (a *Agent) handlePeerPacket(now time.Duration, local *endpoint, packet []byte, source netip.AddrPort) {
	if len(packet) == 0 {
		return
	}
	// RFC 7983 reserves the first bytes 0 to 3 for STUN.
	if packet[0] > 3 {
		if route := a.findPair(local, source); route != nil && route.authenticated {
			a.dataReceived(now, route)
			a.owner.PacketReceived(now, packet)
		}
		return
	}
	var message stun.Message
	if turnwire.DecodeMessage(packet, &message) != nil {
		return
	}
	switch message.Type {
	case stun.BindingRequest:
		a.handleCheck(now, local, source, &message)
	case stun.BindingSuccess:
		a.handleCheckResponse(now, local, source, &message)
	}
}

// GetDeadline returns when Advance must be called next. It may exceed clock.Never.
func (a *Agent) GetDeadline() time.Duration {
	return min(a.lastReceivedAt+expiryTimeout, a.getRoundTime(), a.getFailbackCheckTime(), a.gatherer.dueAt, a.getRelayDeadline())
}

// Advance runs the timers that are due.
func (a *Agent) Advance(now time.Duration) {
	if now >= a.lastReceivedAt+expiryTimeout {
		a.owner.Fail(ErrExpired)
		return
	}
	if now >= a.gatherer.dueAt {
		a.retryGathering(now)
	}
	if now >= a.getRoundTime() {
		a.runRound(now)
	}
	if now >= a.getFailbackCheckTime() {
		a.sendFailbackChecks(now)
	}
	a.advanceRelay(now)
}

// Close deletes the allocation and closes the sockets.
func (a *Agent) Close() {
	if a.cancelResolution != nil {
		a.cancelResolution()
	}
	a.closeAllocation()
	for _, local := range a.endpoints {
		local.socket.Close()
	}
}
