package route

import (
	"time"

	"github.com/galewright/galewright/internal/peer/engine/bandwidth"
	"github.com/galewright/galewright/internal/platform/clock"
	"github.com/galewright/galewright/internal/wire"
)

const (
	// idleProbeInterval keeps a NAT binding of 30 s alive. Three routes then cost an uplink about 0.4 MB an hour.
	idleProbeInterval = 10 * time.Second
	// uplinkProbeInterval bounds the time between the probes of an uplink that delivers nothing in time.
	uplinkProbeInterval = time.Second
	// probeInterval applies to a route that has just stopped answering, and to all routes while the best one is late.
	probeInterval = 200 * time.Millisecond
	// outageProbeInterval applies while the other peer is not heard. Half of it adds to the mean freeze.
	outageProbeInterval = 70 * time.Millisecond
	// relayCheckInterval applies instead to the checks of a field peer. The expert's probes end its
	// outage, but only after a check has shown the relay a new address.
	relayCheckInterval = 35 * time.Millisecond
	// The time between probes grows to 1/probeBackoffDivisor of a route's silence,
	// and to 1/outageBackoffDivisor of an outage of all routes.
	probeBackoffDivisor  = 4
	outageBackoffDivisor = 256
	// A link carries reportSpacingSize bytes between two reports. They then take a
	// fifteenth of a narrow link, and more of them join its payload.
	reportSpacingSize = 1500
	// streamMargin is how much longer than its recent gaps a stream may pause before its receiver probes.
	// The probe's report then just proves the stall.
	streamMargin = minStallTimeout
)

// streamMonitor notices the end of the payload that the other peer sends.
type streamMonitor struct{ arrivedAt, longestGap time.Duration }

func (m *streamMonitor) addArrival(now time.Duration) {
	gap := now - m.arrivedAt
	if m.arrivedAt = now; gap < outageTimeout {
		m.longestGap = max(m.longestGap-gap/16, gap)
	}
}

func (m *streamMonitor) getTimeout() time.Duration { return m.longestGap + streamMargin }

// getReportSpacing returns the least time between the reports and probes on the route.
// If it carries nothing else, that is its queue, less what jitter commonly causes.
func (r *Route) getReportSpacing() time.Duration {
	if r.speechUntil > r.sentAt {
		// Speech has no bursts that would show the link's rate.
		return bandwidth.GetSendDuration(reportSpacingSize, r.Estimator.GetCapacity())
	}
	if !r.isIdle {
		return bandwidth.GetSendDuration(reportSpacingSize, r.Estimator.GetLinkRate())
	}
	return min(max(r.Estimator.GetStandingQueue()-reportInterval, 0), uplinkProbeInterval)
}

// getProbeSpacing returns the least time between probes, which is the queue in the direction of the reports.
// Otherwise late reports would cause probes, whose answers make the reports later.
func (t *Table) getProbeSpacing() time.Duration {
	if t.best == nil {
		return 0
	}
	if t.best.isIdle {
		return t.best.getReportSpacing()
	}
	return min(t.best.Estimator.GetReturnQueue()-reportInterval, uplinkProbeInterval)
}

// getOutageTime returns the time from which the silence of the other peer is suspect, or clock.Never.
func (t *Table) getOutageTime() time.Duration {
	quietAt := t.heardAt + t.stream.getTimeout()
	switch {
	case t.stream.arrivedAt > 0 && t.answeredAt < t.stream.arrivedAt+t.stream.getTimeout():
		return quietAt
	case t.best == nil:
		return clock.Never
	}
	return max(quietAt, t.best.getReportDueTime()+overdueTimeout)
}

// IsSearching reports whether all routes are being probed, because the other peer is not heard.
func (t *Table) IsSearching(now time.Duration) bool { return now == t.searchedAt && now > 0 }

