package registry

import (
	"cmp"
	"fmt"
	"strings"

	"github.com/galewright/galewright/internal/wire"
)

// maxFailureSize is the length in bytes to which a peer's failure message is truncated.
const maxFailureSize = 256

func (m *mutation) changeTransfers(command *PeerRequest, changes []*wire.TransferChange) Result {
	role, index := command.Role, m.loadTransferIndex()
	if m.session.AwaitsStore(role) {
		return storeUnknown
	}
	if err := index.checkSavedRanges(changes); err != nil {
		return rejectAsInvalid(err)
	}
	sender := m.session.getParticipant(role)
	if command.RefusesOffers {
		sender.MinOfferRequestId = max(sender.MinOfferRequestId, command.Request.Id+1)
	}
	unfinishedCount, unfinishedSize := index.measureUnfinishedTransfers(role)
	acceptsOffers, hasOffer := !command.RefusesOffers && command.Request.Id >= sender.MinOfferRequestId, false
	for _, change := range changes {
		transfer := index.findTransfer(change.Id)
		if transfer == nil && change.Offer != nil && acceptsOffers && !m.restorePrunedTransfer(role, change) {
			transfer, hasOffer = m.createTransfer(role, change), true
			unfinishedCount, unfinishedSize = unfinishedCount+1, unfinishedSize+change.Offer.SizeVT()
			m.enforceSenderLimits(transfer, unfinishedCount, unfinishedSize)
			m.enforceUploadQuota(transfer)
			m.enforceSegmentRules(transfer)
		}
		switch {
		case transfer == nil || transfer.State.IsTerminal():
		case change.State == wire.TransferState_TRANSFER_FAILED:
			// Once the digest is verified, only the receiver knows whether the file was published.
			if role != transfer.Sender || transfer.State == wire.TransferState_TRANSFER_ACTIVE {
				m.recordPeerFailure(transfer, change.Failure)
			}
		case role != transfer.Sender && !m.registry.AwaitsSender(m.session, change):
			m.recordProgress(transfer, change)
		}
	}
	if hasOffer {
		m.cancelListedTransfers()
	}
	m.pruneTransfers()
	return applied
}

func (m *mutation) enforceSenderLimits(created *wire.Transfer, unfinishedCount, unfinishedSize int) {
	const prefix = "the sender is at the limit of %d "
	if unfinishedCount > wire.MaxUnfinishedTransferCount {
		m.failTransfer(created, fmt.Sprintf(prefix+"unfinished transfers", wire.MaxUnfinishedTransferCount))
	} else if unfinishedSize > wire.MaxUnfinishedOfferSize && !m.rules.hasNoOfferSizeLimit {
		m.failTransfer(created, fmt.Sprintf(prefix+"bytes of names and metadata", wire.MaxUnfinishedOfferSize))
	}
}

func (x *transferIndex) checkSavedRanges(changes []*wire.TransferChange) error {
	rangeCount := x.finishedRangeCount
	for _, transfer := range x.unfinished {
		rangeCount += len(transfer.Saved)
	}
	for _, change := range changes {
		transfer := x.findTransfer(change.Id)
		if transfer == nil {
			continue
		}
		for _, saved := range change.Saved {
			if chunkCount := transfer.File.GetChunkCount(); saved.Start >= saved.End || saved.End > chunkCount {
				return fmt.Errorf(
					"transfer %d: range [%d, %d) is empty or exceeds the chunk count %d", change.Id, saved.Start,
					saved.End, chunkCount,
				)
			}
			if rangeCount++; rangeCount > maxSavedRangeCount {
				return fmt.Errorf("the session is at the limit of %d saved ranges", maxSavedRangeCount)
			}
		}
	}
	return nil
}

// addRecord appends a record that has no state yet.
func (m *mutation) addRecord(sender wire.Role, change *wire.TransferChange) *wire.Transfer {
	transfer := &wire.Transfer{Id: change.Id, Sender: sender, File: change.Offer}
	index := m.loadTransferIndex()
	index.registerID(transfer)
	m.session.Transfers, index.unfinished = append(m.session.Transfers, transfer), append(index.unfinished, transfer)
	return transfer
}

func (m *mutation) createTransfer(sender wire.Role, change *wire.TransferChange) *wire.Transfer {
	transfer := m.addRecord(sender, change)
	m.setTransferState(transfer, wire.TransferState_TRANSFER_ACTIVE)
	if !m.rules.omitsOfferEvent {
		m.recordTransferEvent(EventKind_TRANSFER_OFFERED, transfer)
	}
	return transfer
}

