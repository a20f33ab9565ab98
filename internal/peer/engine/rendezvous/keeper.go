package rendezvous

import (
	"cmp"
	"time"

	"github.com/galewright/galewright/internal/peer/engine/paths"
	"github.com/galewright/galewright/internal/platform/clock"
	"github.com/galewright/galewright/internal/wire"
)

const (
	// lossMargin and four round trips are the silence, in a working call, after which a relay path is lost. It covers an idle probe's interval.
	lossMargin = 12 * time.Second
	// latenessMargin replaces it if the path has failed in a working call, because its probes then follow each other quickly.
	latenessMargin = 2 * time.Second
	// fieldLossTimeout replaces both at the field peer, which must not close a path that the expert keeps.
	fieldLossTimeout = 30 * time.Second
	// connectMargin and ten round trips are what a ticket path gets to end a stall.
	connectMargin = 2 * time.Second
	// relayedTimeout is how long a call must be relayed before it needs a second relay path.
	relayedTimeout = 5 * time.Second
	// requestMargin and six round trips are what a relay gets to answer a request for a path.
	requestMargin = time.Second
	// refusalDelay is how long a relay that has refused or ignored a request for a path gets no other, unless the call stalls.
	refusalDelay = 10 * time.Second
	// recoveryRefusalDelay replaces it while the call is stalled.
	recoveryRefusalDelay = 2 * time.Second
	// generationCount expert instances have disjoint path IDs, so that the field peer confuses no paths of successive ones.
	generationCount = 2047
)

// pathKeeper decides which ticket paths the call has. The expert asks each relay for at most one.
type pathKeeper struct {
	config  *Config
	links   *linkSet
	monitor *monitor
	backoff *paths.Backoff
	// pathCount counts the paths that this instance has opened. relayedSince is 0 while the best route is direct.
	pathCount    wire.PathID
	relayedSince time.Duration
}

// inventory counts the relay paths that are not lost.
type inventory struct {
	grantedCount, ticketCount int
	// connectingUntil is when the newest ticket path has had its time to connect.
	connectingUntil time.Duration
	// unneeded is a ticket path to close, or 0.
	unneeded wire.PathID
}

func (k *pathKeeper) getConnectTimeout() time.Duration { return connectMargin + 10*k.monitor.RoundTrip }

// isLost reports whether path stays silent although the other peer is reachable.
func (k *pathKeeper) isLost(now time.Duration, path paths.Path) bool {
	m, heardAt := k.monitor, max(path.OpenedAt, path.AnsweredAt)
	switch {
	case !k.config.Role.ControlsRecovery():
		return m.workingSince != 0 && now-max(heardAt, m.workingSince) >= fieldLossTimeout+4*m.RoundTrip
	case m.workingSince != 0:
		// The probes of a route that has been silent for long are far apart, so one loss takes as long to repair.
		lateness, hasRoute := k.config.GetLateness(wire.PathID(path.Id))
		earlierLateness := max(lateness-(now-m.workingSince), 0)
		return now-max(heardAt, m.workingSince) >= lossMargin+4*m.RoundTrip ||
			hasRoute && lateness-earlierLateness >= latenessMargin+4*m.RoundTrip+earlierLateness
	}
	return m.hasMet(now) && now-max(heardAt, m.metAt) >= k.getConnectTimeout()
}

func (k *pathKeeper) takeInventory(now time.Duration) (result inventory) {
	var idle wire.PathID
	hasGrantedRoute := false
	for _, path := range k.config.Paths.IterateRelayPaths {
		switch id, isLost := wire.PathID(path.Id), k.isLost(now, path); {
		case !id.IsFromTicket() && !isLost:
			result.grantedCount++
			hasGrantedRoute = hasGrantedRoute || !path.Retired && now-path.AnsweredAt < lossMargin
		case !id.IsFromTicket():
		case isLost:
			result.unneeded = id
		default:
			result.ticketCount++
			result.connectingUntil = path.OpenedAt + k.getConnectTimeout()
			if id != k.monitor.BestPath && now >= result.connectingUntil {
				idle = id
			}
		}
	}
	if k.config.Role.ControlsRecovery() && k.monitor.hasRegistry(now) && k.monitor.workingSince != 0 && (hasGrantedRoute || !k.config.KeepsStandby) {
		result.unneeded = cmp.Or(result.unneeded, idle)
	}
	return result
}

// advance returns when a stalled call will need a path, or clock.Never.
func (k *pathKeeper) advance(now time.Duration) time.Duration {
	held := k.takeInventory(now)
	if held.unneeded != 0 {
		k.config.Paths.Close(held.unneeded)
		k.config.PathsChanged()
	}
	if !k.config.Role.ControlsRecovery() {
		return clock.Never
	}
	for _, l := range k.links.links {
		if l.path != 0 && !k.config.Paths.IsOpen(l.path) {
			k.releasePath(now, l)
			l.retryAt = now + recoveryRefusalDelay
		}
	}
	recoveryAt := max(k.monitor.getRecoveryTime(now), held.connectingUntil)
	k.requestPath(now, k.findNeed(now, held, now >= recoveryAt))
	if now < recoveryAt {
		return recoveryAt
	}
	return clock.Never
}

