package bandwidth

import (
	"math"
	"time"
)

const (
	// capacityPeriod is the time constant with which a capacityMeter forgets.
	capacityPeriod = 250 * time.Millisecond
	// idleWeight is the weight of idle time, which is weak evidence that the route would carry more.
	idleWeight       = 0.1
	burstMemoryCount = 30
	maxSpacing       = 100 * time.Millisecond
	sharedRatio      = 0.7
)

// capacityMeter measures the bytes that pass a route, and the time in which the route had any to
// carry. Lost bytes count, because random loss uses the link too. Times are on the receiver's clock.
type capacityMeter struct {
	size               float64
	busyTime, idleTime time.Duration
	// burstSize bytes have arrived in burstTime directly behind a packet of the same burst, so at the link's whole rate.
	burstSize, burstTime, allSize, allTime float64
	period                                 time.Duration
	sentAt, arrivedAt                      time.Duration
}

// addSample takes a packet that would have arrived at dueAt on an empty route. capacity is the present estimate.
func (m *capacityMeter) addSample(sample Sample, dueAt, jitter time.Duration, capacity float64) {
	interval := max(sample.ArrivedAt-m.arrivedAt, 0)
	if dueAt > m.arrivedAt {
		dueAt += jitter
	}
	busyTime := min(max(sample.ArrivedAt-dueAt, 0)+GetSendDuration(float64(sample.SkippedSize), capacity), interval)
	idleTime := m.forgetOver(interval - busyTime)
	m.idleTime += idleTime
	m.addBusyTime(busyTime, float64(sample.Size+sample.SkippedSize))
	const decay = 1 - 1.0/burstMemoryCount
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
		(m.size + GetSendSize(assumedTime, assumedRate)) * 8 / (m.busyTime + assumedTime).Seconds()
}

// isShared reports whether bursts pass much faster than capacity, so that the packets wait for those of other flows.
func (m *capacityMeter) isShared() bool {
	return m.burstTime*m.allSize <= sharedRatio*m.allTime*m.burstSize
}
