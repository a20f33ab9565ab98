package route

import (
	"time"

	"github.com/galewright/galewright/internal/peer/engine/bandwidth"
)

// peakRateInterval is long enough that a burst of packets or of reports does not double a rate.
const peakRateInterval = time.Second

// peakRateMeter finds the highest rate at which arrivals were reported in any interval of at least peakRateInterval.
type peakRateMeter struct {
	peakRate      float64
	intervalStart time.Duration
	intervalSize  int
}

func (m *peakRateMeter) addSamples(now time.Duration, samples []bandwidth.Sample) {
	for _, sample := range samples {
		m.intervalSize += sample.Size
	}
	if elapsed := now - m.intervalStart; elapsed >= peakRateInterval {
		m.peakRate = max(m.peakRate, 8*float64(m.intervalSize)/elapsed.Seconds())
		m.intervalStart, m.intervalSize = now, 0
	}
}
