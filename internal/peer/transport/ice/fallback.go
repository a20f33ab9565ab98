package ice

import (
	"cmp"
	"slices"
	"time"

	"github.com/galewright/galewright/internal/peer/transport"
	"github.com/galewright/galewright/internal/platform/clock"
)

const (
	// assumedRoundTrip stands in until one is measured. With responseMargin it covers a satellite link and two losses.
	assumedRoundTrip = 500 * time.Millisecond
	// A setup timeout is how long an uplink lacks a first route, although the relay answers, before it tries streams.
	// The expert waits longer, because the cause is more often a field peer that is still dialing.
	fieldSetupTimeout  = 2 * time.Second
	expertSetupTimeout = 8 * time.Second
	// udpHeadStart is how long a new path waits for the relay's answer over UDP before it dials too (RFC 8305). On a
	// longer route that answer still precedes the end of TCP's handshake, and cancels the dials.
	udpHeadStart = 250 * time.Millisecond
	// streamRequestLifetime outlasts the engine's period of requests.
	streamRequestLifetime = 8 * time.Second
	// A fallback is closed if it carries less than idleByteCount in idleInterval, which
	// is more than probes need, while another route of its uplink works.
	idleInterval  = 30 * time.Second
	idleByteCount = 16_000
	// setupRaceTimeout is how long a fallback that only a slow start has caused yields to a route over UDP at once.
	// The engine would otherwise keep using whichever route opened first, and the allocation with it.
	setupRaceTimeout = 15 * time.Second
)

// uplinkState summarizes the routes of one uplink.
type uplinkState struct {
	hasRoute, hasUsableRoute bool
	// hasPlainPair is set if a socket can address one of the other end's allocations.
	hasPlainPair bool
	// checksAreAnswered and passesOnlyChecks describe the failing routes.
	checksAreAnswered, passesOnlyChecks bool
	responseTimeout                     time.Duration
}

func (a *Agent) assessUplink(now time.Duration, u *uplink) (state uplinkState) {
	var roundTrip time.Duration
	for _, p := range a.pairs {
		if p.local.uplink != u {
			continue
		}
		roundTrip = max(roundTrip, p.roundTrip)
		state.hasRoute = state.hasRoute || p.isOpen()
		state.hasUsableRoute = state.hasUsableRoute || p.isOpen() && !p.isFailing(now)
		state.hasPlainPair = state.hasPlainPair || p.local.socket != nil
		state.checksAreAnswered = state.checksAreAnswered || p.isOpen() && p.outage.hasResponse
		state.passesOnlyChecks = state.passesOnlyChecks || p.passesOnlyChecks(now)
	}
	state.responseTimeout = cmp.Or(roundTrip, assumedRoundTrip) + responseMargin
	return state
}

// getUnansweredSince returns since when the relay has left the Binding or TURN requests
// that u sends over UDP unanswered, or clock.Never.
func (a *Agent) getUnansweredSince(u *uplink) time.Duration {
	since := -clock.Never
	for _, s := range u.sockets {
		if a.findServer(s).IsValid() {
			since = max(since, s.binding.PendingSince)
		}
	}
	if client := u.findClient(transport.UDP); client != nil {
		since = min(since, client.allocation.GetUnansweredSince())
	}
	return since
}

// getSetupDeadline returns when u tries streams because it lacks a first route. The expert's wait starts with its
// first check of an address that the relay has given the field peer, because until then the fault is at that end.
func (a *Agent) getSetupDeadline(u *uplink) time.Duration {
	if !a.isExpert() {
		return a.describedAt + fieldSetupTimeout
	}
	since := a.describedAt
	if client := u.findClient(transport.UDP); client != nil && client.isAllocated() {
		since = clock.Never
	}
	for _, p := range a.pairs {
		if p.local.uplink == u && p.remote.Type != Host {
			since = min(since, p.schedule.PendingSince)
		}
	}
	return since + expertSetupTimeout
}

