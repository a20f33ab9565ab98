// Package health judges a session by what arrives: fresh decoded frames,
// acknowledged file bytes and heartbeats. Transport state is never an input.
package health

import (
	"time"

	"github.com/galewright/galewright/internal/platform/clock"
	"github.com/galewright/galewright/internal/wire"
)

const (
	// VideoTimeout is the gap between fresh frames that is a stall. One
	// retransmission over a geostationary link fits in it.
	VideoTimeout = time.Second
	// acknowledgementTimeout is the gap in file progress or heartbeats that is a
	// stall: as long as the promise to start recovery within 2 s allows.
	acknowledgementTimeout = 1800 * time.Millisecond
	// videoStartTimeout is the time for the first frame after a user resumes video.
	videoStartTimeout = 1400 * time.Millisecond
)

// stream is one independent source of evidence.
type stream struct {
	expected bool
	// evidenceAt is the time of the newest evidence, or when it became expected.
	evidenceAt time.Duration
	stallsAt   time.Duration
}

func (s *stream) setExpected(now time.Duration, expected bool, timeout time.Duration) {
	if expected && !s.expected {
		s.record(now, timeout)
	}
	s.expected = expected
}

func (s *stream) record(evidenceAt, timeout time.Duration) {
	s.evidenceAt = max(s.evidenceAt, evidenceAt)
	s.stallsAt = max(s.stallsAt, evidenceAt+timeout)
}

// Monitor tracks video, files and heartbeats separately, so that evidence of
// one never clears a stall of another.
type Monitor struct {
	// FrameGapAllowance extends VideoTimeout; see GetFrameGapAllowance.
	FrameGapAllowance time.Duration

	video, file, heartbeat stream
	videoSustained         bool
	// videoStartsBy is when resumed video must be sustained; 0 once it has been.
	videoStartsBy time.Duration
}

// Verdict is the health of a session at one instant.
type Verdict struct {
	// Stall is NO_REASON unless expected evidence is overdue.
	Stall wire.Reason
	// Sustained is true if nothing is stalled and any expected video is moving.
	Sustained bool
	// Slideshow is true if expected video is not moving although it has had time to start.
	Slideshow bool
	// EvidenceAt is the time of the newest evidence of the stream that has been silent longest.
	EvidenceAt time.Duration
	// Deadline is when another stream stalls unless evidence arrives.
	Deadline time.Duration
}

// SetExpected declares the active streams. Heartbeats count only without video.
func (m *Monitor) SetExpected(now time.Duration, video, file bool) {
	if video && !m.video.expected {
		m.videoSustained, m.videoStartsBy = false, now+slideshowWindow
	}
	m.video.setExpected(now, video, videoStartTimeout)
	m.file.setExpected(now, file, acknowledgementTimeout)
	m.heartbeat.expected = !video
}

// FreshFrameDecoded records a fresh frame. reportDelay extends the timeout at a
// sender, which learns of frames only from periodic heartbeats.
func (m *Monitor) FreshFrameDecoded(decodedAt time.Duration, sustained bool, reportDelay time.Duration) {
	m.video.record(decodedAt, VideoTimeout+m.FrameGapAllowance+reportDelay)
	if m.videoSustained = sustained; sustained {
		m.videoStartsBy = 0
	}
}

// FileProgressed records newly acknowledged file bytes.
func (m *Monitor) FileProgressed(progressAt time.Duration) {
	m.file.record(progressAt, acknowledgementTimeout)
}

// HeartbeatAcknowledged records a heartbeat that answers one of this peer's.
func (m *Monitor) HeartbeatAcknowledged(now time.Duration) {
	m.heartbeat.record(now, acknowledgementTimeout)
}

// GetVerdict returns the health at now.
func (m *Monitor) GetVerdict(now time.Duration) Verdict {
	verdict := Verdict{EvidenceAt: now, Deadline: clock.Never}
	verdict.include(now, m.file, wire.Reason_FILE_STALLED)
	verdict.include(now, m.heartbeat, wire.Reason_HEARTBEAT_STALLED)
	verdict.include(now, m.video, wire.Reason_VIDEO_STALLED)
	verdict.Sustained = verdict.Stall == wire.Reason_NO_REASON && (m.videoSustained || !m.video.expected)
	verdict.Slideshow = m.video.expected && !m.videoSustained && now >= m.videoStartsBy
	return verdict
}

func (v *Verdict) include(now time.Duration, s stream, reason wire.Reason) {
	if !s.expected {
		return
	}
	v.EvidenceAt = min(v.EvidenceAt, s.evidenceAt)
	if now >= s.stallsAt {
		v.Stall = reason
	} else {
		v.Deadline = min(v.Deadline, s.stallsAt)
	}
}
