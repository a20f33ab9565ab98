package transfer

import (
	"slices"

	"github.com/galewright/galewright/internal/wire"
)

// A provisional transfer is an incoming one that only its sender has offered: its record is nil. The receiver stores its
// chunks, but reports, saves, verifies and publishes nothing until the registry's record arrives.
//
// The persisted state lists its ID before its file is opened, and no longer lists it before a chunk is saved.
// A later instance therefore removes the files of all listed IDs.

// Limits of the provisional transfers of one receiver. The sender repeats an offer that exceeds them.
const (
	MaxProvisionalCount = 256
	MaxProvisionalSize  = wire.MaxFileSize
)

// provisionalList tracks PeerState.ProvisionalTransfers.
type provisionalList struct {
	// everListed holds each ID that a stored state may list.
	everListed map[wire.TransferID]bool
	hasChanged bool
}

func (in *incoming) isProvisional() bool { return in.record == nil }

// HandlePeerOffers takes the offers and the withdrawals of the other peer. state has the outcomes of earlier instances.
func (m *Manager) HandlePeerOffers(message *wire.PeerMessage, state *wire.PeerState) {
	for _, id := range message.WithdrawnOffers {
		m.discardProvisional(wire.TransferID(id))
	}
	for _, offer := range message.Offers {
		id := wire.TransferID(offer.Id)
		if m.Receiver.byID[id] == nil && m.acceptsOffer(offer, state) {
			m.Receiver.addTransfer(m.buildState(id, offer.File)).stateWait = stateWaitDue
			m.provisional.everListed[id], m.provisional.hasChanged = true, true
		}
		m.Receiver.HandleQuery(id)
	}
}

func (m *Manager) acceptsOffer(offer *wire.Transfer, state *wire.PeerState) bool {
	id := wire.TransferID(offer.Id)
	_, isFinished := m.finished[id]
	isKnown := isFinished || m.findState(id) != nil || m.Receiver.obsolete[id] != nil ||
		findUnfinished(state, offer.Id) != nil || slices.Contains(state.ReceivedTransfers, offer.Id)
	if id == 0 || isKnown || m.isStoreUnknown || m.sessionEnded || offer.GetFile().Validate() != nil {
		return false
	}
	count, size := 1, offer.File.Size
	for _, transfer := range m.listProvisional() {
		count, size = count+1, size+transfer.file.GetSize()
	}
	return count <= MaxProvisionalCount && size <= MaxProvisionalSize
}

// listProvisional returns the provisional transfers, and the discarded ones whose files may remain.
func (m *Manager) listProvisional() (transfers []*state) {
	for _, transfer := range m.Receiver.transfers {
		if transfer.isProvisional() {
			transfers = append(transfers, &transfer.state)
		}
	}
	for _, file := range m.Receiver.obsolete {
		if file.wasProvisional {
			transfers = append(transfers, &file.state)
		}
	}
	return transfers
}

// discardProvisional forgets the transfer id if it is provisional, and removes its file.
func (m *Manager) discardProvisional(id wire.TransferID) {
	r := &m.Receiver
	transfer := r.byID[id]
	if transfer == nil || !transfer.isProvisional() {
		return
	}
	r.discardBuffers(transfer)
	delete(r.byID, id)
	r.transfers = slices.DeleteFunc(r.transfers, func(other *incoming) bool { return other == transfer })
	r.obsolete[id] = &obsoleteFile{
		state: state{id: id, file: transfer.file, operationPending: transfer.operationPending}, wasProvisional: true,
	}
	m.changed = true
}

// DiscardProvisionalTransfers must follow the end of the sender's instance, which withdraws nothing any more.
func (m *Manager) DiscardProvisionalTransfers() {
	for _, transfer := range slices.Clone(m.Receiver.transfers) {
		m.discardProvisional(transfer.id)
	}
}

// RemoveProvisionalFiles precedes the first record, and removes the provisional files of earlier instances.
func (m *Manager) RemoveProvisionalFiles(stored *wire.PeerState) {
	for _, listed := range stored.ProvisionalTransfers {
		id := wire.TransferID(listed)
		m.provisional.everListed[id], m.provisional.hasChanged, m.changed = true, true, true
		// An earlier release keeps the list without updating it.
		if findUnfinished(stored, listed) == nil {
			m.Receiver.obsolete[id] = &obsoleteFile{state: state{id: id}, wasProvisional: true}
		}
	}
}

// reconcileProvisional precedes the handling of record. It discards a provisional transfer that record contradicts.
func (m *Manager) reconcileProvisional(record *wire.Transfer) {
	id := wire.TransferID(record.Id)
	if transfer := m.Receiver.byID[id]; transfer != nil && (record.Sender == m.role || !record.File.EqualVT(transfer.file)) {
		m.discardProvisional(id)
	}
}

// unlistProvisional precedes the first record of transfer.
func (m *Manager) unlistProvisional(transfer *incoming) {
	if m.provisional.everListed[transfer.id] {
		transfer.stateWait, m.provisional.hasChanged = stateWaitDue, true
	}
}

// UpdateProvisionalList reports whether it has changed state, which must then be saved before the operations of Poll start.
func (m *Manager) UpdateProvisionalList(state *wire.PeerState) (hasChanged bool) {
	if !m.provisional.hasChanged {
		return false
	}
	m.provisional.hasChanged, state.ProvisionalTransfers = false, nil
	for _, transfer := range m.listProvisional() {
		// A record may follow the discarded transfer with its ID.
		if successor := m.Receiver.byID[transfer.id]; successor == nil || successor.isProvisional() {
			state.ProvisionalTransfers = append(state.ProvisionalTransfers, uint64(transfer.id))
		}
	}
	slices.Sort(state.ProvisionalTransfers)
	return true
}
