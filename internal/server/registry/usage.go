package registry

import (
	"cmp"
	"slices"
	"strings"

	"github.com/galewright/galewright/internal/wire"
)

// Usage exists only for webhooks, so only a command that records events changes it. It is no part of a session's version.

const (
	// maxMeteredPathCount exceeds the relay paths that a session has at once, so a late total finds its predecessor.
	maxMeteredPathCount = 8
	// maxJoinCount bounds the events of a session whose tokens keep changing their subject.
	maxJoinCount = 64
)

func (m *mutation) recordsUsage() bool { return m.outbox != nil && !m.rules.omitsUsage }

// getMeter creates the session's meter if it has none.
func (s *Session) getMeter() *UsageMeter {
	if s.Meter == nil {
		s.Meter = &UsageMeter{Usage: new(Usage)}
	}
	return s.Meter
}

// GetRelayedTotal returns the committed total of a relay path, or 0.
func (s *Session) GetRelayedTotal(pathID uint32) uint64 {
	return s.Meter.findPath(pathID).GetTotalBytes()
}

func (u *UsageMeter) findPath(pathID uint32) *MeteredPath {
	if index := slices.IndexFunc(u.GetPaths(), func(path *MeteredPath) bool { return path.Id == pathID }); index >= 0 {
		return u.Paths[index]
	}
	return nil
}

// applyRelayTotals precedes the command's operation, so the bytes get the cause that held while they were relayed.
func (r *Registry) applyRelayTotals(command *Command) {
	for _, total := range command.RelayTotals {
		if session := r.findLiveSession(total.SessionId); session != nil {
			delete(r.preparation.encoded, session.Id)
			session.applyRelayTotal(total)
		}
	}
}

// applyRelayTotal is idempotent, and ignores a total that is below an earlier one.
func (s *Session) applyRelayTotal(total *RelayTotal) {
	meter, granted := s.getMeter(), s.Grant.FindPath(wire.PathID(total.PathId))
	path := meter.findPath(total.PathId)
	if path == nil {
		if granted == nil {
			return // Its earlier total may have been counted and evicted.
		}
		if len(meter.Paths) >= maxMeteredPathCount {
			meter.Paths = slices.DeleteFunc(meter.Paths, func(old *MeteredPath) bool { return s.Grant.FindPath(wire.PathID(old.Id)) == nil })
		}
		path = &MeteredPath{Id: total.PathId}
		meter.Paths = append(meter.Paths, path)
	}
	if granted != nil {
		path.IsInUse = granted.InUse
	}
	addedBytes := total.TotalBytes - min(path.TotalBytes, total.TotalBytes)
	switch path.TotalBytes += addedBytes; {
	case !path.IsInUse:
		meter.Usage.StandbyBytes += addedBytes
	case meter.HasUsedDirectPath:
		meter.Usage.DirectPathFailedBytes += addedBytes
	default:
		meter.Usage.NoDirectPathBytes += addedBytes
	}
}

// recordActivation follows the activation of path.
func (m *mutation) recordActivation(path *wire.Path) {
	if m.recordsUsage() && path.Kind == wire.PathKind_DIRECT {
		m.session.getMeter().HasUsedDirectPath = true
	}
}

// beginAttendance follows the registration of an instance. In a session without a call, another subject is another person.
func (m *mutation) beginAttendance(role wire.Role, subject string) {
	if !m.recordsUsage() || role == m.session.SfuRole || m.session.IsSecondaryLeg || m.session.hasDeparted() {
		return
	}
	meter := m.session.getMeter()
	if index := slices.IndexFunc(meter.Attendances, func(a *Attendance) bool { return a.Role == role }); index >= 0 {
		if meter.Attendances[index].Subject == subject || m.session.CallId != "" || meter.Usage.JoinCount >= maxJoinCount {
			return
		}
		m.endAttendance(meter.Attendances[index], wire.Reason_NO_REASON)
		meter.Attendances = slices.Delete(meter.Attendances, index, index+1)
	}
	attendance := &Attendance{Role: role, Subject: subject, JoinedAtMs: max(m.timeMs, 1)}
	meter.Attendances = append(meter.Attendances, attendance)
	meter.Usage.add(&Usage{JoinCount: 1, FirstJoinAtMs: attendance.JoinedAtMs})
	m.recordAttendanceEvent(&Event{Kind: EventKind_PARTICIPANT_JOINED}, attendance)
}

