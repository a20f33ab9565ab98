package health

import "time"

// audioTimeout outlasts Opus's 400 ms between packets of silence, and reports missing audio within 2 s.
const audioTimeout = 1500 * time.Millisecond

// AudioMonitor detects missing audio in one direction. A source that has never had audio is not expected to.
type AudioMonitor struct {
	// dueSince is the time of the newest packet or muted instant; 0 until the source is known to have audio.
	dueSince time.Duration
	// mutedAt is the newest muted instant, or 0.
	mutedAt time.Duration
	isMuted bool
}

// RecordPacket records a packet.
func (m *AudioMonitor) RecordPacket(now time.Duration) { m.dueSince = now }

// RecordSource records that the source has audio, even if none has arrived.
func (m *AudioMonitor) RecordSource(now time.Duration) {
	if !m.HasSource() {
		m.dueSince = now
	}
}

// HasSource reports whether the source has had audio.
func (m *AudioMonitor) HasSource() bool { return m.dueSince != 0 }

// ResetTimeout records that no packet is expected at now.
func (m *AudioMonitor) ResetTimeout(now time.Duration) {
	m.mutedAt = now
	m.Postpone(now)
}

// Postpone is ResetTimeout for a source that is not muted.
func (m *AudioMonitor) Postpone(now time.Duration) {
	if m.HasSource() {
		m.dueSince = now
	}
}

// SetMuted records the user's choice. A mute lasts until the call that ends it.
func (m *AudioMonitor) SetMuted(now time.Duration, isMuted bool) {
	if m.isMuted {
		m.ResetTimeout(now)
	}
	m.isMuted = isMuted
}

// WasMutedSince reports whether ResetTimeout was called for a time after instant.
func (m *AudioMonitor) WasMutedSince(instant time.Duration) bool { return m.mutedAt > max(instant, 0) }

// IsMissing reports whether audio is overdue.
func (m *AudioMonitor) IsMissing(now time.Duration) bool {
	return m.HasSource() && now-m.dueSince >= audioTimeout
}
