package route

import (
	"slices"
	"time"

	"github.com/galewright/galewright/internal/peer/engine/bandwidth"
	"github.com/galewright/galewright/internal/platform/clock"
	"github.com/galewright/galewright/internal/wire"
)

const (
	// auditScanInterval is the period at which the relay paths are checked for a sign of a fault.
	auditScanInterval = 100 * time.Millisecond
	// An audit keeps one route of each path sending every auditProbeInterval. It counts for auditDuration, after
	// a round trip and auditSettleTime in which the reports on earlier packets arrive.
	auditProbeInterval, auditSettleTime, auditDuration = 100 * time.Millisecond, 300 * time.Millisecond, 3 * time.Second
	// The next audit waits this long after a faulty path, so that a leader hears of it again in each window; after any other result.
	faultyAuditPause, auditPause = 2 * time.Second, 15 * time.Second
	// minAuditLostCount matters on a route that has held packets, which gets few probes.
	minAuditLostCount = 3
	// minAuditPacketCount is half of the probes. Fewer do not show that a path works.
	minAuditPacketCount = int(auditDuration / auditProbeInterval / 2)
	// A path is faulty if it loses over impairedLossRatio, and lossExcessFactor times as much as a working one.
	lossExcessFactor, maxWorkingLossRatio = 3, 0.1
	// It is also faulty if its one-way delay has risen by maxDelayIncrease against that one's, or exceeds it by maxExcessDelay.
	maxDelayIncrease, maxExcessDelay = 200 * time.Millisecond, 500 * time.Millisecond
	// routeTimeout and ten round trips are the time in which a relay path should get its first route.
	routeTimeout = 5 * time.Second
)

// deliveryRecord counts all packets of a route, whereas its loss ratio omits probes.
type deliveryRecord struct {
	// arrivedCount of the first packetCount packets are known to have arrived.
	packetCount, arrivedCount int
	// checkedLostCount is the number of losses that are no reason for another audit.
	checkedLostCount int
	// transitTime is the newest one-way delay, plus the offset of the peers' clocks. minTransitTime is the least ever.
	transitTime, minTransitTime time.Duration
	hasTransitTime              bool
}

func (d *deliveryRecord) addReport(summary *bandwidth.Report, arrivedEnd uint64) {
	d.packetCount, d.arrivedCount = int(arrivedEnd), d.arrivedCount+summary.PacketCount-summary.LostCount
	for _, sample := range summary.Samples {
		if d.transitTime = sample.ArrivedAt - sample.SentAt; !d.hasTransitTime || d.transitTime < d.minTransitTime {
			d.minTransitTime, d.hasTransitTime = d.transitTime, true
		}
	}
}

func (d *deliveryRecord) countLost() int { return d.packetCount - d.arrivedCount }

// isSlowerThan accepts a constant excess that a detour between regions explains.
func (d *deliveryRecord) isSlowerThan(other *deliveryRecord) bool {
	excess := d.transitTime - other.transitTime
	increase := excess - max(d.minTransitTime-other.minTransitTime, 0)
	return d.hasTransitTime && other.hasTransitTime && (increase >= maxDelayIncrease || excess >= maxExcessDelay)
}

type auditedPath struct {
	path *wire.Path
	// route is nil if the path has none.
	route *Route
	// initial is its record when the count began. fastest is the one with the least transitTime since.
	initial, fastest deliveryRecord
}

// countOutcomes returns the packets that reports have covered since the count began, and the lost ones among them.
func (p auditedPath) countOutcomes() (packetCount, lostCount int) {
	if p.route == nil {
		return 0, 0
	}
	return p.route.delivery.packetCount - p.initial.packetCount, p.route.delivery.countLost() - p.initial.countLost()
}

func (p auditedPath) isWorseThan(other auditedPath) bool {
	packetCount, lostCount := p.countOutcomes()
	otherPacketCount, otherLostCount := other.countOutcomes()
	lossRatio, otherRatio := float64(lostCount)/float64(max(packetCount, 1)), float64(otherLostCount)/float64(max(otherPacketCount, 1))
	isLossy := lostCount >= minAuditLostCount && lossRatio > impairedLossRatio && lossRatio >= lossExcessFactor*otherRatio
	return otherPacketCount >= minAuditPacketCount && otherRatio <= maxWorkingLossRatio &&
		(packetCount == 0 || isLossy || p.fastest.isSlowerThan(&other.fastest))
}

// relayAudit tells a fault of a relay from one of the peers' links, by sending on all paths at the same time.
type relayAudit struct {
	// paths is empty between audits. It is counted from countedFrom.
	paths               []auditedPath
	countedFrom, nextAt time.Duration
	// faultyPath is the result of the last audit.
	faultyPath wire.PathID
	// routelessPath is a relay path that has had no route since routelessSince.
	routelessPath  wire.PathID
	routelessSince time.Duration
}

func (a *relayAudit) getProbeTime(route *Route) time.Duration {
	isAudited := slices.ContainsFunc(a.paths, func(audited auditedPath) bool { return audited.route == route })
	if !isAudited || route.sentAt > a.countedFrom+auditDuration {
		return clock.Never
	}
	return route.sentAt + auditProbeInterval
}

