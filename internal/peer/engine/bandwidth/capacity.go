package bandwidth

import (
	"math"
	"time"
)

// capacityMeter measures the bytes that pass a route, and the time in which the route had any to
// carry. Lost bytes count, because random loss uses the link too. Times are on the receiver's clock.
type capacityMeter struct {
	period             time.Duration
	size               float64
	busyTime, idleTime time.Duration
	// sentAt and arrivedAt are those of the newest sample.
	sentAt, arrivedAt time.Duration
	// unpausedSize bytes have arrived since the last pause.
	unpausedSize float64
}

func (m *capacityMeter) hasSample() bool { return m.period > 0 }

// setRate precedes the samples of a report.
func (m *capacityMeter) setRate(rate float64) {
	m.period = max(tuned.capacityPeriod, GetSendDuration(tuned.periodPacketCount*packetSize, rate))
}

// addSample takes a packet that would have arrived at dueAt on an empty route. capacity and linkRate are the present estimates.
func (m *capacityMeter) addSample(sample Sample, dueAt, jitter time.Duration, capacity, linkRate float64) spacedPacket {
	interval := max(sample.ArrivedAt-m.arrivedAt, 0)
	if dueAt > m.arrivedAt {
		dueAt += jitter
	} else if sample.SentAt != m.sentAt {
		// Jitter above the gap between bursts hides that gap, and the capacity would equal
		// the sending rate. To count all of the jitter as idle time would hide a full link.
		dueAt += min(max(2*jitter-tuned.standingPeriod, 0), scaleDuration(jitter, 1-tuned.idleWeight))
	}
	otherSize := float64(sample.UnreportedSize)
	// A long queue that is full passes small packets and drops large ones, which then have not used the link.
	if sample.ArrivedAt-dueAt-jitter <= tuned.overshootBudget || sample.Size >= packetSize/2 {
		// Neither have lost bytes that do not fit in the gap between the arrivals.
		gapSize := GetSendSize(max(interval+jitter, time.Microsecond), linkRate) - float64(sample.Size)
		otherSize += min(float64(sample.SkippedSize), max(gapSize, 0))
	}
	busyTime := min(max(sample.ArrivedAt-dueAt, 0)+GetSendDuration(otherSize, capacity), interval)
	idleTime := m.forgetOver(interval - busyTime)
	m.idleTime += idleTime
	packet := spacedPacket{
		waitTime: busyTime, size: float64(sample.Size) + otherSize,
		isInBurst: sample.SentAt == m.sentAt && sample.SkippedSize == 0, isBacklogged: dueAt <= m.arrivedAt,
		sendInterval: sample.SentAt - m.sentAt,
	}
	if m.unpausedSize += packet.size; busyTime > 2*tuned.capacityPeriod {
		// A single long wait is a pause; frequent ones are a low capacity.
		if m.unpausedSize >= tuned.periodPacketCount*packetSize {
			busyTime = min(busyTime, m.period/2)
		}
		m.unpausedSize = 0
	}
	m.addBusyTime(busyTime, packet.size)
	m.sentAt, m.arrivedAt = sample.SentAt, sample.ArrivedAt
	return packet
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
	assumedTime := scaleDuration(m.idleTime, tuned.idleWeight) + time.Microsecond
	return m.size * 8 / (m.busyTime + m.idleTime + time.Microsecond).Seconds(),
		max((m.size+GetSendSize(assumedTime, assumedRate))*8/(m.busyTime+assumedTime).Seconds(), minRate)
}
