package route

import (
	"math"
	"time"
)

const (
	// incomingPeriod is the time over which incomingMeter averages.
	incomingPeriod = 2 * time.Second
	// After videoMemoryTime of packets without video, the other peer has probably paused it.
	videoMemoryTime = 10 * time.Second
)

// incomingMeter measures what the other peer sends together with its video. That is near what the other
// direction carries, and so bounds the probes that it can answer. A silence does not change the result.
type incomingMeter struct {
	size, seconds      float64
	arrivedAt, videoAt time.Duration
	// queuedAt is the newest time at which a report had queued beside less than narrowRate, or 0.
	queuedAt time.Duration
}

func (m *incomingMeter) addPacket(now time.Duration, size int) {
	gap := min(now-m.arrivedAt, overdueTimeout).Seconds()
	decay := 1 - gap/incomingPeriod.Seconds()
	m.size, m.seconds, m.arrivedAt = m.size*decay+float64(size), m.seconds*decay+gap, now
}

// getRate returns bits per second, or infinity if the other peer sends no video.
func (m *incomingMeter) getRate() float64 {
	if m.videoAt == 0 || m.arrivedAt-m.videoAt > videoMemoryTime || m.seconds == 0 {
		return math.Inf(1)
	}
	return 8 * m.size / m.seconds
}

// addReturnQueue takes the time for which the newest report has queued.
func (m *incomingMeter) addReturnQueue(now, returnQueue time.Duration) {
	if m.getRate() >= narrowRate {
		m.queuedAt = 0
	} else if returnQueue >= overdueTimeout {
		m.queuedAt = now
	}
}

// HasNarrowReturn reports whether the other peer sends less than narrowRate, video
// included, and its direction has still had a queue in the last holdingMemory.
func (r *Route) HasNarrowReturn(now time.Duration) bool {
	queuedAt := r.uplink.budget.incoming.queuedAt
	return queuedAt > 0 && now-queuedAt < holdingMemory
}

// HandleVideo records that the newest packet of r belongs to the other peer's video.
func (r *Route) HandleVideo(now time.Duration) { r.uplink.budget.incoming.videoAt = now }
