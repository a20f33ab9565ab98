package client

import (
	"github.com/galewright/galewright/internal/peer/engine/transfer"
	"github.com/galewright/galewright/internal/wire"
)

// TransferID identifies a transfer within a session.
type TransferID uint64

// String returns the spelling of the browser SDK, the HTTP API and webhooks.
func (id TransferID) String() string { return wire.TransferID(id).String() }

// Progress is the state of one transfer.
type Progress struct {
	ID       TransferID
	Outgoing bool
	File     *FileInfo
	State    TransferState
	// Saved and SavedBytes cover what the receiver has stored durably and the registry has recorded.
	Saved      ChunkRanges
	SavedBytes uint64
	// Location is set at the receiver once it has published the file.
	Location string
	// Failure explains TransferFailed. It may be the other peer's text.
	Failure string
	// SourceChanged is set at the sender, with TransferCompleted, if a Whole source changed after its last read. The
	// receiver has the version that was offered, so send the file again before deleting it.
	SourceChanged bool
}

func exportProgress(progress transfer.Progress) Progress {
	return Progress{
		ID: TransferID(progress.ID), Outgoing: progress.Outgoing, File: exportFileInfo(progress.File),
		State: TransferState(progress.State), Saved: exportRanges(progress.Saved), SavedBytes: progress.SavedBytes,
		Location: progress.Location, Failure: progress.Failure, SourceChanged: progress.SourceChanged,
	}
}

// TransferState is the type of Progress.State.
type TransferState int32

// Values of Progress.State. It is 0 until the registry has recorded the transfer.
const (
	TransferActive     = TransferState(wire.TransferState_TRANSFER_ACTIVE)
	TransferFinalizing = TransferState(wire.TransferState_TRANSFER_FINALIZING)
	TransferCompleted  = TransferState(wire.TransferState_TRANSFER_COMPLETED)
	TransferFailed     = TransferState(wire.TransferState_TRANSFER_FAILED)
	TransferCancelled  = TransferState(wire.TransferState_TRANSFER_CANCELLED)
)

func (t TransferState) String() string { return wire.TransferState(t).String() }

// IsTerminal reports whether a transfer in state t can no longer change.
func (t TransferState) IsTerminal() bool { return wire.TransferState(t).IsTerminal() }
