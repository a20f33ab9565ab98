package route

// This file limits what an uplink spends on finding and watching routes: the probes of spare routes and their
// answers, the transport's checks and the search for the MTU. All of it waits in the same queue as the picture.
// journal/uplink-budget.md has the measurements.

import (
	"time"

	"github.com/galewright/galewright/internal/peer/engine/bandwidth"
)

const (
	// controlShare is the part of the uplink's rate that this traffic may take while that is below throttledRate.
	// controlBurstSize may leave at once.
	controlShare     = 0.1
	controlBurstSize = 800
	// maxControlDebt bounds the wait after answers, which the budget counts but does not refuse.
	maxControlDebt = time.Second
	// probeSize is that of a probe with its control and its headers, and checkSize that of a check of the transport.
	probeSize, checkSize = 170, 110
)

// controlBudget is a leaky bucket for the control traffic of one uplink. The zero value has no limit.
type controlBudget struct {
	// rate is in bits per second.
	rate float64
	// emptyAt is when the bytes that were spent have drained.
	emptyAt time.Duration
	// spareCount counts the spare routes over UDP, and streamCount the others.
	spareCount, streamCount int
	incoming                incomingMeter
	// reportSpacing is the least time between the reports of one route.
	reportSpacing time.Duration
}

func (b *controlBudget) getDuration(size int) time.Duration {
	if b.rate == 0 {
		return 0
	}
	return bandwidth.GetSendDuration(float64(size), b.rate)
}

func (b *controlBudget) spendSize(now time.Duration, size int) {
	b.emptyAt = min(max(b.emptyAt, now)+b.getDuration(size), now+b.getDuration(controlBurstSize)+maxControlDebt)
}

// getFreeTime returns from when the budget has room.
func (b *controlBudget) getFreeTime() time.Duration {
	return b.emptyAt - b.getDuration(controlBurstSize)
}

// usesStream reports whether either peer reaches the relay over TCP or TLS.
func (r *Route) usesStream() bool { return r.IsStream() || r.info.HasRemoteStream }

// isSpare reports whether r stands by for another route between the same two uplinks.
func (r *Route) isSpare() bool {
	leader := r.uplink.leader
	return leader != nil && leader != r && r.sharesUplinks(leader)
}

// updateBudget follows the selection of the leader of uplink. On a slow or fading link, the budget falls with that
// route's rate. An outage brings no report, so the search for its end keeps the budget.
func (t *Table) updateBudget(now time.Duration, uplink *uplink) {
	budget := &uplink.budget
	budget.rate, budget.spareCount, budget.streamCount, budget.reportSpacing = 0, 0, 0, 0
	if uplink.leader == t.best && t.IsBacklogged(now) {
		budget.reportSpacing = backloggedReportSpacing
	}
	if uplink.leader == nil || uplink.leader.answeredAt == 0 {
		return
	}
	rate := uplink.leader.Estimator.GetLinkRate()
	if uplink.leader.hasSlowLink() || uplink.leader.Estimator.IsIntermittent() {
		rate = uplink.leader.Estimator.GetRate()
	}
	if rate = min(rate, budget.incoming.getRate()); rate >= throttledRate {
		budget.emptyAt = 0
		return
	}
	budget.rate = controlShare * rate
	for _, route := range t.routes {
		switch {
		case route.uplink != uplink || !route.isSpare():
		case route.usesStream():
			budget.streamCount++
		default:
			budget.spareCount++
		}
	}
}

// IsScarce reports whether the uplink of the best route is slow, and not only in a fade.
func (t *Table) IsScarce(now time.Duration) bool {
	return t.best != nil && (t.best.hasSlowLink() || t.best.IsNarrow(now)) && !t.best.uplink.hasFaded
}

// getBudgetTime returns when the budget allows the next probe of r. Each spare route over UDP gets an equal share. The
// streams have one share between them, because each pair of protocols on each path is a route, and they fail alike.
func (r *Route) getBudgetTime() time.Duration {
	budget := &r.uplink.budget
	if !r.isSpare() || budget.rate == 0 {
		return 0
	}
	if r.probedAt == 0 {
		return budget.getFreeTime()
	}
	interval := budget.getDuration(probeSize * (budget.spareCount + min(budget.streamCount, 1)))
	if r.usesStream() {
		interval *= time.Duration(budget.streamCount)
	}
	return max(r.probedAt+interval, budget.getFreeTime())
}
