package ice

import (
	"slices"
	"time"

	"github.com/galewright/galewright/internal/peer/transport"
	"github.com/galewright/galewright/internal/platform/clock"
)

const (
	// outageExpiry ends an outage that the engine has stopped reporting, and
	// answeredOutageExpiry one in which both a response and data have arrived.
	outageExpiry         = 12 * time.Second
	answeredOutageExpiry = 1500 * time.Millisecond
	// persistentCallCount is the number of calls of CheckRoute that rules out a lost probe.
	persistentCallCount = 3
	// responseMargin is added to a round trip to get the time after which a response is overdue.
	responseMargin = 500 * time.Millisecond
	// filterTimeout is the extra wait before a firewall is suspected on a route that has worked for as long.
	filterTimeout = 5 * time.Second
	// maxVerifyInterval is the period at which a route is verified in a long outage.
	maxVerifyInterval = 3 * time.Second
)

// outage is a series of CheckRoute calls for one route. The zero value means that there is none.
//
// The engine does not report its end. The route is presumed to work once both a response and data
// have arrived, but further calls continue the outage, because a firewall may drop only outgoing data.
type outage struct {
	callCount             int
	startedAt, lastCallAt time.Duration
	// endsAt is when the outage is over unless there is another call.
	endsAt time.Duration
	// verifyAt is when verifyRoute is next due, and unansweredSince when it sent the oldest unanswered check.
	verifyAt, unansweredSince time.Duration
	// From timelySince until lastResponseAt, every check was answered in time. Both are valid if hasResponse is set.
	timelySince, lastResponseAt time.Duration
	hasResponse, hasData        bool
}

func (o *outage) isActive(now time.Duration) bool { return now < o.endsAt }
func (o *outage) isAnswered() bool                { return o.hasResponse && o.hasData }

func (o *outage) getExpiry() time.Duration {
	if o.isAnswered() {
		return o.lastCallAt + answeredOutageExpiry
	}
	return o.lastCallAt + outageExpiry
}

func (o *outage) addCall(now, responseTimeout time.Duration) {
	if o.callCount == 0 || now >= o.getExpiry() {
		*o = outage{startedAt: now, unansweredSince: clock.Never}
	} else if o.hasResponse && now-o.unansweredSince >= responseTimeout {
		o.hasResponse, o.hasData = false, false
	}
	o.callCount++
	o.lastCallAt = now
	o.endsAt = o.getExpiry()
}

func (o *outage) responseReceived(now time.Duration, isLate bool) {
	if !o.hasResponse || isLate {
		o.timelySince = now
	}
	if !o.hasResponse && o.hasData {
		o.endsAt = now
	}
	o.hasResponse, o.lastResponseAt, o.unansweredSince = true, now, clock.Never
}

func (p *pair) getResponseTimeout() time.Duration { return p.roundTrip + responseMargin }

// isFailing reports whether p has been silent for long enough to look for other routes.
func (p *pair) isFailing(now time.Duration) bool {
	o := &p.outage
	return o.isActive(now) && o.callCount >= persistentCallCount && o.lastCallAt-o.startedAt >= p.getResponseTimeout()
}

// passesOnlyChecks reports whether p stays silent although its checks are answered
// in time, as behind a filtering firewall. Loss can look the same for a while.
func (p *pair) passesOnlyChecks(now time.Duration) bool {
	o, timeout := &p.outage, p.getResponseTimeout()
	if o.startedAt-p.openedAt >= filterTimeout {
		timeout += filterTimeout
	}
	return p.isFailing(now) && o.hasResponse && min(o.lastCallAt, o.lastResponseAt)-o.timelySince >= timeout
}

// CheckRoute implements [transport.Path.CheckRoute].
func (a *Agent) CheckRoute(now time.Duration, route transport.RouteID) {
	p := a.findRoute(route)
	if p == nil {
		return
	}
	p.outage.addCall(now, p.getResponseTimeout())
	a.scheduleAdvance(now)
	if p.passesOnlyChecks(now) {
		a.reportFailure(p.local.uplink, p.local.getProtocol(), p.remote.Address.String(),
			"STUN is answered but data is not, as behind a filtering firewall")
	}
	switch {
	case p.isFailing(now) && a.isSuperseded(now, p):
		a.removePairs(func(other *pair) bool { return other == p })
		a.formPairs(now)
	case now >= p.outage.verifyAt:
		a.verifyRoute(now, p)
	case p.local.client != nil:
		p.local.client.verifyIfUnanswered(now)
	case a.isRelayPath():
		// The relay drops the probe that follows unless a check has permitted this end's current address.
		a.sendCheck(now, p)
	}
}

// isSuperseded reports whether the remote socket of p now sends from a newer address.
func (a *Agent) isSuperseded(now time.Duration, p *pair) bool {
	return slices.ContainsFunc(a.pairs, func(other *pair) bool {
		isRestart := other.local == p.local && other.credentials.Ufrag != p.credentials.Ufrag
		return (other.isAlternativeTo(p) || isRestart) &&
			other.route > p.route && other.isWorking(now) && other.lastReceivedAt > p.lastReceivedAt+responseMargin
	})
}

// verifyRoute checks p, and asks the server whether the local address has changed.
func (a *Agent) verifyRoute(now time.Duration, p *pair) {
	p.outage.verifyAt = now + min(max((now-p.outage.startedAt)/2, minCheckInterval), maxVerifyInterval)
	p.outage.unansweredSince = min(p.outage.unansweredSince, now)
	a.sendCheck(now, p)
	if p.local.client != nil {
		p.local.client.allocation.Verify()
	} else {
		a.requestBinding(now, p.local.socket)
	}
	if p.local.getProtocol() != transport.UDP {
		// The change that has blocked the stream may have opened UDP.
		for _, s := range p.local.uplink.sockets {
			a.requestBinding(now, s)
		}
	}
	a.scheduleAdvance(now)
}

func (a *Agent) dataReceived(now time.Duration, p *pair) {
	p.lastReceivedAt = now
	o := &p.outage
	if !o.isActive(now) || o.isAnswered() {
		return
	}
	if o.hasResponse {
		o.endsAt = now
		a.scheduleAdvance(now)
	} else if !o.hasData || now >= o.verifyAt {
		a.verifyRoute(now, p)
	}
	o.hasData = true
}