// getProbeTime returns when the next probe of route is due, unless a packet arrives first.
func (t *Table) getProbeTime(route *Route) time.Duration {
	if route.probedAt == 0 {
		return route.getBudgetTime()
	}
	interval := idleProbeInterval
	if leader := route.uplink.leader; leader != nil && leader.delay >= overdueTimeout ||
		route.delay >= overdueTimeout && !route.IsOverdue() {
		interval = uplinkProbeInterval
	}
	if t.best != nil && route.GetCost() < t.best.GetCost() && route.getRankedLossRatio() > maxInheritedLoss/2 {
		// Only probes can show that the cheaper route has stopped losing packets.
		interval = probeInterval
	}
	if route.IsStream() && route.uplink.trial.isSearchingOvertaking(route.probedAt) {
		interval = min(interval, overtakingProbeInterval)
	}
	if max(route.probedAt, route.heardAt) < t.failedAt {
		// Another route has taken over before this one was probed.
		interval = probeInterval
	}
	if t.best != nil && t.best.IsOverdue() {
		interval = min(max(t.best.lateness/outageBackoffDivisor, probeInterval), uplinkProbeInterval)
	}
	if t.needsUplink(route) {
		interval = min(max(route.lateness/outageBackoffDivisor, probeInterval), interval)
	}
	probeAt := min(route.sentAt, route.answeredAt) + interval
	if dueAt := route.getReportDueTime(); dueAt != clock.Never {
		interval = min(max((route.probedAt-dueAt)/probeBackoffDivisor, probeInterval), interval)
		probeAt = max(dueAt+overdueTimeout, route.probedAt+interval)
	}
	probeAt = min(probeAt, t.audit.getProbeTime(route))
	return max(probeAt, route.probedAt+t.getProbeSpacing(), t.getHeldProbeTime(route), route.getBudgetTime())
}

// needsUplink reports whether route is silent on another uplink than the best route, which carries less than
// Config.MinVideoRate. The picture then stalls until a probe shows that route has returned.
func (t *Table) needsUplink(route *Route) bool {
	best := t.best
	return route.IsSilent() && best != nil && route.uplink != best.uplink &&
		best.mediaUntil > best.sentAt && best.Estimator.GetRate() < t.config.MinVideoRate
}

// getSearchTime returns when all routes are next probed together.
func (t *Table) getSearchTime() time.Duration {
	if t.best == nil {
		return clock.Never
	}
	interval := max(
		(t.searchedAt-t.heardAt)/outageBackoffDivisor,
		t.best.Estimator.GetRoundTrip()/10,
		outageProbeInterval,
	)
	if t.config.Role.IsMobile() && t.best.IsSilent() {
		interval = max(interval, probeInterval)
	}
	return max(t.getOutageTime(), t.searchedAt+min(max(interval, t.getProbeSpacing()), uplinkProbeInterval))
}

// getCheckTime returns when the relay routes are next checked between two searches, or clock.Never.
func (t *Table) getCheckTime() time.Duration {
	if !t.config.Role.IsMobile() || t.best == nil || !t.best.IsSilent() || t.searchedAt <= t.heardAt {
		return clock.Never
	}
	interval := max((t.searchedAt-t.heardAt)/outageBackoffDivisor, relayCheckInterval, t.getProbeSpacing())
	if t.isSendingBlind {
		interval = max(interval, outageProbeInterval)
	}
	if interval > outageProbeInterval || t.HasHeldPackets(t.searchedAt, t.best) {
		// They would save little, and fill a link that holds its packets.
		return clock.Never
	}
	return max(t.checkedAt, t.searchedAt) + interval
}

// StartProbes precedes the calls of TakeProbe at one instant.
func (t *Table) StartProbes(now time.Duration) {
	if now >= t.getSearchTime() {
		t.searchedAt = now
	} else if now >= t.getCheckTime() {
		t.checkedAt = now
	}
}

