package transfer

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/galewright/galewright/internal/peer/storage/store"
	"github.com/galewright/galewright/internal/platform/clock"
	"github.com/galewright/galewright/internal/wire"
)

// Manager holds every transfer of one peer and connects them to the registry,
// the disk and the user. Its Sender and Receiver face the network.
type Manager struct {
	Sender   Sender
	Receiver Receiver

	role    wire.Role
	storeID string
	// isStoreUnknown is true from MarkStoreUnknown until OpenStore.
	isStoreUnknown bool
	// finished holds the transfers that have ended and been released, with the versions of their last records.
	finished map[wire.TransferID]uint64
	// verified holds the incoming transfers that ListFinalRecords has found marked by MarkVerified.
	verified map[wire.TransferID]bool
	// paused and cancelled are sorted.
	paused, cancelled []uint64
	// replaced is true once the store has a newer instance. No more work starts.
	replaced bool
	// isFinal is true once the session has ended and no confirmation is possible any more.
	sessionEnded, isFinal  bool
	isDiskTimeoutSuspended bool
	// deletion is set by HandleDeletion. HandleSenderDecisions sets the sorted lostCancellations and approved.
	deletion                    *wire.SocketError
	lostCancellations, approved []uint64
	// changed is true if an event since the last pass may have created work.
	changed  bool
	schedule schedule
	watchdog diskWatchdog
	batcher  changeBatcher
	progress []Progress

	provisional provisionalList
}

// NewManager returns the Manager of the peer that has role and the store storeID.
func NewManager(role wire.Role, storeID string) *Manager {
	return &Manager{
		Sender:   Sender{byID: map[wire.TransferID]*outgoing{}},
		Receiver: Receiver{byID: map[wire.TransferID]*incoming{}, obsolete: obsoleteFiles{}},
		role:     role,
		storeID:  storeID,
		finished: map[wire.TransferID]uint64{},
		verified: map[wire.TransferID]bool{},
		schedule: schedule{deadline: clock.Never},

		provisional: provisionalList{everListed: map[wire.TransferID]bool{}},
	}
}

// SetEpoch adopts a newer epoch. The caller forgets every Segment in flight.
func (m *Manager) SetEpoch(epoch wire.Epoch) {
	m.schedule.epoch, m.changed, m.batcher.nextAt = epoch, true, 0
	m.Sender.handleNewEpoch()
	m.Receiver.handleNewEpoch()
}

// SendFile starts an outgoing transfer. A known id is ignored, with ErrAlreadyEnded if its transfer has ended.
func (m *Manager) SendFile(id wire.TransferID, file *wire.FileInfo) error {
	m.discardProvisional(id)
	_, isFinished := m.finished[id]
	if known := m.findState(id); isFinished || known != nil && known.isTerminal() {
		return ErrAlreadyEnded
	} else if sent := m.Sender.byID[id]; sent != nil && sent.isPrefetch() {
		return m.promotePrefetch(sent)
	} else if known != nil {
		return nil
	}
	if err := file.Validate(); err != nil {
		return err
	}
	if m.isStoreUnknown {
		return store.ErrUnreadable
	}
	unfinishedCount, offerSize := 0, file.SizeVT()
	for _, transfer := range m.Sender.transfers {
		if !transfer.isTerminal() {
			unfinishedCount, offerSize = unfinishedCount+1, offerSize+transfer.file.SizeVT()
		}
	}
	if unfinishedCount >= wire.MaxUnfinishedTransferCount {
		return fmt.Errorf("%w: limit %d", ErrTooManyTransfers, wire.MaxUnfinishedTransferCount)
	}
	if offerSize > wire.MaxUnfinishedOfferSize {
		return fmt.Errorf(
			"%w: their names and metadata exceed %d bytes",
			ErrTooManyTransfers,
			wire.MaxUnfinishedOfferSize,
		)
	}
	return m.ResumeFile(id, file)
}

