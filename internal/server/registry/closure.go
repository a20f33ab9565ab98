package registry

// setClosure changes nothing that peers see, so it keeps the session's version.
func (m *mutation) setClosure(closure *SetClosure) Result {
	if !m.session.IsCurrentInstance(closure.Role, closure.InstanceId) {
		return instanceReplaced
	}
	closed := m.session.getParticipant(closure.Role)
	closed.ClosedAtMs, closed.HasFarewell = closure.ClosedAtMs, closure.HasFarewell
	return applied
}