func (k *pathKeeper) findNeed(now time.Duration, held inventory, isStalled bool) wire.PathNeed {
	m := k.monitor
	if k.relayedSince = cmp.Or(k.relayedSince, now); m.Grant.GetPathKind(m.BestPath) != wire.PathKind_RELAY || m.workingSince == 0 {
		k.relayedSince = 0
	}
	switch count := held.grantedCount + held.ticketCount; {
	case held.ticketCount >= paths.MaxTicketPathCount || !k.backoff.AllowsCreation(now):
	case isStalled:
		return wire.PathNeed_RECOVERY_PATH
	case !k.config.KeepsStandby || m.workingSince == 0 || !m.lacksRegistry(now):
	case count < 2 && k.relayedSince != 0 && now-k.relayedSince >= relayedTimeout:
		return wire.PathNeed_SECOND_RELAY_PATH
	case count == 0:
		return wire.PathNeed_STANDBY_PATH
	}
	return wire.PathNeed_NO_PATH_NEED
}

// requestPath makes one relay know of need, and a second once the first has had its time to answer or has a queue.
func (k *pathKeeper) requestPath(now time.Duration, need wire.PathNeed) {
	askedCount, askedAt := 0, time.Duration(0)
	for _, l := range k.links.links {
		switch {
		case l.need <= wire.PathNeed_KEEP_PATH:
		case l.isOverdue(now, requestMargin+6*k.monitor.RoundTrip):
			k.skipRelay(now, l)
		default:
			k.links.setNeed(now, l, need)
			askedCount, askedAt = askedCount+1, l.askedAt
		}
	}
	if need != wire.PathNeed_NO_PATH_NEED && (askedCount == 0 || askedCount == 1 && now-askedAt >= 3*k.monitor.RoundTrip+answerMargin) {
		if l := k.selectRelay(now, need); l != nil {
			l.askedAt = now
			k.links.setNeed(now, l, need)
		}
	}
}

func (k *pathKeeper) skipRelay(now time.Duration, l *link) {
	if l.retryAt = now + refusalDelay; l.need == wire.PathNeed_RECOVERY_PATH {
		l.retryAt = now + recoveryRefusalDelay
	}
	k.releasePath(now, l)
}

// selectRelay prefers the nearest relay that answers. The field peer's ticket may omit it, so one at which that peer has been
// heard comes first, and one that has failed comes last. A standby must not share a relay with a path that works.
func (k *pathKeeper) selectRelay(now time.Duration, need wire.PathNeed) (selected *link) {
	getDistance := func(l *link) time.Duration {
		if l.isAnswering(now, 3*k.monitor.RoundTrip+answerMargin) {
			return l.roundTrip
		}
		return clock.Never
	}
	isBetter := func(a, b *link) bool {
		if hasPeer := a.hasPeer(now); hasPeer != b.hasPeer(now) {
			return hasPeer
		}
		return cmp.Or(cmp.Compare(getDistance(a), getDistance(b)), cmp.Compare(a.retryAt, b.retryAt)) < 0
	}
	for _, l := range k.links.links {
		isUsable := now >= l.retryAt || need == wire.PathNeed_RECOVERY_PATH && l.retryAt > now+recoveryRefusalDelay
		for relayID, path := range k.config.Paths.IterateRelayPaths {
			isUsable = isUsable && (relayID != l.relay.RelayId || need == wire.PathNeed_RECOVERY_PATH || k.isLost(now, path))
		}
		if isUsable && l.need == wire.PathNeed_NO_PATH_NEED && (selected == nil || isBetter(l, selected)) {
			selected = l
		}
	}
	return selected
}

// releasePath closes the path of l, if it has one, and withdraws its need.
func (k *pathKeeper) releasePath(now time.Duration, l *link) {
	if l.path != 0 {
		k.config.Paths.Close(l.path)
		k.config.PathsChanged()
	}
	k.links.setNeed(now, l, wire.PathNeed_NO_PATH_NEED)
}

func (k *pathKeeper) handleResponse(now time.Duration, l *link, response *wire.RendezvousResponse, generation uint64, isRemoteBrowser bool) {
	switch {
	case response.Sequence < l.needSequence && !l.refusesTicket:
	case l.need == wire.PathNeed_NO_PATH_NEED:
		l.releaseBy = 0
	case l.refusesTicket || response.Refusal != wire.TicketRefusal_NO_TICKET_REFUSAL:
		k.skipRelay(now, l)
	case l.path != 0:
		// The relay has restarted, or has not heard this peer for long.
		if response.Path == nil {
			k.releasePath(now, l)
		}
	case response.Path != nil:
		k.links.setNeed(now, l, wire.PathNeed_KEEP_PATH)
		k.requestPath(now, wire.PathNeed_NO_PATH_NEED)
		k.pathCount++
		k.backoff.RecordCreation(now)
		l.path = wire.FirstTicketPathID*wire.PathID(1+generation%generationCount) + k.pathCount%wire.FirstTicketPathID
		k.config.Paths.OpenTicketPath(now, l.buildPathConfig(l.path, response.Path.Username, response.Path.Password, isRemoteBrowser))
		k.config.PathsChanged()
	}
}
