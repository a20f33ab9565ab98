package video

import (
	"time"

	"github.com/galewright/galewright/internal/peer/engine/health"
)

// intervalWeightDivisor averages over about that many frames.
const intervalWeightDivisor = 6

// intervalMeter measures the mean time between frames. Interruptions do not count.
type intervalMeter struct {
	interval, lastAt time.Duration
}

func newIntervalMeter(frameRate int) intervalMeter {
	return intervalMeter{interval: time.Second / time.Duration(frameRate)}
}

func (m *intervalMeter) isInterrupted(now time.Duration) bool {
	return m.lastAt == 0 || now-m.lastAt >= health.GetVideoTimeout(health.MaxFrameInterval)
}

func (m *intervalMeter) addFrame(now time.Duration) {
	if sample := now - m.lastAt; !m.isInterrupted(now) {
		if m.interval == 0 {
			m.interval = sample
		}
		m.interval += (sample - m.interval) / intervalWeightDivisor
	}
	m.lastAt = now
}

func (m *intervalMeter) getRate(now time.Duration) float64 {
	if m.isInterrupted(now) || m.interval == 0 {
		return 0
	}
	return 1 / m.interval.Seconds()
}
