package bandwidth

import "time"

const (
	// A queue is shared if, among the packets of the last reactionTime and at least recentPacketCount,
	// those inside a burst took under recentSharedRatio of the time of all.
	// A pause of the link counts as maxSpacing.
	recentPacketCount = 30
	recentSharedRatio = 0.7
	maxSpacing        = 100 * time.Millisecond
	// On an intermittent link, one pause would decide that verdict, so it uses these values instead.
	backloggedPacketCount = 600
	backloggedSharedRatio = 0.85
	// It omits packets below minSpacedSize bytes, which wait as long for such a link as large ones do.
	minSpacedSize = 250
	// A link is intermittent for intermittentTime after a gap inside a burst that
	// exceeds the jitter, and twice the usual spacing, by minBurstGap.
	minBurstGap      = 25 * time.Millisecond
	intermittentTime = 10 * time.Second
	// Above minUnspacedRatio, bursts arrive whole. The gap must then lie between them, and be too long for other flows.
	minUnspacedRatio = 0.7
)

// spacingMeter compares the link's whole rate with the part of it that this flow gets.
type spacingMeter struct {
	// burstSize bytes have arrived in burstTime seconds directly behind a packet of the same
	// burst, so at the link's whole rate. allSize and allTime cover all packets.
	burstSize, burstTime, allSize, allTime float64
}

// addPacket averages over about packetCount packets.
func (m *spacingMeter) addPacket(packet spacedPacket, packetCount float64) {
	decay, waitTime := 1-1/packetCount, min(packet.waitTime, maxSpacing).Seconds()
	m.allSize, m.allTime = m.allSize*decay+packet.size, m.allTime*decay+waitTime
	m.burstSize, m.burstTime = m.burstSize*decay, m.burstTime*decay
	if packet.isInBurst {
		m.burstSize, m.burstTime = m.burstSize+packet.size, m.burstTime+waitTime
	}
}

// isShareBelow reports whether the flow gets at most ratio of the link. It is true without measurements.
func (m *spacingMeter) isShareBelow(ratio float64) bool {
	return m.burstTime*m.allSize <= ratio*m.allTime*m.burstSize
}

// spacedPacket is a packet that has arrived at arrivedAt, and has kept the route busy for waitTime.
type spacedPacket struct {
	arrivedAt, waitTime time.Duration
	size                float64
	// sendInterval is the time between the departures of the packet before it and its own.
	sendInterval time.Duration
	// isInBurst is true if it left with the packet before it, and isBacklogged if it has waited for that packet.
	isInBurst, isBacklogged bool
}

// sharingDetector finds other flows in the route's queue. Their packets lie between this flow's bursts, never inside.
type sharingDetector struct {
	// backlogged omits the packets that found the route idle, because a pause would always delay one of them.
	recent, backlogged spacingMeter
	// unspacedRatio is the recent share of the packets inside a burst that arrived together with the one before.
	unspacedRatio     float64
	intermittentUntil time.Duration
	// isIntermittent is true if the link delivers in irregular batches, as a fading radio link does.
	isIntermittent bool
}

func (d *sharingDetector) addPacket(packet spacedPacket, jitter time.Duration, rate float64) {
	if packet.isInBurst {
		d.unspacedRatio -= d.unspacedRatio / recentPacketCount
		if packet.waitTime == 0 {
			d.unspacedRatio += 1.0 / recentPacketCount
		}
	}
	isPause := d.unspacedRatio > minUnspacedRatio && packet.waitTime-jitter > maxSpacing+2*packet.sendInterval
	gap := (packet.waitTime - jitter - minBurstGap).Seconds()
	if packet.isInBurst && gap*d.recent.burstSize > 2*d.recent.burstTime*packetSize || isPause {
		d.intermittentUntil = packet.arrivedAt + intermittentTime
	}
	d.isIntermittent = packet.arrivedAt < d.intermittentUntil
	d.recent.addPacket(packet, max(recentPacketCount, GetSendSize(reactionTime, rate)/packetSize))
	if (packet.isInBurst || packet.isBacklogged) && packet.size >= minSpacedSize {
		d.backlogged.addPacket(packet, backloggedPacketCount)
	}
}

// isShared reports whether the packets wait for those of other flows.
func (d *sharingDetector) isShared() bool {
	if d.isIntermittent {
		return d.backlogged.isShareBelow(backloggedSharedRatio)
	}
	return d.recent.isShareBelow(recentSharedRatio)
}
