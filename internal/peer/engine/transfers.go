package engine

import (
	"slices"
	"time"

	"github.com/galewright/galewright/internal/peer/engine/transfer"
	"github.com/galewright/galewright/internal/peer/recording"
	"github.com/galewright/galewright/internal/wire"
)

// SendFile starts an outgoing transfer, which later instances resume. An unfinished transfer with its ID continues.
func (e *Engine) SendFile(now time.Duration, outgoing *wire.OutgoingFile) error {
	if e.lifecycle != running {
		return ErrEnded
	}
	e.now = now
	if e.FindOutgoingFile(wire.TransferID(outgoing.Id)) != nil {
		e.inherited.adoptOffer(outgoing.Id)
		return nil
	} else if isDeparting(e) && outgoing.File.GetMimeType() != recording.MIMEType {
		return ErrEnded
	}
	if outgoing.WholeSource {
		outgoing.File.Replaces = e.state.findReplaced(outgoing)
	}
	if err := e.startOutgoing(outgoing, e.plane.SendFile); err != nil {
		return err
	}
	if e.state.addOutgoingFile(outgoing); e.outcomes.hasRecords {
		e.completeRepeatedOffers(outgoing)
	}
	return nil
}

func (e *Engine) startOutgoing(outgoing *wire.OutgoingFile, addTransfer func(wire.TransferID, *wire.FileInfo) error) error {
	err := addTransfer(wire.TransferID(outgoing.Id), outgoing.File)
	if err == nil && outgoing.WholeSource {
		e.plane.GetTransfers().RequireUnchangedSource(wire.TransferID(outgoing.Id))
	}
	if err == nil && outgoing.Urgent {
		e.plane.GetTransfers().MarkUrgent(wire.TransferID(outgoing.Id))
	}
	return err
}

// SetOfferHeld lets the driver delay an offer until the state with its source is stored.
func (e *Engine) SetOfferHeld(id wire.TransferID, isHeld bool) {
	e.plane.GetTransfers().SetOfferHeld(id, isHeld)
}

// FindOutgoingFile returns an unfinished outgoing transfer, or nil.
func (e *Engine) FindOutgoingFile(id wire.TransferID) *wire.OutgoingFile {
	return e.state.findOutgoingFile(id)
}

func (e *Engine) handleTransferChanges(records []*wire.Transfer) {
	for _, record := range records {
		if e.config.Instance.IsStoreUnknown {
			// The state says nothing about the transfer.
			e.plane.HandleTransferChange(record)
			continue
		}
		e.outcomes.confirmer.HandleRecord(record, e.state.PeerState)
		if reconciled := transfer.ReconcileRecord(record, e.state.PeerState, e.config.Role); reconciled != nil {
			e.plane.HandleTransferChange(reconciled)
		}
	}
	if e.repeatUnreleasedOutcomes(); !e.outcomes.hasRecords && !e.inherited.isUnchecked {
		e.outcomes.hasRecords = true
		e.completeRepeatedOffers(e.state.OutgoingFiles...)
	}
}

// completeRepeatedOffers answers from the state, because a registry that has pruned a transfer would start it again.
func (e *Engine) completeRepeatedOffers(files ...*wire.OutgoingFile) {
	for _, record := range e.plane.GetTransfers().ListSentRecords(e.state.PeerState, files) {
		e.plane.HandleTransferChange(record)
	}
}

// HandleOperationResult answers Output.StartOperation.
func (e *Engine) HandleOperationResult(now time.Duration, result transfer.Result) {
	e.now = now
	e.operationCount--
	if result.Kind == transfer.VerifyFile && result.Err == nil {
		transfer.MarkVerified(e.state.PeerState, result.Transfer, e.config.Instance.StoreId)
		e.state.markChanged()
		e.saveState()
	}
	if result.IsLast && result.Err == nil && transfer.ReleaseOutcome(e.state.PeerState, result.Transfer) {
		e.state.markChanged()
	}
	if err := e.plane.HandleOperationResult(now, result); e.lifecycle >= stopped {
		// The file of a transfer that has ended is still to be published or removed.
		e.advanceDataPlane()
		e.saveState()
		e.reportStopIfIdle()
	} else if err != nil {
		e.StoreReplaced(now)
	}
}

// NeedsSourceReads is false once the engine has stopped. A driver may then answer a blocked read with an error.
func (e *Engine) NeedsSourceReads() bool { return e.lifecycle < stopped }

// StoreReplaced reports that a newer instance has opened the store.
func (e *Engine) StoreReplaced(now time.Duration) {
	e.now = now
	e.end(stopped, wire.Reason_REPLACED, "")
}

// advanceTransfers starts operations, reports progress and proposes what the registry should record.
func (e *Engine) advanceTransfers(operations []transfer.Operation, progresses []transfer.Progress) {
	e.storeProgress(progresses)
	for _, progress := range progresses {
		if progress.State == wire.TransferState_NO_TRANSFER_STATE &&
			transfer.FindSentOutcome(e.state.PeerState, uint64(progress.ID)).IsTerminal() {
			// A repeated offer does not take back a reported outcome.
			continue
		}
		transfer.RestoreSavedRanges(e.state.PeerState, &progress)
		// A later instance repeats the outcome without checking the source.
		progress.SourceChanged = slices.Contains(e.state.OutdatedTransfers, uint64(progress.ID))
		e.output.TransferProgressed(progress)
	}
	for _, operation := range operations {
		if e.lifecycle != stopped || operation.IsLast {
			e.operationCount++
			e.output.StartOperation(operation)
		}
	}
	e.submitConfirmation()
	// An offer does not wait for the other peer, whom its webhook may start.
	if e.lifecycle == running && e.authority.GetGeneration() != 0 && !e.channel.IsListIncomplete() &&
		e.channel.IsFree(e.now, slotTransfers) {
		if changes := e.plane.TakeChanges(e.now); changes != nil {
			e.submit(slotTransfers, &wire.Request{Operation: &wire.Request_ChangeTransfers{
				ChangeTransfers: &wire.ChangeTransfers{Changes: changes},
			}})
		}
	}
}

// storeProgress saves a new transfer or an outcome at once, so that the driver can make it durable before it reports it.
func (e *Engine) storeProgress(progresses []transfer.Progress) {
	hasNewList := e.plane.GetTransfers().UpdateProvisionalList(e.state.PeerState)
	if hasNewList {
		e.state.markChanged()
	}
	for _, progress := range progresses {
		if progress.State.IsTerminal() {
			e.intents.ForgetTransfer(progress.ID)
		}
		e.state.handleTransferProgress(e.config.Role, progress)
	}
	if len(progresses) > 0 || hasNewList {
		e.saveState()
	}
}
