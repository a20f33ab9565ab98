package route

import (
	"math"
	"slices"
	"time"

	"github.com/galewright/galewright/internal/peer/engine/bandwidth"
	"github.com/galewright/galewright/internal/wire"
)

// When the capacity collapses, video waits for the file data in flight. A route
// that has faded therefore keeps little of it in flight beside video.

const (
	// The rate of the deepest recent fade counts as e times higher after each fadeMemoryTime.
	fadeMemoryTime = time.Minute
	// Beyond one round trip, files may have in flight what that rate carries in fadeDrainTime, or minFadeSize bytes.
	fadeDrainTime = 200 * time.Millisecond
	minFadeSize   = 15_000
	// Files may fill the window, so video has a larger one.
	videoWindowGain = 1.1
)

// A fading link returns in steps, and often pauses again. journal/fading-links.md has the measurements.
const (
	// For pauseCautionTime after a pause, files get only their minimum share, and video half its rate.
	pauseCautionTime = time.Second
	// Behind a predicted queue of maxUsefulQueue, a picture would be late and a report outdated.
	maxUsefulQueue = 900 * time.Millisecond
	// backloggedReportSpacing then applies to the reports, which wait in that queue too.
	backloggedReportSpacing = 500 * time.Millisecond
	// Late reports that are at most maxLateReportGap apart, and show less than maxClearedQueue, have waited in their own direction.
	maxLateReportGap = 600 * time.Millisecond
	maxClearedQueue  = 300 * time.Millisecond
	// maxReportAge exceeds the interval of the reports of a working link.
	maxReportAge = 200 * time.Millisecond
)

// IsFading reports whether the link of the best route has worked, and delivers irregularly or holds packets
// at times. The expert sends too little to see it work, so that condition does not apply there.
func (t *Table) IsFading(now time.Duration) bool {
	return t.best != nil && slices.ContainsFunc(t.routes, func(route *Route) bool {
		mayFade := route.uplink.hasFaded || t.config.Role == wire.Role_EXPERT
		return mayFade && route.sharesUplinks(t.best) && (route.Estimator.IsIntermittent() || route.hasHeldPacket(now))
	})
}

// IsBacklogged reports whether the newest report of a fading link has predicted a queue of maxUsefulQueue.
func (t *Table) IsBacklogged(now time.Duration) bool {
	return t.best != nil && t.best.Estimator.GetQueueDelay() > maxUsefulQueue && t.IsFading(now)
}

// HasJustPaused reports whether a report was overdue for outageTimeout within the last pauseCautionTime.
func (r *Route) HasJustPaused(now time.Duration) bool {
	return r.pausedAt > 0 && now-r.pausedAt < pauseCautionTime
}

// IsDelivering reports whether reports keep arriving, however late, and show only a short queue.
func (r *Route) IsDelivering(now time.Duration) bool {
	return now-r.answeredAt < maxLateReportGap && r.Estimator.GetStandingQueue() < maxClearedQueue
}

// HasLateReports reports whether a report is overdue, or the newest one has waited in the queue of its own direction.
func (r *Route) HasLateReports(now time.Duration) bool {
	return r.IsOverdue() || r.GetUnreportedTime(now) > maxReportAge
}

// GetFlightAge returns by how much the age of the oldest unreported packet exceeds the least round trip.
func (r *Route) GetFlightAge(now time.Duration) time.Duration {
	if r.history.inFlightSize == 0 {
		return 0
	}
	roundTrip, _ := r.GetDelays()
	return now - r.history.inFlightSince - roundTrip
}

// fadeMemory holds the capacity of the deepest recent fade, as of fadedAt. The zero value has seen none.
type fadeMemory struct {
	rate    float64
	fadedAt time.Duration
}

func (m *fadeMemory) getRate(now time.Duration) float64 {
	if m.rate == 0 {
		return math.Inf(1)
	}
	return m.rate * math.Exp((now-m.fadedAt).Seconds()/fadeMemoryTime.Seconds())
}

// observeFade follows each report.
func (r *Route) observeFade(now time.Duration) {
	estimator := r.Estimator
	// A link that is slow, or has just become so for good, seems irregular too.
	isWorking := estimator.GetCapacity() >= 2*throttledRate && estimator.GetQueueDelay() < jitterTime
	isIrregular := estimator.IsIntermittent() && r.uplink.trial.deliveredTime >= throttlingTimeout
	// A call that shares its link, or starts in a fade, sends too few bursts to see that. An idle route's capacity is only assumed.
	if isWorking && (isIrregular || r.hasHeldPacket(now) && !r.isIdle) {
		r.uplink.hasFaded = true
	}
	if estimator.IsIntermittent() && estimator.GetStandingQueue() >= overdueTimeout &&
		estimator.GetCapacity() < r.fade.getRate(now) {
		r.fade = fadeMemory{estimator.GetCapacity(), now}
	}
}

// getFileWindow returns how many bytes may be in flight when a file segment leaves.
func (r *Route) getFileWindow() float64 {
	window := r.Estimator.GetWindow()
	if r.fade.rate == 0 || r.mediaUntil <= r.sentAt {
		return window
	}
	if r.HasJustPaused(r.sentAt) {
		return 0
	}
	margin := max(bandwidth.GetSendSize(fadeDrainTime, r.fade.getRate(r.sentAt)), minFadeSize)
	return min(window, bandwidth.GetSendSize(r.Estimator.GetRoundTrip(), r.Estimator.GetRate())+margin)
}

// ExceedsWindow reports whether video and a file have more in flight on the only uplink than its rate explains. In a fade
// that happens within two frames, before the measured capacity has fallen. A second uplink would resend the late frames.
func (t *Table) ExceedsWindow() bool {
	best := t.best
	return len(t.leaders) == 1 && best.filesUntil > best.sentAt &&
		float64(best.history.inFlightSize) > videoWindowGain*best.Estimator.GetWindow()
}
