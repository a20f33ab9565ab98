package route

import "time"

// Loss that comes in long runs leaves seconds without any, in which the recent loss ratio falls far below its mean.

const (
	// meanLossPeriod is the time over which the recent loss ratio is averaged.
	meanLossPeriod = 8 * time.Second
	// A run of lost reports explains a silence of lossSilenceTime times the loss ratio, and at most maxLossSilence.
	lossSilenceTime = 20 * time.Second
	maxLossSilence  = 2 * outageTimeout
)

// lossMean is the mean of a route's loss ratio, as of updatedAt.
type lossMean struct {
	ratio     float64
	updatedAt time.Duration
}

// addRatio follows each report. The first one after a silence has the weight of at most overdueTimeout.
func (m *lossMean) addRatio(now time.Duration, ratio float64) {
	weight := min(now-m.updatedAt, overdueTimeout).Seconds() / meanLossPeriod.Seconds()
	*m = lossMean{m.ratio + (ratio-m.ratio)*weight, now}
}

// GetMeanLossRatio returns the mean of the loss ratio over meanLossPeriod.
func (r *Route) GetMeanLossRatio() float64 { return r.meanLoss.ratio }

// GetExpectedLossRatio returns a loss ratio that rises with the recent one, but falls only with its mean.
func (r *Route) GetExpectedLossRatio() float64 { return max(r.GetLossRatio(), r.meanLoss.ratio) }

// getOutageSilence returns the shortest time without any packet that shows an outage rather than a run of losses.
func (r *Route) getOutageSilence() time.Duration {
	return min(max(time.Duration(r.GetExpectedLossRatio()*float64(lossSilenceTime)), resetTimeout), maxLossSilence)
}
