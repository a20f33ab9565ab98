package bandwidth

import (
	"math"
	"time"
)

const (
	// A capacityMeter forgets with a time constant of capacityPeriod, or of periodPacketCount packets on a slow route.
	capacityPeriod    = 250 * time.Millisecond
	periodPacketCount = 8
	// idleWeight is the weight of idle time, which is weak evidence that the route would carry more.
	idleWeight = 0.1
	// A queue is shared if, among the last spacingCount packets, those inside a burst
	// took under sharedRatio of the time of all. A pause of the link counts as maxSpacing.
	spacingCount = 30
	sharedRatio  = 0.7
	maxSpacing   = 100 * time.Millisecond
)

// capacityMeter measures the bytes that pass a route, and the time in which the route had any to
// carry. Lost bytes count, because random loss uses the link too. Times are on the receiver's clock.
type capacityMeter struct {
	period             time.Duration
	size               float64
	busyTime, idleTime time.Duration
	// burstSize bytes have arrived in burstTime seconds directly behind a packet of the same
	// burst, so at the link's whole rate. allSize and allTime cover all packets.
	burstSize, burstTime, allSize, allTime float64
	// sentAt and arrivedAt are those of the newest sample.
	sentAt, arrivedAt time.Duration
}

func (m *capacityMeter) hasSample() bool { return m.period > 0 }

// setRate precedes the samples of a report.
func (m *capacityMeter) setRate(rate float64) {
	m.period = max(capacityPeriod, GetSendDuration(periodPacketCount*packetSize, rate))
}

// addSample takes a packet that would have arrived at dueAt on an empty route. capacity is the present estimate.
func (m *capacityMeter) addSample(sample Sample, dueAt, jitter time.Duration, capacity float64) {
	interval := max(sample.ArrivedAt-m.arrivedAt, 0)
	if dueAt > m.arrivedAt {
		dueAt += jitter
	} else if sample.SentAt != m.sentAt {
		// Jitter above the gap between bursts hides that gap, and the capacity would equal the sending rate.
		dueAt += max(jitter-standingPeriod/2, 0)
	}
	busyTime := min(max(sample.ArrivedAt-dueAt, 0)+GetSendDuration(float64(sample.SkippedSize), capacity), interval)
	idleTime := m.forgetOver(interval - busyTime)
	m.idleTime += idleTime
	m.addBusyTime(busyTime, float64(sample.Size+sample.SkippedSize))
	const decay = 1 - 1.0/spacingCount
	waitTime := min(busyTime, maxSpacing).Seconds()
	m.allSize, m.allTime = m.allSize*decay+float64(sample.Size+sample.SkippedSize), m.allTime*decay+waitTime
	m.burstSize, m.burstTime = m.burstSize*decay, m.burstTime*decay
	if sample.SentAt == m.sentAt && sample.SkippedSize == 0 {
		m.burstSize, m.burstTime = m.burstSize+float64(sample.Size), m.burstTime+waitTime
	}
	m.sentAt, m.arrivedAt = sample.SentAt, sample.ArrivedAt
}

// addBusyTime records that size bytes took duration.
func (m *capacityMeter) addBusyTime(duration time.Duration, size float64) {
	if weight := m.forgetOver(duration); weight > 0 {
		m.busyTime += weight
		size *= divideDurations(weight, duration)
	}
	m.size += size
}

// forgetOver ages the sums by duration, and returns the weight that duration itself then has.
func (m *capacityMeter) forgetOver(duration time.Duration) time.Duration {
	if duration <= 0 {
		return 0
	}
	decay := math.Exp(-divideDurations(duration, m.period))
	m.size *= decay
	m.busyTime, m.idleTime = scaleDuration(m.busyTime, decay), scaleDuration(m.idleTime, decay)
	return scaleDuration(m.period, 1-decay)
}

// getRates returns the bits per second of all time and of busy time, if nothing has arrived
// for stallTime although it was due. Idle time counts toward assumedRate.
func (m capacityMeter) getRates(stallTime time.Duration, assumedRate float64) (deliveryRate, capacity float64) {
	m.addBusyTime(stallTime, 0)
	assumedTime := scaleDuration(m.idleTime, idleWeight) + time.Microsecond
	return m.size * 8 / (m.busyTime + m.idleTime + time.Microsecond).Seconds(),
		max((m.size+GetSendSize(assumedTime, assumedRate))*8/(m.busyTime+assumedTime).Seconds(), minRate)
}

// isShared reports whether the packets wait for those of other flows.
func (m *capacityMeter) isShared() bool {
	return m.burstTime*m.allSize <= sharedRatio*m.allTime*m.burstSize
}
