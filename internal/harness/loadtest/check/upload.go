package check

import (
	"slices"

	"github.com/galewright/galewright/internal/harness/loadtest/analysis"
	"github.com/galewright/galewright/internal/harness/loadtest/history"
	"github.com/galewright/galewright/internal/platform/clock"
	"github.com/galewright/galewright/internal/wire"
)

// checkUploadsAreKept requires that no fault costs a group call saved data: an upload fails only for an edited
// source or a removed sender, and a completed one is in the catalog at the end of the run.
func (c *checker) checkUploadsAreKept() {
	if c.Legs == nil {
		return
	}
	isExcused := c.RemovedAt != nil || slices.ContainsFunc(c.Events, func(event history.Event) bool { return event.Kind == history.FilesEdited })
	for _, file := range c.Files {
		isStored := slices.ContainsFunc(c.Digests, func(digest history.Digest) bool { return digest.Transfer == file.Transfer && digest.Received })
		for _, report := range file.Reports {
			if report.State == wire.TransferState_TRANSFER_FAILED && !isExcused {
				c.reportf(report.At, "upload %d failed with %d bytes saved: %s", file.Transfer, report.SavedBytes, report.Failure)
				break
			} else if report.State == wire.TransferState_TRANSFER_COMPLETED && report.At <= c.Run.Duration && !isStored {
				c.reportf(report.At, "upload %d is completed, but the storage lacks it at the end of the run", file.Transfer)
				break
			}
		}
	}
}

func (c *checker) isFromSFU(traffic history.Traffic) bool {
	return c.Legs != nil && traffic.Sent == c.IsSFU(c.Roles[traffic.Instance])
}

// checkDeliveryCount requires an upload of another leg for each transfer from an SFU, with or without a record.
// Each of the device's stores gets a file under another ID.
func (c *checker) checkDeliveryCount() {
	if c.Legs == nil {
		return
	}
	deviceRole := wire.Role_EXPERT
	if c.IsSFU(deviceRole) {
		deviceRole = wire.Role_FIELD
	}
	maxCount, deliveries := 0, map[wire.TransferID]bool{}
	for number, leg := range c.Legs {
		if number != c.Participant {
			maxCount += len(leg.Offers) * max(c.countStores(deviceRole), 1)
		}
	}
	for _, update := range c.Updates {
		for _, transfer := range update.Transfers {
			if transfer.GetSender() == deviceRole.Other() {
				deliveries[wire.TransferID(transfer.GetId())] = true
			}
		}
	}
	for _, traffic := range c.Traffic {
		if traffic.Kind != history.Segments || !c.isFromSFU(traffic) {
			continue
		}
		if deliveries[traffic.Transfer] = true; len(deliveries) > maxCount {
			c.reportf(traffic.At, "with transfer %d the SFU sends %d files, but the other legs' uploads explain only %d",
				traffic.Transfer, len(deliveries), maxCount)
			return
		}
	}
}

// isBuffered reports whether operation changes only an SFU's memory. Its sync is the write that the fence must refuse.
func (c *checker) isBuffered(operation history.StoreOperation) bool {
	return operation.Kind == history.ChunkWritten && c.IsSFU(c.Roles[operation.Instance])
}

// findUploadTimes returns when a group call's leg may outlast its user's leave: until the sender's last outcome.
func (c *checker) findUploadTimes() (times analysis.Times) {
	if c.Legs == nil {
		return nil
	} else if c.Recording != nil {
		// The history has no outcomes of the recording's uploads.
		return allTimes
	}
	for _, file := range c.Files {
		end := clock.Never
		if file.FinishedAt != clock.Never {
			end = findDeadline(c.Connected, file.FinishedAt, remoteBindingDeadline)
		}
		times = times.Union(analysis.Times{{Start: file.At, End: end}})
	}
	return times
}
