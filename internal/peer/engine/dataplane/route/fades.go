package route

import (
	"math"
	"time"

	"github.com/galewright/galewright/internal/peer/engine/bandwidth"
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
