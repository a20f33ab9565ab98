package engine

import (
	"time"

	"github.com/galewright/galewright/internal/peer/engine/transfer"
	"github.com/galewright/galewright/internal/wire"
)

// SendFile starts an outgoing transfer, which later instances resume.
func (e *Engine) SendFile(now time.Duration, outgoing *wire.OutgoingFile) error {
	if e.lifecycle != running {
		return ErrEnded
	}
	e.now = now
	if outgoing.WholeSource {
		outgoing.File.Replaces = e.state.findReplaced(outgoing)
	}
	if err := e.startOutgoing(outgoing); err != nil {
		return err
	}
	e.state.addOutgoingFile(outgoing)
	return nil
}

func (e *Engine) startOutgoing(outgoing *wire.OutgoingFile) error {
	err := e.plane.SendFile(wire.TransferID(outgoing.Id), outgoing.File)
	if err == nil && outgoing.WholeSource {
		e.plane.RequireUnchangedSource(wire.TransferID(outgoing.Id))
	}
	return err
}

// FindOutgoingFile returns an unfinished outgoing transfer, or nil.
func (e *Engine) FindOutgoingFile(id wire.TransferID) *wire.OutgoingFile {
	return e.state.findOutgoingFile(id)
}

func (e *Engine) transfersChanged(records []*wire.Transfer) {
	for _, record := range records {
		if !transfer.IsSuperseded(record, e.state.PeerState) {
			e.plane.TransferChanged(record)
		}
	}
}

// endTransfers gives an outcome to every transfer that the ended session has left without one.
func (e *Engine) endTransfers() {
	for _, record := range transfer.ListFinalRecords(e.state.PeerState) {
		e.plane.TransferChanged(record)
	}
	e.plane.EndSession()
}

// OperationCompleted answers Output.StartOperation.
func (e *Engine) OperationCompleted(now time.Duration, result transfer.Result) {
	e.now = now
	e.operationCount--
	if err := e.plane.OperationCompleted(now, result); e.lifecycle >= stopped {
		// The file of a transfer that has ended is still to be published or removed.
		e.advanceDataPlane()
		e.reportStopIfIdle()
	} else if err != nil {
		e.StoreReplaced(now)
	}
}

// StoreReplaced reports that a newer instance has opened the store.
func (e *Engine) StoreReplaced(now time.Duration) {
	e.now = now
	e.end(stopped, wire.Reason_REPLACED, "")
}

// advanceTransfers starts operations, reports progress and proposes what the registry should record.
func (e *Engine) advanceTransfers(operations []transfer.Operation, progresses []transfer.Progress) {
	e.storeProgress(progresses)
	for _, operation := range operations {
		if e.lifecycle != stopped || operation.Kind == transfer.RemoveFile {
			e.operationCount++
			e.output.StartOperation(operation)
		}
	}
	for _, progress := range progresses {
		e.output.TransferProgressed(progress)
	}
	if e.isAdmitted() && e.channel.IsFree(e.now, slotTransfers) {
		if changes := e.plane.TakeChanges(e.now); changes != nil {
			e.submit(slotTransfers, &wire.Request{Operation: &wire.Request_ChangeTransfers{
				ChangeTransfers: &wire.ChangeTransfers{Changes: changes},
			}})
		}
	}
}

// storeProgress saves an outcome at once, so that the driver can make it durable before anything depends on it.
func (e *Engine) storeProgress(progresses []transfer.Progress) {
	hasOutcome := false
	for _, progress := range progresses {
		if progress.State.IsTerminal() {
			hasOutcome = true
			e.intents.TransferEnded(progress.ID)
		}
		e.state.transferProgressed(e.config.Role, progress)
	}
	if hasOutcome {
		e.saveState()
	}
}
