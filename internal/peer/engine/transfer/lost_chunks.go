package transfer

import "errors"

// ErrChunksLost fails an incoming transfer at once. The registry never takes back a saved chunk,
// so a transfer that continued would count the lost ones.
var ErrChunksLost = errors.New("transfer: the receiver's storage was cleared, and the saved chunks are lost")

// HandleClearedStore fails each incoming transfer that had chunks in the store, also a paused one.
// A provisional one starts again.
func (m *Manager) HandleClearedStore() {
	m.DiscardProvisionalTransfers()
	for _, transfer := range m.Receiver.transfers {
		hadChunks := len(transfer.durable) > 0 || len(transfer.record.GetSaved()) > 0
		if hadChunks && transfer.stage != stagePublished && !transfer.isTerminal() {
			transfer.setUncertainFailure(ErrChunksLost.Error())
		}
	}
	m.markChanged()
}