// ResumeFile starts an outgoing transfer of an earlier instance. SendFile's limits
// do not apply, because the state also holds transfers whose outcomes were not yet reported.
func (m *Manager) ResumeFile(id wire.TransferID, file *wire.FileInfo) error {
	if err := file.Validate(); err != nil || m.findState(id) != nil {
		return err
	}
	m.Sender.addTransfer(m.buildState(id, file))
	m.reportProgress(id)
	return nil
}

// RequireUnchangedSource follows SendFile. A CheckSource then precedes the report of the transfer's completion.
func (m *Manager) RequireUnchangedSource(id wire.TransferID) {
	if transfer := m.Sender.byID[id]; transfer != nil {
		transfer.checksSource = true
	}
}

// SetOfferHeld keeps the offer of an outgoing transfer from the registry, or releases it.
func (m *Manager) SetOfferHeld(id wire.TransferID, isHeld bool) {
	if transfer := m.Sender.byID[id]; transfer != nil {
		transfer.isOfferHeld, m.batcher.mayHaveChanges, m.changed = isHeld, true, true
	}
}

// MarkUrgent follows SendFile. The transfer's segments then go before those of transfers that are not urgent.
func (m *Manager) MarkUrgent(id wire.TransferID) {
	if transfer := m.Sender.byID[id]; transfer != nil {
		transfer.isUrgent = true
		slices.SortStableFunc(m.Sender.transfers, compareSendingOrder)
	}
}

// HandleRecord takes a registry record. An unknown transfer starts, in either direction.
func (m *Manager) HandleRecord(record *wire.Transfer) {
	id := wire.TransferID(record.GetId())
	if m.isRecordObsolete(record) || record.GetFile().Validate() != nil {
		return
	}
	delete(m.finished, id)
	m.reconcileProvisional(record)
	if sent := m.Sender.byID[id]; sent != nil {
		sent.endPrefetch()
	}
	transfer := m.findState(id)
	switch {
	case transfer == nil && record.Sender == m.role:
		transfer = &m.Sender.addTransfer(m.buildState(id, record.File)).state
	case transfer == nil:
		transfer = &m.Receiver.addTransfer(m.buildState(id, record.File)).state
	case transfer.record != nil && record.Version <= transfer.record.Version,
		transfer.isTerminal() && !transfer.isResolving:
		return
	}
	if received := m.Receiver.byID[id]; received != nil && received.isProvisional() {
		m.unlistProvisional(received)
	}
	switch {
	case record.Sender == m.role:
		m.Sender.removeSaved(id, wire.Ranges(record.Saved).Subtract(transfer.record.GetSaved()))
		transfer.isResolving = transfer.checksSource && record.State == wire.TransferState_TRANSFER_COMPLETED
	case !m.mayHoldFile(record):
		transfer.setFailure("the receiver restarted with another store, which lacks the saved chunks")
	case record.UnconfirmedSince != 0 && !record.State.IsTerminal():
		// The session has ended, and the registry waits for what the disk holds.
		record = record.CloneVT()
		record.State, record.Failure = wire.TransferState_TRANSFER_FAILED, sessionEndedFailure
		fallthrough
	default:
		transfer.isResolving = record.UnconfirmedSince != 0
	}
	transfer.record, m.batcher.recordChanged = record, true
	m.reportProgress(id)
}

// isRecordObsolete reports whether record belongs to a released transfer. An unfinished record
// that follows the outcome is a new transfer: the registry has pruned the ID, and accepted it again.
func (m *Manager) isRecordObsolete(record *wire.Transfer) bool {
	version, isFinished := m.finished[wire.TransferID(record.GetId())]
	return isFinished && (version == 0 || record.Version <= version || record.State.IsTerminal())
}

// mayHoldFile reports whether the receiver's store storeID can have chunks of the file of record.
func mayHoldFile(storeID string, record *wire.Transfer) bool {
	return record.StoreId == "" || record.StoreId == storeID
}