// TakeProbe reports whether a probe of route is due, and whether the transport should verify the route first.
func (t *Table) TakeProbe(now time.Duration, route *Route) (isDue, needsCheck bool) {
	searchedAt := t.searchedAt
	if route != t.routes[0] && !t.config.Role.IsMobile() {
		// A long outage most likely ends on the route that was in use, so the others skip every second search.
		searchedAt -= min(max(searchedAt-t.heardAt, 0)*3/2/outageBackoffDivisor, uplinkProbeInterval/2)
	}
	isSearched := route.probedAt < searchedAt && now >= max(t.getHeldProbeTime(route), route.getBudgetTime())
	if isDue = isSearched || now >= t.getProbeTime(route); isDue {
		route.probedAt = max(now, 1)
		needsCheck = (t.IsSearching(now) || route.lateness >= 2*overdueTimeout) && !t.isSlowLinkAnswering(now, route)
	} else {
		needsCheck = now == t.checkedAt && route.path.Kind == wire.PathKind_RELAY && route.uplink.budget.emptyAt <= now
	}
	if needsCheck {
		route.uplink.budget.spendSize(now, checkSize)
	}
	return isDue, needsCheck
}

// GetDeadline returns when a probe, a report or a new ranking is next due.
func (t *Table) GetDeadline(now time.Duration) time.Duration {
	deadline := min(t.getSearchTime(), t.getCheckTime())
	for _, route := range t.routes {
		deadline = min(deadline, t.getProbeTime(route))
		if t.best != nil && t.best.IsOverdue() && t.best.lateness < outageTimeout && !route.IsOverdue() {
			deadline = min(deadline, now+switchCost)
		}
		if dueAt := route.getReportDueTime(); !route.isIdle && dueAt != clock.Never && dueAt+overdueTimeout > now {
			deadline = min(deadline, dueAt+overdueTimeout)
		}
	}
	for _, arrivals := range t.arrivals {
		deadline = min(deadline, arrivals.dueAt)
	}
	return deadline
}

// ReportScope selects the reports that a packet carries.
type ReportScope uint8

// Each scope includes the one before it.
const (
	// DueReports cannot wait.
	DueReports ReportScope = iota
	// PendingReports have any unreported arrival.
	PendingReports
	// AllReports cover every route in use. One without news proves that nothing has arrived.
	AllReports
)

// AppendReporters appends the arrivals that a packet on via reports to reporters.
func (t *Table) AppendReporters(
	reporters []*Arrivals,
	now time.Duration,
	via *Route,
	scope ReportScope,
) []*Arrivals {
	for _, arrivals := range t.arrivals {
		if scope == DueReports && now < arrivals.dueAt || len(arrivals.report.Ranges) == 0 {
			continue
		}
		if t.getReturnRoute(arrivals) == via && arrivals.dueAt != clock.Never ||
			scope == AllReports && (arrivals.route == via || now < arrivals.activeUntil) {
			reporters = append(reporters, arrivals)
		}
	}
	return reporters
}

// getReturnRoute returns the route that arrivals describes, unless that one has stopped answering.
func (t *Table) getReturnRoute(arrivals *Arrivals) *Route {
	if arrivals.route.IsOverdue() && t.best != nil && !t.best.IsOverdue() {
		return t.best
	}
	return arrivals.route
}

// AppendReport appends the encoded report of arrivals for a packet on via to buffer.
// A copy on another route, which may have failed, does not replace the report that is due.
func (t *Table) AppendReport(buffer []byte, now time.Duration, via *Route, arrivals *Arrivals) []byte {
	if via == t.getReturnRoute(arrivals) {
		arrivals.dueAt, arrivals.reportedAt, arrivals.hasGap = clock.Never, now, false
	}
	return arrivals.appendReport(buffer, now)
}

// AcceptProbe reports whether the probe that arrivals has just recorded gets an answer of its own. While
// no route delivers, this peer's probes carry the answers, because more packets would lengthen a stalled queue.
func (t *Table) AcceptProbe(now time.Duration, arrivals *Arrivals) bool {
	isOverdue := func(route *Route) bool { return route != nil && now-route.getReportDueTime() >= overdueTimeout }
	if isOverdue(arrivals.route) && isOverdue(t.best) {
		arrivals.dueAt = max(now, arrivals.reportedAt+probeInterval)
		return false
	}
	// The probes that a queue has held arrive together, and need one answer.
	spacing := max(arrivals.route.getReportSpacing(), reportInterval)
	if arrivals.answeredAt > 0 && now < arrivals.answeredAt+spacing {
		arrivals.dueAt = max(now, arrivals.reportedAt+maxReportSpacing)
		return false
	}
	arrivals.answeredAt = now
	return true
}
