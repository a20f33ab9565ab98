package route

import (
	"cmp"
	"slices"
	"time"

	"github.com/galewright/galewright/internal/peer/engine/bandwidth"
	"github.com/galewright/galewright/internal/peer/engine/dataplane/packet"
	"github.com/galewright/galewright/internal/peer/transport"
	"github.com/galewright/galewright/internal/platform/clock"
	"github.com/galewright/galewright/internal/wire"
)

const (
	// maxArrivalsCount bounds the remembered routes of the other peer.
	maxArrivalsCount = 64
	// resetTimeout is the time without any answer after which one packet of the other peer ends an outage.
	resetTimeout = 300 * time.Millisecond
	// outageTimeout is the delay or pause from which a route counts as failed rather than slow.
	outageTimeout = 500 * time.Millisecond
)

// Config is fixed for the life of a Table.
type Config struct {
	Role    wire.Role
	Resolve Resolver
	// MinVideoRate is the minimum bitrate of the video that this peer sends.
	MinVideoRate float64
	// DisableStandbys keeps payload off the paths that are not in use.
	DisableStandbys bool
	// GetPossibleSleep returns the total time for which the clock may have stopped. It may be nil.
	GetPossibleSleep func() time.Duration
}

// Table holds the routes of one peer in both directions.
type Table struct {
	config   Config
	paths    []*wire.Path
	routes   []*Route
	uplinks  []*uplink
	arrivals []*Arrivals
	// uplinkCosts holds the costs that the application has set, by the name of the uplink.
	uplinkCosts map[string]wire.UplinkCost
	// preferredBackup names the backup that precedes the others, or is empty.
	preferredBackup string
	// best is the best ranked route, or nil. leaders holds the best one of each uplink,
	// and fileLeaders those that carry files.
	best                 *Route
	leaders, fileLeaders []*Route
	// These times are the newest of all routes.
	heardAt, answeredAt, reachedAt, outageAt, searchedAt, checkedAt time.Duration
	// failedAt is the due time of the newest report that was overdue on the best route.
	failedAt                     time.Duration
	stream                       streamMonitor
	sleep                        sleepMonitor
	audit                        relayAudit
	canSendBlind, isSendingBlind bool
	essentialRate                float64
	// hasMediaElsewhere is set by SetMediaElsewhere.
	hasMediaElsewhere bool
}

// NewTable returns a Table without paths.
func NewTable(config Config) *Table {
	return &Table{
		config: config, uplinkCosts: map[string]wire.UplinkCost{}, sleep: sleepMonitor{getPossibleSleep: config.GetPossibleSleep},
	}
}

// SetPaths replaces the open paths, and removes the routes of all others.
func (t *Table) SetPaths(paths []*wire.Path) {
	t.paths = append(t.paths[:0], paths...)
	for _, route := range slices.Clone(t.routes) {
		if !t.attachPath(route) {
			t.RemoveRoute(route.Key)
		}
	}
}

// attachPath applies the route's path, and reports whether it is open.
func (t *Table) attachPath(route *Route) bool {
	index := slices.IndexFunc(t.paths, func(path *wire.Path) bool { return wire.PathID(path.Id) == route.Key.Path })
	if index >= 0 {
		route.path = t.paths[index]
		t.applyGrant(route)
	}
	return index >= 0
}

// applyGrant gives route its part of the path's rate, which the routes in use share.
func (t *Table) applyGrant(route *Route) {
	count := uint64(1)
	for _, other := range t.routes {
		isInUse := other.payloadSentAt > route.sentAt-outageTimeout && !other.isIdle
		if other != route && other.Key.Path == route.Key.Path && isInUse {
			count++
		}
	}
	route.Estimator.SetGrant(float64(route.path.StartRate), float64(route.path.MaxRate/count))
}

// AddRoute adds a route of an open path. The transport has just heard the other peer on it.
func (t *Table) AddRoute(now time.Duration, path wire.PathID, info transport.Route) {
	if t.sleep.hasSleptSince(now, now-info.RoundTrip) {
		info.RoundTrip = 0
	}
	var bestRoundTrip time.Duration
	if t.best != nil {
		bestRoundTrip = t.best.Estimator.GetRoundTrip()
	}
	route := &Route{
		Key: Key{path, info.ID}, Estimator: bandwidth.NewEstimator(now, info.RoundTrip, bestRoundTrip), info: info,
		history: sendHistory{path: path, resolve: t.config.Resolve},
		mtu:     newMTUSearch(info.Overhead), openedAt: now, heardAt: now, peerProbedAt: now,
		isIdle: true, minRoundTrip: cmp.Or(info.RoundTrip, clock.Never),
	}
	if t.FindRoute(route.Key) != nil || !t.attachPath(route) {
		return
	}
	if route.IsStream() {
		route.Estimator.MarkStream()
	}
	route.uplink = t.acquireUplink(info.Uplink, info.Cost)
	if now < route.uplink.lastingUntil {
		route.Estimator.InheritRate(route.uplink.lastingRate)
	}
	t.routes = append(t.routes, route)
	t.updateRankedCosts()
	route.uplink.trial.handleNewRoute(now, route)
}

