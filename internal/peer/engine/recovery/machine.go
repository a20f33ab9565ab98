// Package recovery is the state machine of an outage. An outage lasts from a stall, or the start of
// an instance, until evidence is sustained under an epoch that the registry has marked recovered.
package recovery

import (
	"cmp"
	"time"

	"github.com/galewright/galewright/internal/peer/engine/health"
	"github.com/galewright/galewright/internal/platform/clock"
	"github.com/galewright/galewright/internal/wire"
)

const (
	// DegradedTimeout is the time from the last evidence to the degraded status:
	// the promised 15 s less a margin for late timers and delayed reports.
	DegradedTimeout = 14 * time.Second
	// confirmationMargin is added to the round trips in which a path or the registry should confirm the evidence.
	confirmationMargin = 500 * time.Millisecond
)

// State is the phase of recovery.
type State uint8

// States. Every state but Working is part of an outage.
const (
	// Joining lasts until a session that has never worked does, or stalls after its first evidence.
	Joining State = iota
	// Stalled lacks expected evidence.
	Stalled
	// Resuming has evidence, but video does not move yet.
	Resuming
	// Confirming has sustained evidence and waits for the registry's commit.
	Confirming
	Working
)

// Observation is the input of one transition.
type Observation struct {
	Now, RoundTrip time.Duration
	// Verdict's Stall names the cause of a video stall if that is known.
	health.Verdict
	// VideoFault is what either peer knows to be wrong with the video, stalled or not.
	VideoFault wire.Reason
	// IsVideoOff is true if this peer expects no video.
	IsVideoOff bool
	// IsIdle is true while another leg carries the call.
	IsIdle bool
	// EvidencePath has proved the session alive under the epoch of Grant; 0 if none has.
	EvidencePath wire.PathID
	// Grant is the newest one.
	Grant *wire.Grant
}

// Machine is the recovery state of one instance.
type Machine struct {
	role      wire.Role
	state     State
	enteredAt time.Duration
	// since is the time of the last evidence before the outage, and cause the outage's newest explanation.
	since time.Duration
	cause wire.Reason
	// requiredEpoch is the oldest epoch whose recovery ends the outage.
	requiredEpoch uint64
	// previous is the newest observation. Its grant has had its epoch and outcome since outcomeAt.
	previous  Observation
	outcomeAt time.Duration
	// evidenceSince is the start of the newest run of evidence under one epoch; 0 before the first.
	evidenceSince time.Duration
	// hasLatePicture is true once a late picture has moved. It is no evidence, but its loss ends Joining.
	hasLatePicture bool
}

// NewMachine returns the Machine of an instance that starts at now.
// hasWorked is true if an earlier instance had evidence.
func NewMachine(now time.Duration, role wire.Role, hasWorked bool) *Machine {
	machine := &Machine{role: role, since: now, cause: wire.Reason_JOINING}
	if hasWorked {
		machine.state = Stalled
	}
	return machine
}

// GetState returns the current state.
func (m *Machine) GetState() State { return m.state }

// GetStallTime returns when the state became Stalled, or 0 in another state.
func (m *Machine) GetStallTime() time.Duration {
	if m.state != Stalled {
		return 0
	}
	return m.enteredAt
}

// RestartDeadline restarts the outage's deadline: waiting for the other user to arrive is no fault.
func (m *Machine) RestartDeadline(now time.Duration) { m.since = now }

// Observe makes one transition.
func (m *Machine) Observe(observed Observation) {
	isNewEpoch := observed.Grant.Epoch != m.previous.Grant.GetEpoch()
	if isNewEpoch || observed.Grant.Outcome != m.previous.Grant.GetOutcome() {
		m.outcomeAt = observed.Now
	}
	if observed.EvidencePath != 0 && (m.previous.EvidencePath == 0 || isNewEpoch) {
		m.evidenceSince = observed.Now
	}
	m.hasLatePicture = m.hasLatePicture || observed.Stall == wire.Reason_VIDEO_LATE
	hasFailed := m.detectFailure(observed)
	if hasFailed {
		if m.requiredEpoch = observed.Grant.Epoch; observed.Grant.Outcome != wire.Outcome_OPEN {
			m.requiredEpoch++
		}
		if m.state == Working {
			m.since, m.cause = observed.EvidenceAt, cmp.Or(observed.VideoFault, wire.Reason_VIDEO_STALLED)
		}
	}
	if !observed.Sustained {
		m.cause = cmp.Or(observed.Stall, observed.VideoFault, m.cause)
	}
	if next := m.getNextState(observed, hasFailed); next != m.state {
		m.state, m.enteredAt = next, observed.Now
	} else if next == Joining && !observed.Sustained {
		m.enteredAt = observed.Now
	}
	m.previous = observed
}

