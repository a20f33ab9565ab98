package transfer

import (
	"time"

	"github.com/galewright/galewright/internal/wire"
)

// Progress is the user-facing state of a transfer. It is reported when the
// transfer becomes known and whenever its state or saved ranges change.
type Progress struct {
	ID       wire.TransferID
	Outgoing bool
	File     *wire.FileInfo
	// State is the registry's, and NO_TRANSFER_STATE until the offer is committed.
	// An offer that the registry refuses is TRANSFER_FAILED.
	State      wire.TransferState
	Saved      wire.Ranges
	SavedBytes uint64
	// Location is set at the receiver once it has published the file.
	Location string
	Failure  string
}

// Health is the evidence about the files that move in one direction.
type Health struct {
	// Expected is true if only the network can prevent progress now.
	Expected bool
	// ExpectedSince is when Expected last became true. A stall is measured from
	// the later of ExpectedSince and ProgressAt.
	ExpectedSince time.Duration
	// ProgressAt is when unique bytes were last acknowledged or received, under any epoch.
	ProgressAt time.Duration
	// ProgressPath carried those bytes. It is 0 if there are none under the current epoch.
	ProgressPath wire.PathID
	// Backpressure is STORAGE_BACKPRESSURE or REGISTRY_UNAVAILABLE while a disk
	// or the registry holds up transfers at either peer, and otherwise NO_REASON.
	Backpressure wire.Reason
}
