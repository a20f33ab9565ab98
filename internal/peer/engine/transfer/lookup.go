package transfer

import "github.com/galewright/galewright/internal/wire"

// HasEnded reports whether id is known to have its outcome.
func (m *Manager) HasEnded(id wire.TransferID) bool {
	known := m.findState(id)
	_, isFinished := m.finished[id]
	return isFinished || known != nil && known.isTerminal()
}