// planFallback returns from when u needs an allocation over UDP, and from when over streams.
//
// While the relay answers over UDP and the other peer answers nothing, the fault is at the other end and
// streams are not dialed. So an outage of many field peers causes no connections from their experts.
func (a *Agent) planFallback(now time.Duration, u *uplink) (udpAt, streamsAt time.Duration) {
	state := a.assessUplink(now, u)
	if state.hasUsableRoute {
		return clock.Never, clock.Never
	}
	udpAt, streamsAt = now, a.getUnansweredSince(u)+state.responseTimeout
	switch {
	case !state.hasRoute:
		udpAt, streamsAt = a.describedAt, min(streamsAt, a.getSetupDeadline(u))
		if client := u.findClient(transport.UDP); client == nil || client.udpSocket == nil {
			streamsAt = min(streamsAt, a.getUnansweredSince(u)+udpHeadStart)
		}
		if state.hasPlainPair {
			udpAt += state.responseTimeout
		}
	case state.passesOnlyChecks:
		return clock.Never, now
	case state.checksAreAnswered:
		return clock.Never, clock.Never
	case now >= streamsAt && u.findClient(transport.UDP) == nil:
		udpAt = clock.Never
	}
	return udpAt, streamsAt
}

// RequestStreams implements [transport.StreamOpener].
func (a *Agent) RequestStreams(now time.Duration, uplinkName string) {
	for _, u := range a.uplinks {
		if u.Name == uplinkName {
			u.streamsRequestedUntil = now + streamRequestLifetime
			a.scheduleAdvance(now)
		}
	}
}

// advanceFallback starts, advances and closes the TURN clients of u. Each is a fallback, except
// the one over UDP of an end that uses only allocations.
func (a *Agent) advanceFallback(now time.Duration, u *uplink) {
	for _, client := range u.clients {
		a.advanceClient(now, client)
	}
	udpAt, streamsAt := a.planFallback(now, u)
	if now < u.streamsRequestedUntil {
		streamsAt = now
		a.scheduleAdvance(u.streamsRequestedUntil)
	}
	if !a.usesAllocationsOnly() {
		a.updateFallback(now, u, transport.UDP, udpAt)
	}
	a.updateFallback(now, u, transport.TCP, streamsAt)
	a.updateFallback(now, u, transport.TLS, streamsAt)
}

func (a *Agent) updateFallback(now time.Duration, u *uplink, protocol transport.Protocol, neededAt time.Duration) {
	if now >= neededAt {
		a.startClient(now, u, protocol)
		if client := u.findClient(protocol); client != nil {
			client.setupRaceEndsAt = 0
			if now >= u.streamsRequestedUntil && !a.assessUplink(now, u).hasRoute {
				client.setupRaceEndsAt = now + setupRaceTimeout
			}
		}
		return
	}
	a.scheduleAdvance(neededAt)
	client := u.findClient(protocol)
	if client == nil {
		return
	}
	isIntervalOver := now >= client.countedSince+idleInterval
	isIdle := isIntervalOver && client.byteCount < idleByteCount && a.hasOtherRoute(now, client)
	if !client.isAllocated() || isIdle || a.hasLostSetupRace(now, client) {
		a.closeClient(now, client)
		return
	}
	if isIntervalOver {
		client.countedSince, client.byteCount = now, 0
	}
	a.scheduleAdvance(client.countedSince + idleInterval)
}

// hasOtherRoute reports whether the uplink of client has a working route without it.
func (a *Agent) hasOtherRoute(now time.Duration, client *relayClient) bool {
	return slices.ContainsFunc(a.pairs, func(p *pair) bool {
		return p.local.uplink == client.uplink && p.local.client != client &&
			p.isWorking(now) && p.lastReceivedAt > client.countedSince
	})
}

// hasLostSetupRace reports whether the uplink of client, which lacked a first route, now has one over UDP without it.
func (a *Agent) hasLostSetupRace(now time.Duration, client *relayClient) bool {
	return now < client.setupRaceEndsAt && slices.ContainsFunc(a.pairs, func(p *pair) bool {
		return p.local.uplink == client.uplink && p.local.client != client &&
			p.local.getProtocol() == transport.UDP && p.roundTrip != 0 && p.isWorking(now)
	})
}