// endAttendances follows the end of the session, and a departure that precedes it.
func (m *mutation) endAttendances(reason wire.Reason) {
	if meter := m.session.Meter; meter != nil {
		for _, attendance := range meter.Attendances {
			m.endAttendance(attendance, reason)
		}
		meter.Attendances = nil
	}
}

func (m *mutation) endAttendance(attendance *Attendance, reason wire.Reason) {
	// The wall clocks of two leaders may differ.
	leftAtMs := max(m.timeMs, attendance.JoinedAtMs)
	m.session.Meter.Usage.add(&Usage{ParticipantMs: uint64(leftAtMs - attendance.JoinedAtMs), LastLeaveAtMs: leftAtMs})
	m.recordAttendanceEvent(&Event{Kind: EventKind_PARTICIPANT_LEFT, Reason: reason}, attendance)
}

// recordAttendanceEvent names a person by their token's subject. The participants of a call have events of their own.
func (m *mutation) recordAttendanceEvent(event *Event, attendance *Attendance) {
	if m.session.CallId != "" || attendance.Subject == "" {
		return
	}
	event.Participant = &CallParticipant{
		Id: strings.ToLower(attendance.Role.String()), Name: attendance.Subject, Role: attendance.Role,
		SessionId: m.session.Id, JoinedAtMs: attendance.JoinedAtMs,
	}
	if event.Kind == EventKind_PARTICIPANT_LEFT {
		event.Participant.LeftAtMs = max(m.timeMs, attendance.JoinedAtMs)
	}
	m.recordEvent(event)
}

// finishUsage follows the end of the session. It returns the final usage of the session or, after the last
// session of a call, of that call. Otherwise it adds the session's usage to its call, and returns nil.
func (m *mutation) finishUsage(reason wire.Reason) *Usage {
	if !m.recordsUsage() {
		return nil
	}
	m.endAttendances(reason)
	usage := m.session.getMeter().Usage
	if m.session.Meter = nil; m.session.CallId == "" {
		return usage
	}
	sessionIDs := m.registry.calls[m.session.CallId].ListSessionIDs()
	if !slices.Contains(sessionIDs, m.session.Id) {
		return nil // A secondary leg can outlast the record of its call.
	}
	// recordDepartures follows, and raises the call's version.
	call := m.registry.calls[m.session.CallId].CloneVT()
	usage.add(call.Usage)
	call.Usage, m.registry.calls[call.Id] = usage, call
	if slices.ContainsFunc(sessionIDs, func(id string) bool { return m.registry.findLiveSession(id) != nil }) {
		return nil
	}
	return usage
}

// add accepts nil.
func (u *Usage) add(other *Usage) {
	if other == nil {
		return
	}
	u.FirstJoinAtMs = min(cmp.Or(u.FirstJoinAtMs, other.FirstJoinAtMs), cmp.Or(other.FirstJoinAtMs, u.FirstJoinAtMs))
	u.LastLeaveAtMs = max(u.LastLeaveAtMs, other.LastLeaveAtMs)
	u.JoinCount += other.JoinCount
	u.ParticipantMs += other.ParticipantMs
	u.StandbyBytes += other.StandbyBytes
	u.NoDirectPathBytes += other.NoDirectPathBytes
	u.DirectPathFailedBytes += other.DirectPathFailedBytes
}

// ListSessionIDs returns the primary and secondary legs of the call's participants, with repetitions. c may be nil.
func (c *Call) ListSessionIDs() (ids []string) {
	for _, participant := range c.GetParticipants() {
		ids = append(ids, participant.SessionId, participant.StandbySessionId, participant.DirectSessionId)
	}
	return slices.DeleteFunc(ids, func(id string) bool { return id == "" })
}