// RemoveRoute forgets a route. Its payloads in flight are lost.
func (t *Table) RemoveRoute(key Key) {
	route := t.FindRoute(key)
	if route == nil {
		return
	}
	route.history.markPayloadsLost(AllPayloads)
	t.routes = slices.DeleteFunc(t.routes, func(other *Route) bool { return other == route })
	t.arrivals = slices.DeleteFunc(t.arrivals, func(arrivals *Arrivals) bool { return arrivals.route == route })
	if route.uplink.leader == route {
		route.uplink.leader = nil
	}
	if t.best == route {
		t.best = nil
	}
	t.releaseUplink(route.uplink)
	t.updateRankedCosts()
}

// FindRoute returns the route with key, or nil.
func (t *Table) FindRoute(key Key) *Route {
	for _, route := range t.routes {
		if route.Key == key {
			return route
		}
	}
	return nil
}

// GetRoutes returns all routes. The caller must not modify the slice. The first
// has brought the newest payload, so that its probe precedes those of the others.
func (t *Table) GetRoutes() []*Route { return t.routes }

// MarkPayloadsLost resolves the payloads of scope that are in flight as lost.
func (t *Table) MarkPayloadsLost(scope Scope) {
	for _, route := range t.routes {
		route.history.markPayloadsLost(scope)
		if scope&Urgent != 0 {
			route.pacer = pacer{}
		}
	}
}

// GetTimes returns when any packet last arrived, when a report last showed progress, and when the newest reported packet left.
func (t *Table) GetTimes() (heardAt, answeredAt, reachedAt time.Duration) {
	return t.heardAt, t.answeredAt, t.reachedAt
}

// GetAnsweredAt returns when a report last showed progress on a route of path, or 0.
func (t *Table) GetAnsweredAt(path wire.PathID) (answeredAt time.Duration) {
	for _, route := range t.routes {
		if route.Key.Path == path {
			answeredAt = max(answeredAt, route.answeredAt)
		}
	}
	return answeredAt
}

// GetArrivals returns the record of the other peer's route on which a packet with header has reached route.
func (t *Table) GetArrivals(route *Route, header packet.Header) *Arrivals {
	for _, arrivals := range t.arrivals {
		if report := &arrivals.report; report.Route == header.Route && report.Path == route.Key.Path {
			if len(report.Ranges) == 0 || header.Sequence >= report.GetEnd() {
				arrivals.route = route
			}
			return arrivals
		}
	}
	if len(t.arrivals) == maxArrivalsCount {
		oldest := slices.MinFunc(t.arrivals, func(a, b *Arrivals) int { return cmp.Compare(a.arrivedAt, b.arrivedAt) })
		t.arrivals = slices.DeleteFunc(t.arrivals, func(other *Arrivals) bool { return other == oldest })
	}
	report := packet.Report{Path: route.Key.Path, Route: header.Route}
	t.arrivals = append(t.arrivals, &Arrivals{route: route, report: report, dueAt: clock.Never})
	return t.arrivals[len(t.arrivals)-1]
}

// HandleReport applies a report that has arrived on via. It ignores one about an unknown route.
func (t *Table) HandleReport(now time.Duration, via *Route, report *packet.Report) error {
	route := t.FindRoute(Key{report.Path, transport.RouteID(report.Route)})
	if route == nil {
		return nil
	}
	if err := route.history.validateReport(now, report); err != nil {
		return err
	}
	t.noteOutage(now)
	if route == via && now-route.heardAt >= resetTimeout {
		if !route.hasKeptPackets(now, report) {
			t.detectOutageEnd(now, route)
		}
		route.heardAt = now
	}
	if !route.reports.acceptReport(now, report) {
		return nil
	}
	mayBeSlower := route.IsOverdue() || route.minRoundTrip == clock.Never
	if route == via && route != t.best && mayBeSlower && route.arrivedAt != 0 {
		route.Estimator.AddReturnTime(now, report.SentAt)
	}
	t.applyGrant(route)
	route.handleReport(now, report, via, t.getDemand(now, route), &t.sleep)
	t.answeredAt, t.reachedAt = max(t.answeredAt, route.answeredAt), max(t.reachedAt, route.history.arrivedSentAt)
	return nil
}

// HandlePacket records a datagram of size bytes, after its reports have been applied.
func (t *Table) HandlePacket(now time.Duration, route *Route, header packet.Header, size int) {
	t.detectOutageEnd(now, route)
	// A long queue separates the probes that were sent together, so their order proves nothing.
	if header.IsSearching && route.lateReportAt != now {
		route.peerProbedAt = now
	}
	route.heardAt, t.heardAt = now, now
	route.remoteCost, route.remoteUplinkIndex = min(header.Cost, wire.CostMetered), header.UplinkIndex
	route.uplink.budget.incoming.addPacket(now, size+route.info.Overhead)
	route.receivedBytes += uint64(size + route.info.Overhead)
}

// HandlePayload records that the newest packet of arrivals belongs to a stream, so that more are expected.
func (t *Table) HandlePayload(now time.Duration, arrivals *Arrivals) {
	arrivals.activeUntil = now + maxFlightTime
	t.stream.addArrival(now)
	if t.routes[0] != arrivals.route {
		index := slices.Index(t.routes, arrivals.route)
		t.routes[0], t.routes[index] = t.routes[index], t.routes[0]
	}
}
