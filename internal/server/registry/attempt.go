package registry

import (
	"cmp"
	"fmt"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/galewright/galewright/internal/wire"
)

func (m *mutation) beginAttempt(begin *wire.BeginAttempt, command *PeerRequest) {
	// A file can stall beside moving video.
	if begin.Reason != wire.Reason_PATH_SWITCH && begin.Reason != wire.Reason_FILE_STALLED {
		m.beginOutage(begin.Reason)
	}
	admitsInstance := begin.Step == wire.Step_REJOIN && !m.session.areBothAdmitted()
	if admitsInstance {
		m.endOpenAttempt(wire.Outcome_SUPERSEDED)
	} else {
		m.endOpenAttempt(wire.Outcome_FAILED)
	}
	grant := m.grant
	grant.Epoch++
	grant.Step, grant.Outcome, grant.TimeoutMs = begin.Step, wire.Outcome_OPEN, begin.TimeoutMs
	grant.Reason, grant.Evidence = begin.Reason, begin.Evidence
	m.markChanged(&grant.Version)

	lastOldPathID := m.session.LastPathId
	if begin.Step != wire.Step_WAIT {
		m.session.EscalatedEpoch = grant.Epoch
		if begin.Step == wire.Step_REJOIN {
			m.rebuildPaths(command, admitsInstance)
		} else {
			grant.PreferredPath = m.putPathInUse(begin.Step.GetPathKind(), begin.UsePath, command)
		}
	}
	m.recordAttempt(command, lastOldPathID)
}

// recordAttempt appends the grant's attempt, which created the paths after lastOldPathID.
func (m *mutation) recordAttempt(command *PeerRequest, lastOldPathID uint32) {
	grant := m.grant
	if len(m.session.Attempts) == 0 {
		m.session.Attempts = []*Attempt{{}}
	} else {
		m.archiveNewestAttempt()
	}
	attempt := m.getNewestAttempt()
	*attempt = Attempt{
		Epoch: grant.Epoch, Step: grant.Step, Outcome: grant.Outcome, Reason: grant.Reason, Evidence: grant.Evidence,
		Requester: command.Role, StartedAtMs: m.timeMs, UsedPath: command.Request.GetBeginAttempt().UsePath,
	}
	for _, placement := range m.session.Placements {
		if config := placement.Config; config.Id > lastOldPathID {
			attempt.CreatedPaths = append(
				attempt.CreatedPaths, &CreatedPath{Id: config.Id, Kind: config.Kind, RelayId: config.RelayId},
			)
		}
	}
}

func (m *mutation) archiveNewestAttempt() {
	attempt, history := m.getNewestAttempt(), m.session.AttemptHistory
	// Each epoch that was not skipped has one attempt.
	if attempt.Epoch-m.session.countSkippedEpochs(attempt.Epoch) >= MaxAttemptHistory {
		_, oldestSize := protowire.ConsumeBytes(history)
		history = history[oldestSize:]
	}
	size := attempt.SizeVT()
	history = append(protowire.AppendVarint(history, uint64(size)), make([]byte, size)...)
	_, _ = attempt.MarshalToSizedBufferVT(history) // It fills the last size bytes and has no failure case.
	m.session.AttemptHistory = history
}

// CloneWithHistory returns a copy for inspection, whose Attempts includes the earlier attempts.
func (s *Session) CloneWithHistory() *Session {
	clone := s.CloneVT()
	var earlier []*Attempt
	for history := s.AttemptHistory; len(history) > 0; {
		encoded, size := protowire.ConsumeBytes(history)
		attempt := new(Attempt)
		if err := cmp.Or(protowire.ParseError(size), attempt.UnmarshalVT(encoded)); err != nil {
			panic(fmt.Errorf("registry: decode attempt history: %w", err))
		}
		earlier, history = append(earlier, attempt), history[size:]
	}
	clone.Attempts, clone.AttemptHistory = append(earlier, clone.Attempts...), nil
	return clone
}

func (m *mutation) completeAttempt(pathID uint32) {
	m.endOpenAttempt(wire.Outcome_RECOVERED)
	m.getNewestAttempt().RecoveredPath = pathID
	m.session.RecoveredEpoch = m.grant.Epoch
	m.endOutage(m.grant.GetPathKind(wire.PathID(pathID)))
	// Only an attempt's beginning puts a path in use, so evidence on a spare path confirms the preferred one.
	activeID := pathID
	if !m.grant.FindPath(wire.PathID(pathID)).GetInUse() {
		activeID = m.grant.PreferredPath
	}
	if activeID != 0 {
		m.activatePath(activeID, pathID)
	}
}

func (m *mutation) timeOutAttempt(epoch uint64) Result {
	if m.grant.Epoch != epoch || m.grant.Outcome != wire.Outcome_OPEN {
		return rejectAsStale("the attempt has ended")
	}
	m.endOpenAttempt(wire.Outcome_TIMED_OUT)
	return applied
}

// endOpenAttempt is the only transition to a terminal state. Without an open attempt it does nothing.
func (m *mutation) endOpenAttempt(outcome wire.Outcome) {
	if m.grant.Outcome != wire.Outcome_OPEN {
		return
	}
	attempt := m.getNewestAttempt()
	m.grant.Outcome, attempt.Outcome, attempt.EndedAtMs = outcome, outcome, m.timeMs
	m.markChanged(&m.grant.Version)
}

func (m *mutation) getNewestAttempt() *Attempt { return m.session.Attempts[len(m.session.Attempts)-1] }
