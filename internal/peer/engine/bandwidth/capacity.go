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
	// At most maxIdleJitterRatio of the jitter is idle time between bursts. All of it would hide a full link.
	maxIdleJitterRatio = 0.9
)

// capacityMeter measures the bytes that pass a route, and the time in which the route had any to
// carry. Lost bytes count, because random loss uses the link too. Times are on the receiver's clock.
type capacityMeter struct {
	period             time.Duration
	size               float64
	busyTime, idleTime time.Duration
	// sentAt and arrivedAt are those of the newest sample.
	sentAt, arrivedAt time.Duration
	// ignoresPauses lets media resume at the capacity before a pause. unpausedSize bytes have arrived since the last.
	ignoresPauses bool
	unpausedSize  float64
}

func (m *capacityMeter) hasSample() bool { return m.period > 0 }

// setRate precedes the samples of a report.
func (m *capacityMeter) setRate(rate float64) {
	m.period = max(capacityPeriod, GetSendDuration(periodPacketCount*packetSize, rate))
}

// addSample takes a packet that would have arrived at dueAt on an empty route. capacity is the present estimate.
func (m *capacityMeter) addSample(sample Sample, dueAt, jitter time.Duration, capacity float64) spacedPacket {
	interval := max(sample.ArrivedAt-m.arrivedAt, 0)
	if dueAt > m.arrivedAt {
		dueAt += jitter
	} else if sample.SentAt != m.sentAt {
		// Jitter above the gap between bursts hides that gap, and the capacity would equal the sending rate.
		dueAt += min(max(2*jitter-standingPeriod, 0), scaleDuration(jitter, maxIdleJitterRatio))
	}
	busyTime := min(max(sample.ArrivedAt-dueAt, 0)+GetSendDuration(float64(sample.SkippedSize), capacity), interval)
	idleTime := m.forgetOver(interval - busyTime)
	m.idleTime += idleTime
	packet := spacedPacket{
		arrivedAt: sample.ArrivedAt, waitTime: busyTime, size: float64(sample.Size + sample.SkippedSize),
		isInBurst: sample.SentAt == m.sentAt && sample.SkippedSize == 0, isBacklogged: dueAt <= m.arrivedAt,
		sendInterval: sample.SentAt - m.sentAt,
	}
	m.addBusyTime(m.limitPause(packet, capacity), packet.size)
	m.sentAt, m.arrivedAt = sample.SentAt, sample.ArrivedAt
	return packet
}

// limitPause returns the busy time of packet. A single long wait is a pause; frequent ones are a low capacity.
func (m *capacityMeter) limitPause(packet spacedPacket, capacity float64) time.Duration {
	maxTime := max(maxSpacing, GetSendDuration(periodPacketCount*packetSize/2, capacity))
	isSingle := m.unpausedSize >= periodPacketCount*packetSize
	if m.unpausedSize += packet.size; packet.waitTime > maxTime {
		m.unpausedSize = 0
	}
	if m.ignoresPauses && isSingle && packet.waitTime > 2*capacityPeriod {
		return min(packet.waitTime, maxTime)
	}
	return packet.waitTime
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
