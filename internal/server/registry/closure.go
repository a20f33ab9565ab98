package registry

// setClosure changes nothing that peers see, so it keeps the session's version.
func (m *mutation) setClosure(closure *SetClosure) Result {
	if !m.session.IsCurrentInstance(closure.Role, closure.InstanceId) {
		return instanceReplaced
	}
	m.session.getParticipant(closure.Role).ClosedAtMs = closure.ClosedAtMs
	return applied
}