// AuditRelays returns a relay path that has just proved lossy or slow beside the other paths, or 0.
func (t *Table) AuditRelays(now time.Duration) wire.PathID {
	a := &t.audit
	if now < a.nextAt {
		return 0
	}
	wasSkipped := now-a.nextAt > outageTimeout
	a.nextAt = now + auditScanInterval
	switch {
	case len(a.paths) == 0:
		t.startAuditIfDue(now)
	case wasSkipped || now-t.heardAt >= outageTimeout || slices.ContainsFunc(a.paths, t.hasChangedRoute):
		a.paths, a.nextAt = nil, now+faultyAuditPause
	case now < a.countedFrom+auditDuration:
		a.samplePaths(now)
	default:
		a.faultyPath, a.paths, a.nextAt = a.findFaultyPath(), nil, now+auditPause
		if a.faultyPath != 0 {
			a.nextAt = now + faultyAuditPause
		}
		return a.faultyPath
	}
	return 0
}

func (t *Table) hasChangedRoute(audited auditedPath) bool {
	if audited.route == nil {
		return t.selectAuditRoute(audited.path) != nil
	}
	// A budget withholds probes.
	return t.FindRoute(audited.route.Key) != audited.route || audited.route.uplink.budget.rate != 0
}

// startAuditIfDue spares a link that is narrow or has a queue, on which probes would cost pictures.
func (t *Table) startAuditIfDue(now time.Duration) {
	best := t.best
	if best == nil || best.delay >= overdueTimeout || best.IsNarrow(now) || best.uplink.budget.rate != 0 ||
		now-t.answeredAt >= SilenceTimeout || len(t.paths) < 2 ||
		!slices.ContainsFunc(t.paths, func(path *wire.Path) bool { return t.mayBeFaulty(now, path) }) {
		return
	}
	t.audit.countedFrom = now + best.Estimator.GetRoundTrip() + auditSettleTime
	for _, path := range t.paths {
		t.audit.paths = append(t.audit.paths, auditedPath{path: path, route: t.selectAuditRoute(path)})
	}
	t.audit.samplePaths(now)
}

func (t *Table) mayBeFaulty(now time.Duration, path *wire.Path) bool {
	if path.Kind != wire.PathKind_RELAY || path.Retired {
		return false
	}
	a, id, route := &t.audit, wire.PathID(path.Id), t.selectAuditRoute(path)
	if route == nil {
		if a.routelessPath < id {
			a.routelessPath, a.routelessSince = id, now
		}
		return now-a.routelessSince >= routeTimeout+10*t.best.Estimator.GetRoundTrip()
	}
	record := &route.delivery
	hasNewLoss := record.countLost() > record.checkedLostCount
	if record.checkedLostCount = record.countLost(); now-route.openedAt < auditDuration {
		return false
	}
	isLossy := hasNewLoss && (route.isIdle || route.GetLossRatio() > impairedLossRatio)
	// A queue of the peers' links delays both routes, so only a later packet of the best one is a comparison.
	bestSentAt := t.best.history.arrivedSentAt
	isOvertaken := route.history.inFlightSize > 0 && bestSentAt > route.history.inFlightSince+outageTimeout
	isSlow := now-route.answeredAt < outageTimeout && bestSentAt >= route.history.arrivedSentAt && record.isSlowerThan(&t.best.delivery)
	return id == a.faultyPath || isLossy || isOvertaken || isSlow
}

// selectAuditRoute returns the route of path that is most like the best one, or nil.
func (t *Table) selectAuditRoute(path *wire.Path) (selected *Route) {
	best, minDifference := t.best, 0
	for _, route := range t.routes {
		if route.Key.Path != wire.PathID(path.Id) || best == nil {
			continue
		}
		difference := 0
		for _, differs := range []bool{
			route.uplink != best.uplink || route.remoteUplinkIndex != best.remoteUplinkIndex,
			route.IsStream() != best.IsStream() || route.info.HasRemoteStream != best.info.HasRemoteStream,
		} {
			if difference *= 2; differs {
				difference++
			}
		}
		if selected == nil || difference < minDifference || difference == minDifference && route.score < selected.score {
			selected, minDifference = route, difference
		}
	}
	return selected
}

func (a *relayAudit) samplePaths(now time.Duration) {
	for index := range a.paths {
		audited := &a.paths[index]
		if audited.route == nil {
			continue
		}
		current := audited.route.delivery
		if now < a.countedFrom {
			audited.initial, audited.fastest = current, current
		} else if current.transitTime < audited.fastest.transitTime {
			audited.fastest = current
		}
		audited.route.delivery.checkedLostCount = current.countLost()
	}
}

// findFaultyPath returns the only relay path that is worse than a working one, or 0. Several point to the peers' networks.
func (a *relayAudit) findFaultyPath() (faulty wire.PathID) {
	for _, audited := range a.paths {
		if audited.path.Kind != wire.PathKind_RELAY || audited.path.Retired || !slices.ContainsFunc(a.paths, audited.isWorseThan) {
			continue
		}
		if faulty != 0 {
			return 0
		}
		faulty = wire.PathID(audited.path.Id)
	}
	return faulty
}
