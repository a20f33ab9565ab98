package ice

import (
	"net"
	"net/netip"
	"slices"
	"strconv"
	"time"

	"github.com/pion/stun/v4"

	"github.com/galewright/galewright/internal/peer/transport"
	"github.com/galewright/galewright/internal/peer/transport/turnclient"
	"github.com/galewright/galewright/internal/platform/network"
)

const (
	// redialInterval is the least time between two rounds of dials. Earlier dials continue, so that a slow link
	// completes the first while a new one avoids TCP's exponential backoff after an outage.
	redialInterval = time.Second
	// maxDialRoundCount bounds the rounds in progress. A new round replaces the newest one.
	maxDialRoundCount = 2
)

// streamSet holds the connections of a TURN client over TCP or TLS.
type streamSet struct {
	// current carries the allocation. It is nil until a dial has completed.
	current *stream
	// previous stays open until the allocation has moved to current, because closing it would delete the allocation.
	previous *stream
	dials    []*stream
	schedule turnclient.Schedule
}

func (s *streamSet) write(message []byte) {
	if s.current != nil {
		s.current.write(message)
	}
}

func (s *streamSet) closeDials(fromIndex int) {
	for _, dial := range s.dials[fromIndex:] {
		dial.cancel()
	}
	s.dials = s.dials[:fromIndex]
}

func (s *streamSet) closeAllExcept(kept *stream) {
	s.closeDials(0)
	for _, closed := range []*stream{s.current, s.previous} {
		if closed != nil && closed != kept {
			closed.cancel()
		}
	}
	s.current, s.previous = kept, nil
}

// dialTarget is a server and the local address that selects an uplink. The zero local leaves that to the system.
type dialTarget struct {
	server *stun.URI
	local  netip.Addr
	// host is that of server, or an address that it probably has.
	host string
}

func (t dialTarget) formatAddress() string {
	return net.JoinHostPort(t.host, strconv.Itoa(t.server.Port))
}

// listDialTargets includes servers of another family than u, which a proxy or NAT64 may reach.
func (a *Agent) listDialTargets(u *uplink, protocol transport.Protocol) (targets []dialTarget) {
	for _, server := range a.servers.listURIs(protocol) {
		ip, _ := netip.ParseAddr(server.Host)
		hasRoute, isDiverted := a.assessServerRoute(u, ip)
		switch {
		case a.isReservedForLoopback(u, ip) || isDiverted && !hasRoute:
		case hasRoute || u.HasDefaultRoute():
			targets = append(targets, dialTarget{server, u.Addresses[0], server.Host})
			// The URLs of a path name one relay, so its UDP address saves a new path the round trip of a lookup.
			if !ip.IsValid() && !a.hasOpenedRoute && len(a.servers.addresses) > 0 {
				targets = append(targets, dialTarget{server, u.Addresses[0], a.servers.addresses[0].Addr().String()})
			}
		case u == a.uplinks[0]:
			targets = append(targets, dialTarget{server: server, host: server.Host})
		}
	}
	return targets
}

// assessServerRoute reports whether u has a route to the server with the address ip, and whether a tunnel takes an address
// of that server from u. The invalid ip of a server with a name stands for the relay's UDP addresses.
func (a *Agent) assessServerRoute(u *uplink, ip netip.Addr) (hasRoute, isDiverted bool) {
	if ip.IsValid() {
		_, hasRoute = u.SelectAddress(ip)
		return hasRoute, u.IsDiverted(ip)
	}
	return !isLoopback(u.Uplink) && a.canReachServerByUDP(u),
		slices.ContainsFunc(a.servers.addresses, func(server netip.AddrPort) bool { return u.IsDiverted(server.Addr()) })
}

// advanceStreams dials while client has no stream, or one on which the server has stopped answering.
func (a *Agent) advanceStreams(now time.Duration, client *relayClient) {
	s := &client.streams
	if s.current != nil {
		// The dial took at least one round trip.
		overdueAt := client.allocation.GetUnansweredSince() + s.current.dialDuration + responseMargin
		if now < overdueAt {
			s.closeDials(0)
			a.scheduleAdvance(overdueAt)
			return
		}
	}
	// Each wait is twice the time since the first round, which lets the newest round complete on any link.
	if s.schedule.TakeDue(now, max(redialInterval, 2*(now-min(now, s.schedule.PendingSince)))) {
		a.startDialRound(now, client)
	}
	a.scheduleAdvance(s.schedule.DueAt)
}

func (a *Agent) startDialRound(now time.Duration, client *relayClient) {
	s := &client.streams
	for _, dial := range s.dials {
		if now-dial.dialedAt >= failureReportDelay {
			a.reportFailure(client.uplink, client.protocol, dial.target.formatAddress(), "no connection yet")
		}
	}
	targets := a.listDialTargets(client.uplink, client.protocol)
	s.closeDials(min(len(s.dials), (maxDialRoundCount-1)*len(targets)))
	for _, target := range targets {
		s.dials = append(s.dials, a.dialStream(now, client, target))
	}
	// An uplink that depends on this stream does not back off, so that it notices the end of an outage.
	if s.current != nil && !a.assessUplink(now, client.uplink).hasUsableRoute {
		s.schedule.DueAt = now + redialInterval + 2*s.current.dialDuration
	}
}

func (a *Agent) streamConnected(now time.Duration, client *relayClient, connected *stream, server netip.AddrPort) {
	s := &client.streams
	index := slices.Index(s.dials, connected)
	if index < 0 {
		return
	}
	s.dials = slices.Delete(s.dials, index, index+1)
	s.closeAllExcept(s.current)
	s.previous, s.current, client.server = s.current, connected, server
	// A dial that spans an outage says nothing about the round trip.
	if connected.dialDuration = now - connected.dialedAt; s.previous != nil {
		connected.dialDuration = min(connected.dialDuration, s.previous.dialDuration)
	}
	client.allocation.ConnectionChanged(now)
	a.scheduleAdvance(now)
}

func (a *Agent) streamFailed(now time.Duration, client *relayClient, failed *stream, err error) {
	s := &client.streams
	if index := slices.Index(s.dials, failed); index >= 0 {
		s.dials = slices.Delete(s.dials, index, index+1)
	} else if failed == s.current {
		s.closeAllExcept(nil)
	} else {
		return
	}
	a.reportFailure(client.uplink, client.protocol, failed.target.formatAddress(), network.DescribeError(err))
	a.scheduleAdvance(now)
}

func (a *Agent) handleStreamMessage(now time.Duration, client *relayClient, source *stream, message []byte) {
	s := &client.streams
	if source != s.current {
		return
	}
	a.handleRelayMessage(now, client, message)
	if client.allocation.IsConfirmed() && now >= s.schedule.PendingSince {
		s.closeAllExcept(source)
		s.schedule = turnclient.NewSchedule(now + redialInterval)
	}
}
