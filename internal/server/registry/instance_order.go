package registry

import "github.com/galewright/galewright/internal/wire"

// Start counts order the instances of one store, and start times those of different stores. A hello can wait in
// a socket for any time, so an instance dates its start only after a node has answered it.

const (
	// startOrderToleranceMs is the difference between two starts below which the later arrival wins.
	startOrderToleranceMs = 1000
	// startDatingTimeoutMs is how long after its registration an instance may take to date its start. It spans several
	// satellite round trips, and is shorter than the time for which a gateway waits for a registration.
	startDatingTimeoutMs = 3000
)

var startUnknown = Result{Code: wire.Result_QUEUED, Message: "the order of the instances is not known yet"}

// AwaitsStartTime reports whether command, a registration, would be answered with QUEUED. s may be nil.
func (s *Session) AwaitsStartTime(command *Command) bool {
	if s == nil || s.HasEnded() || command.Register.WasRegistered {
		return false
	}
	current, timeMs := s.getParticipant(command.Register.Role), command.getRules().selectStartClock(command.TimeMs, command.ClockOffsetMs)
	return current.checkStartOrder(command.Register, format(command.FormatVersion), timeMs).Code == wire.Result_QUEUED &&
		!current.hasReplaced(command.Register)
}

// selectStartClock returns the time of a command on the clock that dates starts. A step of one node's wall clock does not move the shared one.
func (r *formatRules) selectStartClock(timeMs, clockOffsetMs int64) int64 {
	if r.ordersStartsByWallClock {
		return timeMs
	}
	return timeMs - clockOffsetMs
}

func (m *mutation) readStartClock() int64 { return m.rules.selectStartClock(m.timeMs, m.clockOffsetMs) }

// NeedsStartTime reports whether the current instance of role has yet to date its start.
func (s *Session) NeedsStartTime(role wire.Role) bool {
	current := s.getParticipant(role)
	return current != nil && (current.IsStartPending || current.StartedAtMs == 0)
}

// checkStartOrder decides whether the instance of command may replace that of p, which may be nil.
func (p *Participant) checkStartOrder(command *RegisterInstance, version format, timeMs int64) Result {
	switch {
	case p == nil || version.getRules().ignoresStartOrder || !command.ReportsStartTime ||
		p.Peer.Instance.StoreId == command.Instance.StoreId:
		return applied
	case command.AgeMs == nil:
		return startUnknown
	case timeMs-*command.AgeMs >= p.StartedAtMs-startOrderToleranceMs,
		// The wall clock has been set back.
		timeMs < p.StartedAtMs-startOrderToleranceMs:
		return applied
	case !p.IsStartPending:
		return instanceReplaced
	case timeMs < p.StartedAtMs+startDatingTimeoutMs:
		return startUnknown
	}
	return applied
}

func (m *mutation) recordStartTime(participant *Participant, command *RegisterInstance) {
	if !m.rules.ignoresStartOrder && command.ReportsStartTime {
		participant.StartedAtMs, participant.IsStartPending = m.readStartClock()-command.GetAgeMs(), command.AgeMs == nil
	}
}