// EndSession ends the transfers that the registry has not ended, such as those
// that it never knew. Stored files are then published or removed.
// With awaitsReceiver, the transfers that another store can still confirm are left for a second call.
func (m *Manager) EndSession(awaitsReceiver bool) {
	m.sessionEnded, m.isFinal, m.changed = true, !awaitsReceiver, true
	m.DiscardProvisionalTransfers()
	if m.isFinal {
		m.schedule.approvalDeadline = 0
	}
	for _, transfer := range m.Sender.transfers {
		if !awaitsReceiver || transfer.record.GetUnconfirmedSince() == 0 {
			m.failLocally(&transfer.state, sessionEndedFailure)
		}
	}
	for _, transfer := range m.Receiver.transfers {
		if transfer.isApproved = m.isApproved(transfer.id); transfer.isResolving {
			m.reportProgress(transfer.id)
		} else if !awaitsReceiver || transfer.record.GetUnconfirmedSince() == 0 {
			transfer.isResolving = transfer.isFinalizing() ||
				!transfer.isTerminal() && m.mayHaveFinalized(transfer.id)
			m.failLocally(&transfer.state, sessionEndedFailure)
		}
	}
}

const sessionEndedFailure = "the session ended before the registry confirmed the transfer's outcome" +
	wire.UnconfirmedFailureSuffix

// failLocally ends an unfinished transfer without the registry.
func (m *Manager) failLocally(transfer *state, failure string) {
	if !transfer.isTerminal() {
		transfer.record = &wire.Transfer{
			State: wire.TransferState_TRANSFER_FAILED, Failure: failure,
			Saved: transfer.record.GetSaved(), StoreId: transfer.record.GetStoreId(),
		}
		m.reportProgress(transfer.id)
	}
}

// SetIntent replaces the IDs of the paused and of the cancelled transfers.
func (m *Manager) SetIntent(paused, cancelled []uint64) {
	m.paused, m.cancelled = slices.Sorted(slices.Values(paused)), slices.Sorted(slices.Values(cancelled))
	for _, transfer := range m.Sender.transfers {
		m.applyIntent(&transfer.state)
	}
	for _, transfer := range m.Receiver.transfers {
		m.applyIntent(&transfer.state)
	}
	m.markChanged()
}

// SetDiskTimeoutSuspended stops DiskTimeout while the status cannot tell the user of a failing disk.
func (m *Manager) SetDiskTimeoutSuspended(isSuspended bool) {
	m.changed = m.changed || isSuspended != m.isDiskTimeoutSuspended
	m.isDiskTimeoutSuspended = isSuspended
}

// HandleResult takes the result of an operation. It returns only store.ErrReplaced.
func (m *Manager) HandleResult(now time.Duration, result Result) error {
	if errors.Is(result.Err, store.ErrReplaced) {
		m.replaced = true
		return store.ErrReplaced
	}
	if m.handleObsoleteResult(now, result) {
		return nil
	}
	if sent := m.Sender.byID[result.Transfer]; sent != nil {
		result = sent.excuseFailedRead(result)
	}
	common := m.findState(result.Transfer)
	wasResolving := common.isResolving
	common.endOperation(now, result.Err, m.isDiskTimeoutSuspended)
	common.isReleased = result.IsLast && result.Err == nil
	if transfer := m.Sender.byID[result.Transfer]; transfer != nil {
		m.Sender.handleResult(transfer, result)
	} else {
		m.watchdog.storeAnsweredAt = now
		m.Receiver.handleResult(m.Receiver.byID[result.Transfer], result)
	}
	if wasResolving {
		m.reportProgress(result.Transfer)
	}
	m.markChanged()
	return nil
}

