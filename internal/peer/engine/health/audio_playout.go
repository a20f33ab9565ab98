package health

import (
	"cmp"
	"slices"
	"time"

	"github.com/galewright/galewright/internal/wire"
)

const (
	// maxSpeechDelay is the delay from which the listener is told, because an old instruction can be dangerous.
	maxSpeechDelay = time.Second
	// A measured delay or backlog counts for measurementLifetime.
	measurementLifetime = time.Second
	// dropNoticeDuration outlasts the recovery that usually follows a drop, so that the listener can read the notice.
	dropNoticeDuration = 6 * time.Second
	// A drop is reported from the length of a syllable. A shorter one, as at the start of a mute, loses no word.
	minReportedDrop = 100 * time.Millisecond
	// typicalPacketDuration applies until the timestamps have shown the real one, which Opus limits to maxPacketDuration.
	typicalPacketDuration = 20 * time.Millisecond
	maxPacketDuration     = 120 * time.Millisecond
)

// PlayoutMonitor judges how late and how complete the other peer's speech is heard. The zero value is usable.
type PlayoutMonitor struct {
	// transitDelay is the age of the newest packet at its delivery, and backlog the audio that waits in the player.
	transitDelay, deliveredAt time.Duration
	backlog, reportedAt       time.Duration
	// callbackDelay is the time for which a packet waited for the application's callback, as of calledAt.
	callbackDelay, calledAt time.Duration
	// lateAt is the newest time with a delay above maxSpeechDelay. excessiveDelay is the greatest since peakAt,
	// because a backlog arrives in a burst whose last packet is the least late.
	excessiveDelay, peakAt, lateAt time.Duration
	// droppedDuration sums the drops that have followed each other within dropNoticeDuration, the last at droppedAt.
	droppedDuration, droppedAt time.Duration
	// capturedAt is the newest timestamp, and steps holds the newest differences of timestamps that a packet can explain.
	capturedAt time.Duration
	steps      [3]time.Duration
}

// HandleTimestamp takes the capture time of each packet that arrives, from which the duration of dropped ones follows.
func (m *PlayoutMonitor) HandleTimestamp(capturedAt time.Duration) {
	if step := (capturedAt - m.capturedAt).Round(typicalPacketDuration / 2); step > 0 && step <= maxPacketDuration {
		m.steps = [...]time.Duration{step, m.steps[0], m.steps[1]}
	}
	m.capturedAt = capturedAt
}

// getPacketDuration returns the median step, because one may span a gap.
func (m *PlayoutMonitor) getPacketDuration() time.Duration {
	sorted := m.steps
	slices.Sort(sorted[:])
	return cmp.Or(sorted[1], typicalPacketDuration)
}

// HandlePacket records a packet that reaches the player age after its capture.
func (m *PlayoutMonitor) HandlePacket(now, age time.Duration) {
	m.transitDelay, m.deliveredAt = age, now
	m.measureDelay(now)
}

// HandleCallbackDelay records that a packet has waited for delay between its delivery and the application's callback.
func (m *PlayoutMonitor) HandleCallbackDelay(now, delay time.Duration) {
	m.callbackDelay, m.calledAt = delay, now
	m.measureDelay(now)
}

// HandlePlayerReport records the audio that waits in the player, and what it has dropped since its last report.
func (m *PlayoutMonitor) HandlePlayerReport(now, backlog, dropped time.Duration) {
	m.backlog, m.reportedAt = backlog, now
	m.measureDelay(now)
	m.addDrop(now, dropped)
}

// HandleDroppedPackets records packets that will never reach the player.
func (m *PlayoutMonitor) HandleDroppedPackets(now time.Duration, count uint64) {
	m.addDrop(now, time.Duration(min(count, uint64(minReportedDrop/time.Millisecond)))*m.getPacketDuration())
}

func (m *PlayoutMonitor) addDrop(now, duration time.Duration) {
	if duration <= 0 {
		return
	}
	if now-m.droppedAt >= dropNoticeDuration {
		m.droppedDuration = 0
	}
	m.droppedDuration, m.droppedAt = m.droppedDuration+duration, now
}

func (m *PlayoutMonitor) measureDelay(now time.Duration) {
	var delay time.Duration
	if now-m.reportedAt < measurementLifetime {
		delay = m.backlog
	}
	// A backlog still holds the newest packet, which has aged since its delivery.
	if now-m.deliveredAt < measurementLifetime {
		delay += m.transitDelay
	} else if delay > measurementLifetime/2 {
		delay += m.transitDelay + now - m.deliveredAt
	}
	if now-m.calledAt < measurementLifetime {
		delay += m.callbackDelay
	}
	if delay <= maxSpeechDelay {
		return
	}
	if m.lateAt = now; delay >= m.excessiveDelay || now-m.peakAt >= measurementLifetime {
		m.excessiveDelay, m.peakAt = delay, now
	}
}

// GetExcessiveDelay returns the delay of speech while it is late, and otherwise 0.
func (m *PlayoutMonitor) GetExcessiveDelay(now time.Duration) time.Duration {
	if now-m.lateAt >= measurementLifetime {
		return 0
	}
	return m.excessiveDelay.Round(maxSpeechDelay / 10)
}

// FindFault returns AUDIO_DROPPED, AUDIO_LATE or NO_REASON.
func (m *PlayoutMonitor) FindFault(now time.Duration) wire.Reason {
	switch {
	case m.droppedDuration >= minReportedDrop && now-m.droppedAt < dropNoticeDuration:
		return wire.Reason_AUDIO_DROPPED
	case m.GetExcessiveDelay(now) > 0:
		return wire.Reason_AUDIO_LATE
	default:
		return wire.Reason_NO_REASON
	}
}
