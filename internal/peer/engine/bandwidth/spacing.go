package bandwidth

import (
	"math"
	"time"
)

// renewingPauseTime exceeds the sending time of a packet on any link that can carry a call.
const renewingPauseTime = 300 * time.Millisecond

// spacedPacket is a packet that has kept the route busy for waitTime.
type spacedPacket struct {
	waitTime time.Duration
	size     float64
	// sendInterval is the time between the departures of the packet before it and its own.
	sendInterval time.Duration
	// isInBurst is true if it left with the packet before it, and isBacklogged if it has waited for that packet.
	isInBurst, isBacklogged bool
}

// spacingMean compares the link's whole rate with the part of it that this flow gets.
type spacingMean struct {
	// burstSize bytes have arrived in burstTime seconds directly behind a packet of the same
	// burst, so at the link's whole rate. allSize and allTime cover all packets.
	burstSize, burstTime, allSize, allTime float64
}

// addPacket averages over about packetCount packets.
func (m *spacingMean) addPacket(packet spacedPacket, packetCount float64) {
	decay, waitTime := 1-1/packetCount, packet.waitTime.Seconds()
	m.allSize, m.allTime = m.allSize*decay+packet.size, m.allTime*decay+waitTime
	m.burstSize, m.burstTime = m.burstSize*decay, m.burstTime*decay
	if packet.isInBurst {
		m.burstSize, m.burstTime = m.burstSize+packet.size, m.burstTime+waitTime
	}
}

// getLinkRate returns the rate inside bursts, which is infinite without measurements.
func (m *spacingMean) getLinkRate() float64 {
	if m.burstTime == 0 {
		return math.Inf(1)
	}
	return 8 * m.burstSize / m.burstTime
}

// isShareBelow reports whether the flow gets at most ratio of the link. It is true without measurements.
func (m *spacingMean) isShareBelow(ratio float64) bool {
	return m.burstTime*m.allSize <= ratio*m.allTime*m.burstSize
}

// spacingMeter finds other flows in the route's queue. Their packets lie between this flow's bursts, never inside.
type spacingMeter struct {
	// backlogged is a long mean. It omits the packets that found the route idle, because a pause always delays one of them.
	recent, backlogged spacingMean
	// unspacedRatio is the recent share of the packets inside a burst that arrived together with the one before.
	unspacedRatio     float64
	intermittentUntil time.Duration
	// isIntermittent is true if the link delivers in irregular batches, as a fading radio link does.
	isIntermittent bool
}

func (m *spacingMeter) addPacket(now time.Duration, packet spacedPacket, jitter time.Duration, rate float64) {
	if packet.isInBurst {
		m.unspacedRatio -= m.unspacedRatio / tuned.sampleCount
		if packet.waitTime == 0 {
			m.unspacedRatio += 1 / tuned.sampleCount
		}
	}
	// If bursts arrive whole, the gap must lie between them, and be too long for other flows.
	gap := packet.waitTime - jitter - tuned.standingPeriod/2
	// In a deep fade no burst leaves, so there each pause renews the verdict.
	if m.isIntermittent && gap > renewingPauseTime ||
		packet.isInBurst && gap > GetSendDuration(2*packetSize, m.recent.getLinkRate()) ||
		m.isUnspaced() && gap > tuned.reactionTime/2+2*packet.sendInterval {
		m.intermittentUntil = now + tuned.memoryTime
	}
	m.isIntermittent = now < m.intermittentUntil
	// A pause of the link counts as a short one.
	maxWaitTime := max(2*tuned.standingPeriod, GetSendDuration(packet.size, rate*tuned.sharedRatio+minRate))
	packet.waitTime = min(packet.waitTime, maxWaitTime)
	m.recent.addPacket(packet, max(tuned.sampleCount, GetSendSize(tuned.reactionTime, rate)/packetSize))
	// A small packet waits as long for an intermittent link as a large one does.
	if (packet.isInBurst || packet.isBacklogged) && packet.size >= packetSize/4 {
		m.backlogged.addPacket(packet, tuned.sampleCount*tuned.sampleCount)
	}
}

// isUnspaced reports whether the link delivers each burst at once, which hides its rate.
func (m *spacingMeter) isUnspaced() bool { return m.unspacedRatio > tuned.sharedRatio }

// hidesLinkRate is a stricter isUnspaced. On a fast link, jitter alone joins
// most packets of a burst, and the others still give the right mean spacing.
func (m *spacingMeter) hidesLinkRate() bool { return m.unspacedRatio > (1+tuned.sharedRatio)/2 }

// isShared reports whether the packets wait for those of other flows.
func (m *spacingMeter) isShared() bool {
	if m.isIntermittent {
		// One pause would decide a short mean. A long one has less noise, so it needs half the margin.
		return m.backlogged.isShareBelow((1 + tuned.sharedRatio) / 2)
	}
	return m.recent.isShareBelow(tuned.sharedRatio)
}