// Poll returns the disk operations that are due, valid until the next call, and
// the progress since the last call. sendRate sizes the read-ahead.
// Operations need no epoch, which an instance gets only while the other peer is online.
func (m *Manager) Poll(now time.Duration, sendRate wire.Bitrate) ([]Operation, []Progress) {
	clear(m.schedule.operations)
	m.schedule.operations = m.schedule.operations[:0]
	m.schedule.sessionEnded = m.sessionEnded
	m.watchdog.recordPoll(now, m.isDiskTimeoutSuspended)
	if !m.replaced && (m.changed || m.Sender.changed || m.Receiver.changed || now >= m.schedule.deadline) {
		m.schedule.now, m.schedule.deadline, m.changed = now, clock.Never, false
		if m.failBlockedOperations() {
			m.markChanged()
		}
		m.Sender.planWork(&m.schedule, sendRate)
		m.Receiver.planWork(&m.schedule)
		m.releaseFinished()
	}
	if m.isStoreUnknown {
		m.refuseOperations(now)
	}
	progress := m.progress
	m.progress = nil
	return m.schedule.operations, progress
}

// GetDeadline returns when Poll and TakeChanges are next needed, or clock.Never.
func (m *Manager) GetDeadline() time.Duration {
	if m.replaced {
		return clock.Never
	}
	return min(m.schedule.deadline, m.batcher.getDeadline())
}

// isUnreported reports whether Poll has yet to return the outcome of a known transfer.
func (m *Manager) isUnreported(id wire.TransferID) bool {
	transfer := m.findState(id)
	return transfer != nil && (!transfer.isTerminal() || transfer.isResolving) ||
		slices.ContainsFunc(m.progress, func(progress Progress) bool { return progress.ID == id })
}

// markChanged follows an event that may stop a transfer or change what the registry lacks.
func (m *Manager) markChanged() {
	m.changed, m.batcher.mayHaveChanges = true, true
	m.Sender.rewindStopped()
}

func (m *Manager) findState(id wire.TransferID) *state {
	if transfer := m.Sender.byID[id]; transfer != nil {
		return &transfer.state
	}
	if transfer := m.Receiver.byID[id]; transfer != nil {
		return &transfer.state
	}
	return nil
}

func (m *Manager) buildState(id wire.TransferID, file *wire.FileInfo) state {
	transfer := state{id: id, file: file}
	m.applyIntent(&transfer)
	return transfer
}

func (m *Manager) applyIntent(transfer *state) {
	_, transfer.paused = slices.BinarySearch(m.paused, uint64(transfer.id))
	_, transfer.cancelled = slices.BinarySearch(m.cancelled, uint64(transfer.id))
}

// reportProgress follows the creation of a transfer, each change of its record, and each step of its resolution.
func (m *Manager) reportProgress(id wire.TransferID) {
	if transfer := m.Sender.byID[id]; transfer != nil {
		if !transfer.isResolving {
			m.progress = append(m.progress, transfer.buildProgress())
		}
	} else if transfer := m.Receiver.byID[id]; !transfer.isResolving || !transfer.mayBeWhole(m.isFinal) {
		transfer.isResolving = false
		progress := transfer.buildProgress()
		if transfer.stage != stagePublished && !mayHoldFile(m.storeID, transfer.record) {
			progress.otherStoreID = transfer.record.StoreId
		}
		m.progress = append(m.progress, progress)
	}
	m.markChanged()
}

func (m *Manager) releaseFinished() {
	release := func(transfer *state) bool {
		if transfer.isReleased {
			m.finished[transfer.id] = transfer.record.GetVersion()
			delete(m.Sender.byID, transfer.id)
			delete(m.Receiver.byID, transfer.id)
		}
		return transfer.isReleased
	}
	m.Sender.transfers = slices.DeleteFunc(m.Sender.transfers, func(transfer *outgoing) bool {
		isReleased := release(&transfer.state)
		if isReleased && transfer.isPrefetch() {
			// The file may still be sent.
			delete(m.finished, transfer.id)
		}
		return isReleased
	})
	m.Receiver.transfers = slices.DeleteFunc(m.Receiver.transfers, func(transfer *incoming) bool {
		return release(&transfer.state)
	})
}
