package registry

import (
	"cmp"
	"errors"

	"github.com/galewright/galewright/internal/wire"
)

// mutation is the execution of one command on one session. All its visible
// changes share one new session version.
type mutation struct {
	registry *Registry
	session  *Session
	grant    *wire.Grant
	// format is that of the command, and rules are those of format.
	format  format
	rules   *formatRules
	version uint64
	timeMs  int64
	clockMs uint64
	// expertAgeMs is that of the command.
	expertAgeMs *uint32
	// freezeEstimate is that of the command.
	freezeEstimate *wire.Freeze
	// sessionAgeMs is that of the command.
	sessionAgeMs int64
	// clockOffsetMs is that of the command, or 0 before format 4.
	clockOffsetMs int64
	// clockID is that of the command, and evidence what it has observed of the expert's picture, or nil. Both need format 5.
	clockID  uint32
	evidence *wire.PictureEvidence
	// outbox is nil unless the command records events.
	outbox *outbox
}

func (r *Registry) beginMutation(session *Session, command *Command) *mutation {
	m := &mutation{
		registry: r, session: session, grant: session.Grant, format: format(command.FormatVersion), rules: command.getRules(),
		version: session.Version + 1, timeMs: command.TimeMs, clockMs: r.clockMs, expertAgeMs: command.ExpertAgeMs,
		freezeEstimate: command.FreezeEstimate, sessionAgeMs: command.SessionAgeMs,
	}
	if !m.rules.ignoresClocks {
		m.clockOffsetMs = command.ClockOffsetMs
	}
	if !m.rules.arbitratesFreezes {
		m.clockID, m.evidence, m.freezeEstimate = command.ClockId, command.PictureEvidence, nil
	}
	if command.RecordEvents {
		m.outbox = r.outbox
	}
	return m
}

// markChanged raises the session's version and sets partVersion to it.
func (m *mutation) markChanged(partVersion *uint64) {
	m.session.Version, *partVersion = m.version, m.version
}

func (m *mutation) execute(command *Command) Result {
	result := m.executeOperation(command)
	if result.Code == wire.Result_APPLIED {
		m.storeEvidence()
		m.endDepartedSession()
	}
	return result
}

func (m *mutation) executeOperation(command *Command) Result {
	switch {
	case command.Create:
		return applied
	case command.Register != nil:
		return m.registerInstance(command.Register)
	case command.Request != nil:
		return m.executeRequest(command.Request)
	case m.session.HasEnded():
		return sessionEnded
	case command.TimeOutEpoch != 0:
		return m.timeOutAttempt(command.TimeOutEpoch)
	case command.RetirePath != 0:
		return m.setRetired(command.RetirePath, true)
	case command.ReinstatePath != 0:
		return m.setRetired(command.ReinstatePath, false)
	case command.SetCredentials != nil:
		return m.setCredentials(command.SetCredentials)
	case command.SetDegraded != nil:
		m.setDegraded(*command.SetDegraded, command.StatusReason)
		return applied
	case command.SetClosure != nil && !m.rules.ignoresClosure:
		return m.setClosure(command.SetClosure)
	case command.SetAbsent != nil:
		if m.session.Absent = *command.SetAbsent && m.session.Degraded; m.session.Absent {
			m.suspendOutage()
		}
		return applied
	case command.End != wire.Reason_NO_REASON:
		m.endSession(command.End)
		return applied
	case m.freezeEstimate != nil:
		m.applyEstimate(m.freezeEstimate)
		return applied
	case m.evidence != nil:
		return applied
	}
	return rejectAsInvalid(errors.New("the command has no operation"))
}

func (m *mutation) executeRequest(command *PeerRequest) Result {
	if confirmation := command.Request.GetConfirmTransfers(); confirmation != nil {
		return m.confirmTransfers(command.Role, confirmation)
	}
	result := m.session.checkRequest(command, m.format)
	if result.Code == wire.Result_QUEUED && command.RecoveredWhileQueued {
		m.session.getParticipant(command.Role).MinAttemptRequestId = command.Request.Id + 1
		return sessionRecovered
	}
	if result.Code != wire.Result_APPLIED {
		return result
	}
	m.markActive(command.Role)
	switch operation := command.Request.Operation.(type) {
	case *wire.Request_BeginAttempt:
		m.skipLostEpochs()
		if m.beginAttempt(operation.BeginAttempt, command); m.freezeEstimate != nil && m.format >= format4 {
			m.applyEstimate(m.freezeEstimate)
		}
	case *wire.Request_CompleteAttempt:
		m.completeAttempt(operation.CompleteAttempt.Path)
		m.observeRecovery()
	case *wire.Request_AddPath:
		m.createPath(operation.AddPath.Kind, command)
	case *wire.Request_DropPath:
		m.dropPaths(func(path *wire.Path) bool { return path.Id == operation.DropPath.Path })
	case *wire.Request_SetIntent:
		m.setIntent(command.Role, operation.SetIntent)
	case *wire.Request_RecordFreezes:
		m.observeReport(command.Role, operation.RecordFreezes)
	case *wire.Request_ChangeTransfers:
		return m.changeTransfers(command, operation.ChangeTransfers.GetChanges())
	}
	return applied
}

func (m *mutation) setIntent(role wire.Role, intent *wire.Intent) {
	participant := m.session.getParticipant(role)
	participant.Peer.Intent = intent
	m.markChanged(&participant.Version)
	m.cancelListedTransfers()
	m.pruneTransfers()
	if intent.Left {
		m.endSession(cmp.Or(m.session.DepartureReason, wire.Reason_USER_LEFT))
	} else if intent.FinishesUploads && role.Other() == m.session.SfuRole {
		m.endSessionAfterUploads(wire.Reason_USER_LEFT)
	}
}

func (m *mutation) setDegraded(isDegraded bool, reason wire.Reason) {
	if isDegraded && !m.session.Degraded {
		m.recordEvent(&Event{Kind: EventKind_SESSION_DEGRADED, Reason: reason})
		m.beginOutage(reason)
	} else if !isDegraded && m.session.Degraded {
		m.recordEvent(&Event{Kind: EventKind_SESSION_RECOVERED})
		m.endOutage(m.grant.FindPath(wire.PathID(m.grant.ActivePath)).GetKind())
		m.session.Absent = false
		m.observeRecovery()
	}
	m.session.Degraded = isDegraded
}

func (m *mutation) endSession(reason wire.Reason) {
	m.session.EndReason, m.session.EndedAtMs, m.session.ActiveClockMs = reason, m.timeMs, m.clockMs
	m.session.Degraded, m.session.Absent = false, false
	m.observeEnd()
	m.endOpenAttempt(wire.Outcome_CANCELLED)
	m.dropPaths(func(*wire.Path) bool { return true })
	for _, transfer := range m.session.Transfers {
		m.endTransfer(transfer)
	}
	m.pruneTransfers()
	m.recordEvent(&Event{Kind: EventKind_SESSION_ENDED, Reason: reason, Usage: m.finishUsage(reason)})
	m.recordDepartures()
}
