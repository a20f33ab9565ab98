package ice

import (
	"cmp"
	"crypto/rand"
	"net/netip"
	"slices"
	"time"

	"github.com/galewright/galewright/internal/peer/transport"
	"github.com/galewright/galewright/internal/peer/transport/turnclient"
)

const (
	// maxPairCount is the limit of RFC 8445 section 6.1.2.5.
	maxPairCount = 100
	// maxEndpointRouteCount bounds the routes of one socket or allocation. The one silent for longest is replaced.
	maxEndpointRouteCount = 8
)

// pair is a local endpoint and a remote address. Once it is authenticated, it is a route.
type pair struct {
	local  *endpoint
	remote Candidate
	// credentials are those of the remote end. Password is empty until a description names Ufrag.
	credentials Credentials
	// A check's transaction ID is transactionPrefix followed by the send time,
	// so any number of checks can be outstanding without a table.
	transactionPrefix [8]byte
	// schedule holds the paced checks. They end with the first response, except toward a browser.
	schedule   turnclient.Schedule
	checkCount int

	// route is 0 until a valid check or response has arrived. Only then is data accepted.
	route transport.RouteID
	// roundTrip is the shortest one measured, or 0 before the first response.
	roundTrip                time.Duration
	openedAt, lastReceivedAt time.Duration
	outage                   outage
}

func (p *pair) isOpen() bool { return p.route != 0 }

// isWorking reports whether p is a route that the engine has not reported as silent.
func (p *pair) isWorking(now time.Duration) bool { return p.isOpen() && !p.outage.isActive(now) }

// isAlternativeTo reports whether p leads to another address of the same remote socket as other.
func (p *pair) isAlternativeTo(other *pair) bool {
	return p != other && p.local == other.local && p.remote.getPreference() == other.remote.getPreference()
}

func (a *Agent) findPair(local *endpoint, remote netip.AddrPort) *pair {
	for _, p := range a.pairs {
		if p.local == local && p.remote.Address == remote {
			return p
		}
	}
	return nil
}

func (a *Agent) findRoute(route transport.RouteID) *pair {
	for _, p := range a.pairs {
		if p.route == route && p.isOpen() {
			return p
		}
	}
	return nil
}

func (a *Agent) addPair(now time.Duration, local *endpoint, remote Candidate) *pair {
	p := &pair{local: local, remote: remote, schedule: turnclient.NewSchedule(now)}
	rand.Read(p.transactionPrefix[:])
	a.pairs = append(a.pairs, p)
	a.pacer.restart(now)
	return p
}

func (a *Agent) removePairs(isRemoved func(*pair) bool) {
	a.pairs = slices.DeleteFunc(a.pairs, func(p *pair) bool {
		if !isRemoved(p) {
			return false
		}
		if p.isOpen() {
			a.owner.RouteClosed(p.route)
		}
		return true
	})
}

// evictPair removes the pair that has been silent longest among those that match, if there are limit of them.
// Pairs that have never answered go first, because a copy of a check opens a route from any address.
func (a *Agent) evictPair(limit int, matches func(*pair) bool) {
	matching := slices.DeleteFunc(slices.Clone(a.pairs), func(p *pair) bool { return !matches(p) })
	if len(matching) >= limit {
		oldest := slices.MinFunc(matching, func(x, y *pair) int {
			return cmp.Or(cmp.Compare(min(x.roundTrip, 1), min(y.roundTrip, 1)), cmp.Compare(x.lastReceivedAt, y.lastReceivedAt))
		})
		a.removePairs(func(p *pair) bool { return p == oldest })
	}
}

// allowsRemote reports whether a remote candidate of that type keeps the path
// of its kind: a relay path always crosses the expert's allocation, and a direct path none.
func (a *Agent) allowsRemote(remote CandidateType) bool {
	return a.usesAllocationsOnly() || a.isRelayPath() == (remote == Relayed)
}

// formPairs pairs every endpoint with every remote candidate that it can reach.
func (a *Agent) formPairs(now time.Duration) {
	for _, local := range a.listEndpoints() {
		for _, remote := range a.remote.Candidates {
			if len(a.pairs) < maxPairCount && a.allowsRemote(remote.Type) &&
				a.canReach(local, remote.Address.Addr()) && a.findPair(local, remote.Address) == nil {
				a.addPair(now, local, remote)
			}
		}
	}
	for _, p := range a.pairs {
		if !p.isOpen() || p.credentials.Ufrag == a.remote.Ufrag {
			p.credentials = a.remote.Credentials
		}
	}
	a.scheduleAdvance(now)
}

// removeWithdrawnPairs removes the unopened pairs of addresses that are no longer candidates, and the routes to
// sockets and allocations that the other end has closed. A browser's earlier sockets outlive their candidates.
func (a *Agent) removeWithdrawnPairs(previous Description) {
	a.removePairs(func(p *pair) bool {
		if !p.isOpen() {
			hasSameAddress := func(c Candidate) bool { return c.Address == p.remote.Address }
			return !slices.ContainsFunc(a.remote.Candidates, hasSameAddress)
		}
		hasSameBase := func(c Candidate) bool { return c.getPreference() == p.remote.getPreference() }
		return a.remote.IsNative &&
			slices.ContainsFunc(previous.Candidates, hasSameBase) && !slices.ContainsFunc(a.remote.Candidates, hasSameBase)
	})
}

// pairAuthenticated handles a valid check or response.
func (a *Agent) pairAuthenticated(now time.Duration, p *pair) {
	p.lastReceivedAt = now
	a.scheduleAdvance(now)
	if p.isOpen() {
		return
	}
	a.evictPair(maxEndpointRouteCount, func(other *pair) bool { return other.isOpen() && other.local == p.local })
	a.hasOpenedRoute = true
	p.route, p.openedAt = transport.RouteID(a.config.RouteCounter.Add(1)), now
	u := p.local.uplink
	u.failures = nil
	a.owner.RouteOpened(transport.Route{
		ID: p.route, Uplink: u.Name, Cost: u.Cost,
		Protocol: p.local.getProtocol(), Overhead: p.local.getOverhead(), RoundTrip: p.roundTrip,
	})
}