// recordProgress applies a change from the receiver. The transfer is unbound or
// bound to the receiver's store, because a change of store fails bound transfers.
func (m *mutation) recordProgress(transfer *wire.Transfer, change *wire.TransferChange) {
	previous := wire.Ranges(transfer.Saved)
	saved := previous.Union(change.Saved)
	if transfer.StoreId == "" || saved.CountChunks() > previous.CountChunks() {
		transfer.StoreId, transfer.Saved = m.session.GetPeer(transfer.Sender.Other()).Instance.StoreId, saved
		m.markChanged(&transfer.Version)
		m.markUploadProgress(transfer)
	}
	switch change.State {
	case wire.TransferState_TRANSFER_FINALIZING:
		if transfer.State == wire.TransferState_TRANSFER_ACTIVE &&
			saved.CountChunks() == transfer.File.GetChunkCount() {
			m.setTransferState(transfer, change.State)
		}
	case wire.TransferState_TRANSFER_COMPLETED:
		if transfer.State == wire.TransferState_TRANSFER_FINALIZING {
			m.setTransferState(transfer, change.State)
		}
	}
}

// cancelListedTransfers cancels the active transfers that either peer's intent lists.
func (m *mutation) cancelListedTransfers() {
	for _, role := range []wire.Role{wire.Role_FIELD, wire.Role_EXPERT} {
		for _, id := range m.session.GetPeer(role).GetIntent().GetCancelledTransfers() {
			if transfer := m.registry.FindTransfer(m.session, id); transfer.GetState() == wire.TransferState_TRANSFER_ACTIVE {
				m.setTransferState(transfer, wire.TransferState_TRANSFER_CANCELLED)
			}
		}
	}
}

// abandonTransfersOfStore fails the transfers that need the previous store of
// role. A finalizing transfer no longer needs its sender.
func (m *mutation) abandonTransfersOfStore(role wire.Role) {
	for _, transfer := range m.session.Transfers {
		if transfer.Sender == role && transfer.State == wire.TransferState_TRANSFER_ACTIVE {
			m.abandonTransfer(transfer, "the sender moved to another store")
		} else if transfer.Sender != role && transfer.StoreId != "" {
			m.abandonTransfer(transfer, "the receiver moved to another store")
		}
	}
	m.pruneTransfers()
}

// abandonTransfer fails a transfer, unless it is finished, without word from its receiver.
func (m *mutation) abandonTransfer(transfer *wire.Transfer, cause string) {
	switch {
	case transfer.State.IsTerminal():
	case transfer.State == wire.TransferState_TRANSFER_FINALIZING:
		if !m.rules.leavesAbandonedTransferConfirmed {
			transfer.UnconfirmedSince = transfer.Version
		}
		m.failTransfer(transfer, cause+" after the digest was verified"+wire.UnconfirmedFailureSuffix)
	case m.session.precedesRollback(transfer.Version):
		m.failTransfer(transfer, cause+" after the registry was restored"+wire.UnconfirmedFailureSuffix)
	default:
		m.failTransfer(transfer, cause)
	}
}

// recordPeerFailure leaves the outcome unconfirmed if the receiver of a verified file cannot tell whether it was published.
func (m *mutation) recordPeerFailure(transfer *wire.Transfer, failure string) {
	if !m.rules.leavesPeerFailureConfirmed && transfer.State == wire.TransferState_TRANSFER_FINALIZING &&
		strings.HasSuffix(failure, wire.UnconfirmedFailureSuffix) {
		transfer.UnconfirmedSince = transfer.Version
	}
	m.failTransfer(transfer, cmp.Or(failure, "the peer gave no reason"))
}

func (m *mutation) failTransfer(transfer *wire.Transfer, failure string) {
	transfer.Failure = strings.Clone(strings.ToValidUTF8(failure[:min(len(failure), maxFailureSize)], ""))
	m.setTransferState(transfer, wire.TransferState_TRANSFER_FAILED)
}

func (m *mutation) setTransferState(transfer *wire.Transfer, state wire.TransferState) {
	if state > wire.TransferState_TRANSFER_COMPLETED && m.session.precedesRollback(transfer.Version) {
		transfer.UnconfirmedSince = cmp.Or(transfer.UnconfirmedSince, transfer.Version)
	}
	m.setKnownTransferState(transfer, state)
}

// setKnownTransferState is for a state that no lost commit can contradict.
func (m *mutation) setKnownTransferState(transfer *wire.Transfer, state wire.TransferState) {
	index, wasFinished := m.loadTransferIndex(), transfer.State.IsTerminal()
	transfer.State = state
	m.markChanged(&transfer.Version)
	if wasFinished {
		delete(m.registry.transferIndexes, m.session) // A late confirmation is rare, so the index is built again.
	} else if state.IsTerminal() {
		index.markFinished(transfer)
	}
	if state.IsTerminal() {
		m.recordTransferEvent(EventKind_TRANSFER_FINISHED, transfer)
	}
	if state == wire.TransferState_TRANSFER_COMPLETED && m.session.isUpload(transfer) {
		m.session.UsedQuota += computeUploadCharge(transfer)
		m.recordTransferEvent(EventKind_FILE_STORED, transfer)
	}
}

func (m *mutation) loadTransferIndex() *transferIndex { return m.registry.loadTransferIndex(m.session) }

func (x *transferIndex) measureUnfinishedTransfers(sender wire.Role) (count, offerSize int) {
	for _, transfer := range x.unfinished {
		if transfer.Sender == sender {
			count, offerSize = count+1, offerSize+transfer.File.SizeVT()
		}
	}
	return count, offerSize
}