// getNextState is the transition function.
func (m *Machine) getNextState(observed Observation, hasFailed bool) State {
	isStalled := observed.Stall != wire.Reason_NO_REASON
	hasRecovered := m.isConfirmed(observed.Grant) && observed.Sustained && observed.EvidencePath != 0 &&
		!m.isFileInterrupted(observed)
	hasWorked := m.evidenceSince != 0 || m.hasLatePicture && observed.Stall != wire.Reason_VIDEO_LATE
	switch {
	case m.state == Working && !hasFailed, hasRecovered:
		return Working
	case m.state == Joining && (!isStalled || !hasWorked):
		return Joining
	case isStalled:
		return Stalled
	case observed.Sustained:
		return Confirming
	default:
		return Resuming
	}
}

// detectFailure reports whether observed shows a failure that no earlier recovery can answer.
func (m *Machine) detectFailure(observed Observation) bool {
	if observed.Stall != wire.Reason_NO_REASON {
		// The other peer can mark the attempt recovered before this one sees the evidence.
		outlastsRecovery := observed.Now-m.outcomeAt > health.VideoTimeout+observed.RoundTrip
		// A file resumes two round trips after the video, so its timeout can expire once the outage has healed.
		isSameOutage := observed.Stall == wire.Reason_FILE_STALLED && m.isFileInterrupted(observed)
		return m.previous.Stall == wire.Reason_NO_REASON && !isSameOutage || outlastsRecovery
	}
	// The expert sees a frozen picture first. Its attempt is the field peer's too.
	isReported := m.role.SendsVideo() && observed.Grant.Outcome == wire.Outcome_OPEN &&
		observed.Grant.GetRequiredProof() >= wire.ProofFreshFrame
	return m.state == Working && (observed.BelowMinFrameRate || isReported)
}

// isFileInterrupted reports whether an outage that began with a stall still lacks the evidence of a file.
func (m *Machine) isFileInterrupted(observed Observation) bool {
	return observed.AwaitsFile && m.state != Joining && m.state != Working
}

func (m *Machine) isConfirmed(grant *wire.Grant) bool {
	return grant.Outcome == wire.Outcome_RECOVERED && grant.Epoch >= m.requiredEpoch
}

// GetCause returns the newest explanation of the outage.
func (m *Machine) GetCause() wire.Reason { return m.cause }

// IsSustained reports whether the newest observation had sustained evidence.
func (m *Machine) IsSustained() bool { return m.previous.Sustained }

// NeedsAttempt reports whether the outage lacks an open attempt.
func (m *Machine) NeedsAttempt() bool {
	return m.state != Working && m.previous.Grant.Outcome != wire.Outcome_OPEN && !m.isConfirmed(m.previous.Grant)
}

// GetRecoveredPath returns the path with which to complete the open attempt now, or 0.
func (m *Machine) GetRecoveredPath() wire.PathID {
	observed := &m.previous
	path := observed.Grant.FindPath(observed.EvidencePath)
	// Completion makes a path in use the active one. A relay connects first, and must not displace the direct path.
	isPreferredOverdue := observed.Sustained && observed.Now-m.outcomeAt >= 2*m.getConfirmationTimeout()
	awaitsPreferred := path.GetInUse() && path.Id != observed.Grant.PreferredPath && !isPreferredOverdue &&
		observed.Now-m.evidenceSince < m.getConfirmationTimeout()
	if observed.Grant.Outcome != wire.Outcome_OPEN || awaitsPreferred || !m.hasRequiredProof() {
		return 0
	}
	if path == nil && !observed.EvidencePath.IsFromTicket() {
		return 0
	}
	return observed.EvidencePath
}

// hasRequiredProof reports whether the newest observation's evidence is of the kind that its grant requires.
func (m *Machine) hasRequiredProof() bool {
	switch proof := m.previous.Grant.GetRequiredProof(); {
	case proof < wire.ProofFreshFrame:
		return true
	case m.previous.IsVideoOff:
		// A field peer may have missed the expert's resume.
		return m.role.ReceivesVideo()
	default:
		return proof == wire.ProofFreshFrame || m.previous.Sustained
	}
}

func (m *Machine) getConfirmationTimeout() time.Duration {
	return 2*m.previous.RoundTrip + confirmationMargin
}

// GetDegradedTime returns when the outage makes the status degraded, or clock.Never.
func (m *Machine) GetDegradedTime() time.Duration {
	if m.state == Working {
		return clock.Never
	}
	return m.since + DegradedTimeout
}

// GetStatus returns the status of the state, and the reason for it that recovery knows.
func (m *Machine) GetStatus(now time.Duration) (wire.Status, wire.Reason) {
	reason := m.cause
	if m.previous.Sustained && !m.isFileInterrupted(m.previous) && now-m.enteredAt >= 2*m.getConfirmationTimeout() {
		reason = wire.Reason_REGISTRY_UNAVAILABLE
	} else if m.state == Joining && (reason == wire.Reason_HEARTBEAT_STALLED || reason == wire.Reason_VIDEO_STALLED) {
		reason = wire.Reason_JOINING
	}
	switch {
	case m.state == Working:
		return wire.Status_HEALTHY, wire.Reason_FRESH_EVIDENCE
	case now >= m.GetDegradedTime():
		return wire.Status_DEGRADED, reason
	case m.state == Joining:
		return wire.Status_CONNECTING, reason
	default:
		return wire.Status_RECOVERING, reason
	}
}
