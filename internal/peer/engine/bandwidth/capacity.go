package bandwidth

import (
	"math"
	"time"
)

const (
	// capacityPeriod is the time constant with which a capacityMeter forgets.
	capacityPeriod = 250 * time.Millisecond
	// idleWeight is the weight of idle time, which is weak evidence that the route would carry more.
	idleWeight = 0.1
)

// capacityMeter measures the bytes that pass a route, and the time in which the route had any to
// carry. Lost bytes count, because random loss uses the link too. Times are on the receiver's clock.
type capacityMeter struct {
	size               float64
	busyTime, idleTime time.Duration
	arrivedAt          time.Duration
}

// addSample takes a packet that would have arrived at dueAt on an empty route. capacity is the present estimate.
func (m *capacityMeter) addSample(sample Sample, dueAt time.Duration, capacity float64) {
	interval := max(sample.ArrivedAt-m.arrivedAt, 0)
	busyTime := min(max(sample.ArrivedAt-dueAt, 0)+GetSendDuration(float64(sample.SkippedSize), capacity), interval)
	idleTime := m.forgetOver(interval - busyTime)
	m.idleTime += idleTime
	m.addBusyTime(busyTime, float64(sample.Size+sample.SkippedSize))
	m.arrivedAt = sample.ArrivedAt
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
	decay := math.Exp(-divideDurations(duration, capacityPeriod))
	m.size *= decay
	m.busyTime, m.idleTime = scaleDuration(m.busyTime, decay), scaleDuration(m.idleTime, decay)
	return scaleDuration(capacityPeriod, 1-decay)
}

// getRates returns the bits per second of all time and of busy time, if nothing has arrived
// for stallTime although it was due. Idle time counts toward assumedRate.
func (m capacityMeter) getRates(stallTime time.Duration, assumedRate float64) (deliveryRate, capacity float64) {
	m.addBusyTime(stallTime, 0)
	assumedTime := scaleDuration(m.idleTime, idleWeight) + time.Microsecond
	return m.size * 8 / (m.busyTime + m.idleTime + time.Microsecond).Seconds(),
		(m.size + GetSendSize(assumedTime, assumedRate)) * 8 / (m.busyTime + assumedTime).Seconds()
}
