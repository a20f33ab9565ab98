package freezes

// DiscardInherited forgets the freezes and the picture gap that an earlier session left in the store.
func (m *Meter) DiscardInherited() {
	m.inherited, m.earlier = nil, predecessor{startedAt: m.earlier.startedAt}
	if m.hasPeerLeft {
		m.phase, m.hasPeerLeft = awaitingFirst, false
	}
}
