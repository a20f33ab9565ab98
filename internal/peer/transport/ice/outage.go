package ice

import (
	"slices"
	"time"

	"github.com/galewright/galewright/internal/peer/transport"
)

const (
	// outageExpiry ends an outage that the engine has stopped reporting.
	outageExpiry = 12 * time.Second
	// persistentCallCount is the number of calls of CheckRoute that rules out a lost probe.
	persistentCallCount = 3
	// responseMargin is added to a round trip to get the time after which a response is overdue.
	responseMargin = 500 * time.Millisecond
	// maxVerifyInterval is the period at which a route is verified in a long outage.
	maxVerifyInterval = 3 * time.Second
)

// outage is a series of CheckRoute calls for one route. It ends when both a response and data have arrived,
// since either alone passes some broken routes. The zero value means that there is no outage.
type outage struct {
	callCount             int
	startedAt, lastCallAt time.Duration
	verifyAt              time.Duration
	// firstResponseAt is valid if hasResponse is set.
	firstResponseAt      time.Duration
	hasResponse, hasData bool
}

func (o *outage) isActive(now time.Duration) bool {
	return o.callCount > 0 && now-o.lastCallAt < outageExpiry
}

func (o *outage) responseReceived(now time.Duration) {
	if o.hasData {
		*o = outage{}
	} else if o.callCount > 0 && !o.hasResponse {
		o.hasResponse, o.firstResponseAt = true, now
	}
}

// isFailing reports whether p has been silent for long enough to look for other routes.
func (p *pair) isFailing(now time.Duration) bool {
	o := &p.outage
	return o.isActive(now) && o.callCount >= persistentCallCount && o.lastCallAt-o.startedAt >= p.roundTrip+responseMargin
}

// passesOnlyChecks reports whether p stays silent although its checks are answered, as behind a filtering firewall.
func (p *pair) passesOnlyChecks(now time.Duration) bool {
	o := &p.outage
	return p.isFailing(now) && o.hasResponse && o.lastCallAt-o.firstResponseAt >= p.roundTrip+responseMargin
}

// CheckRoute implements [transport.Path.CheckRoute].
func (a *Agent) CheckRoute(now time.Duration, route transport.RouteID) {
	p := a.findRoute(route)
	if p == nil {
		return
	}
	if !p.outage.isActive(now) {
		p.outage = outage{startedAt: now}
	}
	p.outage.callCount++
	p.outage.lastCallAt = now
	a.scheduleAdvance(now)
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
	a.sendCheck(now, p)
	if p.local.client != nil {
		p.local.client.allocation.Verify()
	} else {
		a.requestBinding(now, p.local.socket)
	}
	a.scheduleAdvance(now)
}

func (a *Agent) dataReceived(now time.Duration, p *pair) {
	p.lastReceivedAt = now
	switch o := &p.outage; {
	case o.callCount == 0:
	case o.hasResponse || !o.isActive(now):
		*o = outage{}
		a.scheduleAdvance(now)
	case !o.hasData || now >= o.verifyAt:
		o.hasData = true
		a.verifyRoute(now, p)
	}
}
