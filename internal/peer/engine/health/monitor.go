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
	// idleTolerance is added for the heartbeats of an idle leg. It outlasts a link's flap, which needs no attempt there.
	idleTolerance = 12 * time.Second
	// videoStartTimeout is the time for the first frame after a user resumes video.
	videoStartTimeout = 1400 * time.Millisecond
)

// stream is one independent source of evidence.
type stream struct {
	expected bool
	// evidenceAt is the time of the newest evidence, or when it became expected.
	evidenceAt time.Duration
	stallsAt   time.Duration
	// path carried the newest evidence under this epoch; 0 if there is none.
	path wire.PathID
}

func (s *stream) setExpected(now time.Duration, expected bool, timeout time.Duration) {
	if expected && !s.expected {
		s.record(now, timeout)
		s.path = 0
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
	video, file, heartbeat stream
	videoSustained         bool
	roundTrip              time.Duration
	// fileExpectedAt is when a file last became expected.
	fileExpectedAt time.Duration
	// videoStartsBy is when resumed video must be sustained; 0 once it has been.
	videoStartsBy time.Duration
	// freshUntil is the deadline of the newest fresh frame, and heartbeatTolerance is idleTolerance or 0.
	freshUntil, heartbeatTolerance time.Duration
}

// Verdict is the health of a session at one instant.
type Verdict struct {
	// Stall is NO_REASON unless expected evidence is overdue.
	Stall wire.Reason
	// Sustained is true if nothing is stalled and any expected video is moving.
	Sustained bool
	// BelowMinFrameRate is true if expected video is not moving although it has had time to start.
	BelowMinFrameRate bool
	// AwaitsFile is true if an expected file has made no progress under this epoch, stalled or not.
	AwaitsFile bool
	// EvidenceAt is the time of the newest evidence of the stream that has been silent longest.
	EvidenceAt time.Duration
	// Deadline is when another stream stalls unless evidence arrives.
	Deadline time.Duration
}

// SetRoundTrip states the round trip between the peers, without queueing.
func (m *Monitor) SetRoundTrip(roundTrip time.Duration) { m.roundTrip = roundTrip }

// SetIdle states whether another leg carries the call.
func (m *Monitor) SetIdle(isIdle bool) {
	if m.heartbeatTolerance = 0; isIdle {
		m.heartbeatTolerance = idleTolerance
	}
}

// GetFreshUntil returns when the newest fresh frame stops proving health, or 0.
func (m *Monitor) GetFreshUntil() time.Duration { return m.freshUntil }

// getAcknowledgementTimeout applies until a file moves. It grows beyond one satellite hop, because a new transfer or epoch
// needs two round trips for its first acknowledgement. Frames or heartbeats still show a dead link in time.
func (m *Monitor) getAcknowledgementTimeout() time.Duration {
	return max(acknowledgementTimeout, m.roundTrip*5/2)
}

// SetExpected declares the active streams. Heartbeats count without video, and
// until the first frame of resumed video, because the resume itself is no evidence.
func (m *Monitor) SetExpected(now time.Duration, video, file bool) {
	if video && !m.video.expected {
		m.videoSustained, m.videoStartsBy = false, now+cadenceTimeout
	}
	if file && !m.file.expected {
		m.fileExpectedAt = now
	}
	m.video.setExpected(now, video, videoStartTimeout)
	m.file.setExpected(now, file, m.getAcknowledgementTimeout())
	m.heartbeat.expected = m.heartbeat.expected || !video
}

// FrameEvidence is a fresh decoded frame.
type FrameEvidence struct {
	Path wire.PathID
	// At is no later than the frame's decoding. Video stalls Timeout after it.
	At, Timeout time.Duration
	Sustained   bool
}

// RecordFreshFrame records a fresh frame.
func (m *Monitor) RecordFreshFrame(frame FrameEvidence) {
	m.video.record(frame.At, frame.Timeout)
	m.freshUntil = frame.At + frame.Timeout
	m.video.path, m.heartbeat.expected = frame.Path, m.heartbeat.expected && !m.video.expected
	if m.videoSustained = frame.Sustained; frame.Sustained {
		m.videoStartsBy = 0
	}
}

// RecordFileProgress records newly acknowledged file bytes. path is 0 if there are none under this epoch.
func (m *Monitor) RecordFileProgress(progressAt time.Duration, path wire.PathID) {
	m.file.evidenceAt = max(m.file.evidenceAt, progressAt)
	// The deadline falls with the round trip, whose first sample may have been held by the link.
	m.file.stallsAt, m.file.path = m.file.evidenceAt+m.getAcknowledgementTimeout(), path
	// A sender whose window is full gets acknowledgements only once in each round trip.
	if path != 0 && m.file.evidenceAt > m.fileExpectedAt && m.roundTrip < acknowledgementTimeout {
		m.file.stallsAt = m.file.evidenceAt + acknowledgementTimeout
	}
}

// RecordHeartbeatAnswer records a heartbeat that answers one of this peer's. Heartbeats
// do not wait for each other, so the gap between answers is independent of the round trip.
func (m *Monitor) RecordHeartbeatAnswer(now time.Duration, path wire.PathID) {
	m.heartbeat.record(now, acknowledgementTimeout)
	m.heartbeat.path = path
}

// DiscardEvidencePaths discards the evidence paths. Stall deadlines stay.
func (m *Monitor) DiscardEvidencePaths() { m.video.path, m.file.path, m.heartbeat.path = 0, 0, 0 }

// GetEvidencePath returns the path that has proved the session alive under this
// epoch, whose attempt requires proof, or 0.
func (m *Monitor) GetEvidencePath(proof wire.Proof) wire.PathID {
	switch {
	case proof == wire.ProofFileProgress && m.awaitsFile():
		// Frames do not end a file stall, also if only the other peer has noticed it yet.
		return 0
	case m.video.expected:
		return m.video.path
	case m.file.expected:
		return m.file.path
	default:
		return m.heartbeat.path
	}
}

func (m *Monitor) awaitsFile() bool { return m.file.expected && m.file.path == 0 }

// GetVerdict returns the health at now.
func (m *Monitor) GetVerdict(now time.Duration) Verdict {
	verdict := Verdict{EvidenceAt: now, Deadline: clock.Never, AwaitsFile: m.awaitsFile()}
	verdict.include(now, m.file, wire.Reason_FILE_STALLED)
	heartbeat := m.heartbeat
	heartbeat.stallsAt += m.heartbeatTolerance
	verdict.include(now, heartbeat, wire.Reason_HEARTBEAT_STALLED)
	verdict.include(now, m.video, wire.Reason_VIDEO_STALLED)
	verdict.Sustained = verdict.Stall == wire.Reason_NO_REASON && (m.videoSustained || !m.video.expected)
	verdict.BelowMinFrameRate = m.video.expected && !m.videoSustained && now >= m.videoStartsBy
	return verdict
}

// GetEvidenceAge returns for how long an expected stream has been silent. Video counts only if includesVideo.
func (m *Monitor) GetEvidenceAge(now time.Duration, includesVideo bool) time.Duration {
	selected := *m
	selected.video.expected = m.video.expected && includesVideo
	return now - selected.GetVerdict(now).EvidenceAt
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
