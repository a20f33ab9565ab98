package engine

import (
	"slices"
	"time"

	"github.com/galewright/galewright/internal/peer/engine/dataplane"
	"github.com/galewright/galewright/internal/peer/engine/transfer"
	"github.com/galewright/galewright/internal/wire"
)

// SendFile starts an outgoing transfer, which later instances resume.
func (e *Engine) SendFile(now time.Duration, outgoing *wire.OutgoingFile) error {
	if e.hasEnded() {
		return ErrEnded
	}
	e.now = now
	if err := e.plane.SendFile(wire.TransferID(outgoing.Id), outgoing.File); err != nil {
		return err
	}
	e.state.OutgoingFiles, e.stateChanged = append(e.state.OutgoingFiles, outgoing), true
	return nil
}

// FindSource returns the source of an unfinished outgoing transfer.
func (e *Engine) FindSource(id wire.TransferID) (source string, found bool) {
	if index := e.findOutgoingFile(id); index >= 0 {
		return e.state.OutgoingFiles[index].Source, true
	}
	return "", false
}

func (e *Engine) findOutgoingFile(id wire.TransferID) int {
	return slices.IndexFunc(e.state.OutgoingFiles, func(outgoing *wire.OutgoingFile) bool {
		return wire.TransferID(outgoing.Id) == id
	})
}

// OperationCompleted answers Output.StartOperation.
func (e *Engine) OperationCompleted(now time.Duration, result transfer.Result) {
	e.now = now
	e.operationCount--
	if err := e.plane.OperationCompleted(now, result); e.stopped {
		// The partial file of a transfer that ended during this operation is still to be removed.
		e.advanceDataPlane()
		e.reportStopIfIdle()
	} else if err != nil {
		e.StoreReplaced(now)
	}
}

// StoreReplaced reports that a newer instance has opened the store.
func (e *Engine) StoreReplaced(now time.Duration) {
	e.now = now
	e.stop(wire.Reason_REPLACED, "")
}

// GetStatistics returns the current rates and totals.
func (e *Engine) GetStatistics(now time.Duration) dataplane.Statistics {
	return e.plane.GetStatistics(now)
}

func (e *Engine) advanceDataPlane() {
	work := e.plane.Poll(e.now)
	for _, transmission := range work.Transmissions {
		if e.paths.findOpen(transmission.Path) != nil {
			e.output.SendDatagrams(transmission.Path, transmission.Datagrams)
			e.payloadSentAt = e.now
		}
	}
	for _, operation := range work.Operations {
		if !e.stopped || operation.Kind == transfer.RemoveFile {
			e.operationCount++
			e.output.StartOperation(operation)
		}
	}
	for _, progress := range work.Progress {
		e.transferProgressed(progress)
	}
	if e.isAdmitted() && e.channel.IsFree(e.now, slotTransfers) {
		if changes := e.plane.TakeChanges(e.now); changes != nil {
			e.submit(slotTransfers, &wire.Request{Operation: &wire.Request_ChangeTransfers{
				ChangeTransfers: &wire.ChangeTransfers{Changes: changes},
			}})
		}
	}
	// A deadline in the past belongs to a batch that waits for its slot.
	if deadline, needed := e.plane.GetDeadline(); needed && e.isAdmitted() {
		e.wakeAt(max(deadline, e.now+time.Millisecond))
	}
}

func (e *Engine) transferProgressed(progress transfer.Progress) {
	if progress.State.IsTerminal() {
		e.intents.TransferEnded(progress.ID)
		if index := e.findOutgoingFile(progress.ID); index >= 0 {
			e.state.OutgoingFiles, e.stateChanged = slices.Delete(e.state.OutgoingFiles, index, index+1), true
		}
	}
	e.output.TransferProgressed(progress)
}
