package route

// This file tells an outage, which loses the packets in flight, from a pause, which only holds them.

import (
	"time"

	"github.com/galewright/galewright/internal/peer/engine/bandwidth"
	"github.com/galewright/galewright/internal/peer/engine/dataplane/packet"
)

// HandleSequence precedes the records of a packet. If none is missing before it, the link has at most paused.
func (t *Table) HandleSequence(now time.Duration, arrivals *Arrivals, header packet.Header) {
	route := arrivals.route
	if len(arrivals.report.Ranges) == 0 && route.IsOverdue() {
		// The other peer has opened a route to a new address of this one. That explains the missing packets.
		route.history.outageEnd = route.history.packets.GetEnd()
	}
	isContiguous := len(arrivals.report.Ranges) > 0 && header.Sequence == arrivals.report.GetEnd()
	// The first probe after a short outage of a route in use may have no lost predecessor.
	// On a fading link, the probes during a pause of the uplink are further apart than resetTimeout.
	isPause := route.IsSilent() || route.lateness >= outageTimeout && t.IsFading(now)
	if isContiguous && (header.Mode != packet.Probe || isPause || route.isIdle) {
		route.heardAt = now
	}
}

// noteOutage precedes anything that may end an outage, so that every route can be reset shortly after it.
func (t *Table) noteOutage(now time.Duration) {
	if now-t.answeredAt >= resetTimeout {
		t.outageAt = now
	}
}

// detectOutageEnd trusts the first packet that route brings after an outage of all
// routes. That saves the round trip of a probe. A long queue explains a silence without an outage.
func (t *Table) detectOutageEnd(now time.Duration, route *Route) {
	t.noteOutage(now)
	if now-t.outageAt < outageTimeout && route.Estimator.GetStandingQueue() < 2*outageTimeout &&
		now-route.heardAt >= route.getOutageSilence() && now-route.getReportDueTime() >= resetTimeout {
		route.resetAfterOutage(now)
		if t.isSendingBlind {
			route.measuredSince = now + resetTimeout
		}
	}
}

// HandleRouteCheck records a round trip of the transport's own, which ends an outage as a packet does.
func (t *Table) HandleRouteCheck(now time.Duration, key Key) {
	if route := t.FindRoute(key); route != nil {
		t.detectOutageEnd(now, route)
		route.heardAt = now
	}
}

// getReportDelay returns how much longer than usual report has taken.
func (r *Route) getReportDelay(now time.Duration, report *packet.Report) time.Duration {
	return now - r.Estimator.GetPassedTime(report.SentAt) - r.Estimator.GetRoundTrip()
}

// hasKeptPackets reports whether the first report after a silence shows that the packets in flight
// have survived. Either the link has held the report in a queue, or it has lost only reports.
func (r *Route) hasKeptPackets(now time.Duration, report *packet.Report) bool {
	roundTrip, start, end := r.Estimator.GetRoundTrip(), r.history.flightStart, report.GetEnd()
	if r.getReportDelay(now, report) > overdueTimeout && r.answeredAt > 0 {
		return true
	}
	var arrivedCount uint64
	for _, span := range report.Ranges {
		arrivedCount += max(span.End, start) - max(span.Start, start)
	}
	newest := r.history.packets.FindEntry(end - 1)
	silenceStart := r.heardAt - roundTrip/2 - 2*max(r.Estimator.GetStandingQueue()-resetTimeout, 0)
	return newest != nil && start+2*arrivedCount > end &&
		newest.sentAt > max(silenceStart+overdueTimeout, now-roundTrip-SilenceTimeout)
}

// refutesOutage reports whether a packet that resetAfterOutage gave up has arrived after all, because the link had held it.
func (r *Route) refutesOutage(report *packet.Report) bool {
	end, count := report.GetEnd(), len(report.Arrivals)
	newest := r.history.packets.FindEntry(end - 1)
	return newest != nil && count > 0 && r.history.arrivedEnd < end && end <= r.history.flightStart &&
		r.Estimator.GetPassedTime(report.Arrivals[count-1])-newest.sentAt >= resetTimeout
}

// resetAfterOutage treats the route as working, and everything in flight as lost in an outage.
func (r *Route) resetAfterOutage(now time.Duration) {
	r.history.markPayloadsLost(AllPayloads)
	r.history.forgetFlight()
	// The longer the outage, the less the link that returns has in common with the earlier one.
	r.Estimator.Restart(restartShare * min(idleTimeout.Seconds()/(now-r.answeredAt).Seconds(), 1))
	r.pacer, r.isStalled = pacer{}, false
	r.resumedAt, r.peerProbedAt = now, now
}

// GetUnreportedTime returns for how long, beyond the round trip, no report has described the packets in flight.
func (r *Route) GetUnreportedTime(now time.Duration) time.Duration {
	if r.history.inFlightSize == 0 {
		return 0
	}
	describedAt := max(r.history.inFlightSince, r.Estimator.GetPassedTime(r.history.summary.SentAt))
	if !r.Estimator.IsIntermittent() && r.Estimator.GetStandingQueue() < outageTimeout {
		// A late report of a steady link still describes it.
		describedAt += r.Estimator.GetReturnQueue()
	}
	return now - describedAt - r.Estimator.GetRoundTrip()
}

// MayLackOnlyReports reports whether the route was silent at the last ranking, on a link whose directions
// pause separately or whose reports queue, and no recent report has shown that its packets are held.
func (r *Route) MayLackOnlyReports() bool { return r.mayLackOnlyReports }

// GetResumedRate returns the capacity of a route that has recently resumed after a pause and has a short queue, or 0.
func (r *Route) GetResumedRate(now time.Duration) float64 {
	capacity := r.Estimator.GetCapacity()
	drainTime := bandwidth.GetSendDuration(float64(r.history.inFlightSize), capacity) - r.Estimator.GetRoundTrip()
	heldTime := r.Estimator.GetPassedTime(r.history.summary.SentAt) - r.history.inFlightSince
	if now-r.pausedAt > idleTimeout || drainTime > outageTimeout || r.lateness > resetTimeout ||
		r.history.inFlightSize > 0 && heldTime > SilenceTimeout {
		return 0
	}
	return capacity
}
