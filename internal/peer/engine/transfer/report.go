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
	// An offer that the registry refuses is TRANSFER_FAILED, and a published file ends as TRANSFER_COMPLETED.
	State      wire.TransferState
	Saved      wire.Ranges
	SavedBytes uint64
	// Location is set at the receiver once it has published the file.
	Location string
	Failure  string
	// SourceChanged is true at the sender if the transfer has completed, but the source is no longer the offered file.
	SourceChanged bool
	// otherStoreID is set at the receiver if the transfer is bound to another store than its own.
	otherStoreID string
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
	// Backpressure is STORAGE_BACKPRESSURE, REGISTRY_UNAVAILABLE or METERED_UPLINK while a disk,
	// the registry or a cost holds up transfers at either peer, and otherwise NO_REASON.
	Backpressure wire.Reason
	// IsDiskBlocked is true while this peer's own disk causes STORAGE_BACKPRESSURE, because it fails or hangs.
	IsDiskBlocked bool
}

// healthTracker maintains the Health and the byte count of one direction.
type healthTracker struct {
	Health
	uniqueBytes uint64
	// waitReason is the present backpressure, which began at waitingSince.
	// Health shows it after backpressureDelay.
	waitReason   wire.Reason
	waitingSince time.Duration
	// hasDiskFault is true while the disk of either peer blocks a transfer, since diskFaultSince.
	hasDiskFault   bool
	diskFaultSince time.Duration
}

func (h *healthTracker) recordProgress(progressAt time.Duration, path wire.PathID, size int) {
	h.ProgressAt, h.ProgressPath = max(h.ProgressAt, progressAt), path
	h.uniqueBytes += uint64(size)
}

// setDemand takes whether any transfer waits for the network, and what else a transfer waits for.
func (h *healthTracker) setDemand(schedule *schedule, expected bool, waitReason wire.Reason) {
	if schedule.epoch == 0 {
		// No segment can flow yet, so the stall timer must not start.
		return
	}
	if expected {
		waitReason = wire.Reason_NO_REASON
	}
	if h.waitReason == wire.Reason_NO_REASON {
		h.waitingSince = schedule.now
	}
	h.waitReason, h.Backpressure = waitReason, wire.Reason_NO_REASON
	switch {
	case waitReason == wire.Reason_NO_REASON:
	case waitReason == wire.Reason_METERED_UPLINK || schedule.isDue(h.waitingSince+backpressureDelay):
		h.Backpressure = waitReason
	default:
		// A short wait, such as the read after each epoch change, must not clear a stall.
		expected = h.Expected && h.waitingSince-max(h.ExpectedSince, h.ProgressAt) >= silenceTimeout
	}
	if expected && !h.Expected {
		h.ExpectedSince = schedule.now
	}
	h.Expected = expected
}

// setDiskFault follows setDemand. A blocked disk is reported even while segments flow, because
// they only fill the receiver's memory or belong to other transfers, and DiskTimeout is running.
func (h *healthTracker) setDiskFault(schedule *schedule, isLocal, isRemote bool) {
	if !h.hasDiskFault {
		h.diskFaultSince = schedule.now
	}
	h.hasDiskFault, h.IsDiskBlocked = isLocal || isRemote, false
	if h.hasDiskFault && schedule.epoch != 0 && schedule.isDue(h.diskFaultSince+backpressureDelay) {
		h.Backpressure, h.IsDiskBlocked = wire.Reason_STORAGE_BACKPRESSURE, isLocal
	}
}

// filterBackpressure returns a reason from the other peer if it is a kind of backpressure.
func filterBackpressure(reason wire.Reason) wire.Reason {
	if reason == wire.Reason_STORAGE_BACKPRESSURE || reason == wire.Reason_REGISTRY_UNAVAILABLE ||
		reason == wire.Reason_METERED_UPLINK {
		return reason
	}
	return wire.Reason_NO_REASON
}
