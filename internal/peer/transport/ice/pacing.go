package ice

import (
	"cmp"
	"net/netip"
	"slices"
	"time"

	"github.com/galewright/galewright/internal/peer/transport/turnclient"
	"github.com/galewright/galewright/internal/platform/clock"
)

const (
	// minCheckInterval is Ta of RFC 8445 section 14.2. It allows 20 kbit/s.
	minCheckInterval = 50 * time.Millisecond
	// maxCheckInterval allows 1 kbit/s, once no pair has been new for 10 s.
	maxCheckInterval = time.Second
	// triggeredCheckTimeout is the RTO of RFC 8445 section 14.3. The route is open already, so a repeat is not urgent.
	triggeredCheckTimeout = 500 * time.Millisecond
	// alternativeCheckCount is the number of checks that a pair gets if its remote socket has a working route.
	alternativeCheckCount = 2
	// An unlikely pair gets initialCheckCount checks, and then one every unlikelyCheckInterval.
	initialCheckCount     = 8
	unlikelyCheckInterval = 5 * time.Minute
	// mappingVerifyInterval is the period at which a socket with unanswered checks verifies its mapped address.
	mappingVerifyInterval = 30 * time.Second
)

// checkPacer spaces the checks of all pairs that await their first response.
type checkPacer struct{ startedAt, sentAt time.Duration }

func (c *checkPacer) restart(now time.Duration) { c.startedAt = now }

func (c *checkPacer) getNextTime() time.Duration {
	return c.sentAt + min(max((c.sentAt-c.startedAt)/10, minCheckInterval), maxCheckInterval)
}

// getCheckTime returns when p is due for a paced check, or clock.Never.
func (a *Agent) getCheckTime(now time.Duration, p *pair) time.Duration {
	isWorkingAlternative := func(other *pair) bool { return other.isAlternativeTo(p) && other.isWorking(now) }
	if p.credentials.Password == "" ||
		!p.isOpen() && p.checkCount >= alternativeCheckCount && slices.ContainsFunc(a.pairs, isWorkingAlternative) {
		return clock.Never
	}
	return p.schedule.DueAt
}

// isUnlikely reports whether p leads to a private address that has never answered, and differs
// from the local one in its first two bytes. Such a pair works only across a routed private network.
func (p *pair) isUnlikely() bool {
	remote := p.remote.Address.Addr()
	return !p.isOpen() && remote.IsPrivate() && !netip.PrefixFrom(p.local.address.Addr(), 16).Contains(remote)
}

// getCheckRank orders the due pairs, lowest first.
func (p *pair) getCheckRank() int {
	rank := min(p.checkCount, initialCheckCount)
	if p.isUnlikely() {
		return 2*rank + 1
	}
	return rank
}

func comparePairs(x, y *pair) int {
	return cmp.Or(cmp.Compare(x.getCheckRank(), y.getCheckRank()), cmp.Compare(x.schedule.DueAt, y.schedule.DueAt))
}

func (a *Agent) advanceChecks(now time.Duration) {
	var next *pair
	for _, p := range a.pairs {
		if now >= a.getCheckTime(now, p) && (next == nil || comparePairs(p, next) < 0) {
			next = p
		}
	}
	if next != nil && now >= a.pacer.getNextTime() {
		a.sendPacedCheck(now, next)
	}
	for _, p := range a.pairs {
		a.scheduleAdvance(max(a.getCheckTime(now, p), a.pacer.getNextTime()))
	}
}

func (a *Agent) sendPacedCheck(now time.Duration, p *pair) {
	a.pacer.sentAt = now
	p.schedule.TakeDue(now, turnclient.MinRetryInterval)
	// A relay path is the last resort, so it does not back off further before its first route.
	if a.isRelayPath() && !a.hasOpenedRoute {
		p.schedule.DueAt = min(p.schedule.DueAt, now+maxCheckInterval)
	}
	a.sendCheck(now, p)
	if p.isUnlikely() && p.checkCount >= initialCheckCount {
		p.schedule.DueAt = now + unlikelyCheckInterval
	}
	if s := p.local.socket; s != nil && now-s.binding.sentAt >= mappingVerifyInterval {
		a.requestBinding(now, s)
	}
}

// mappingChanged checks the silent pairs of s afresh. That opens its new NAT mapping for the other end's checks.
func (a *Agent) mappingChanged(now time.Duration, s *socket) {
	a.pacer.restart(now)
	for _, p := range a.pairs {
		if p.local == &s.endpoint && !p.isWorking(now) {
			p.schedule, p.checkCount = turnclient.NewSchedule(now), 0
		}
	}
}
