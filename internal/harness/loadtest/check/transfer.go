package check

import (
	"slices"
	"time"

	"github.com/galewright/galewright/internal/harness/loadtest/analysis"
	"github.com/galewright/galewright/internal/harness/loadtest/history"
	"github.com/galewright/galewright/internal/harness/loadtest/scenario"
	"github.com/galewright/galewright/internal/platform/clock"
	"github.com/galewright/galewright/internal/wire"
)

// transferReportTimeout governs how long a running instance may take to report a
// transfer after it has the session's state, or to fail one after the session has
// ended. Both are local work; the value leaves room for a slow disk.
const transferReportTimeout = 10 * time.Second

func (c *checker) checkTransfers() {
	digests := map[wire.TransferID][]history.Digest{}
	for _, digest := range c.Digests {
		digests[digest.Transfer] = append(digests[digest.Transfer], digest)
	}
	for _, file := range c.Files {
		c.checkContent(file, digests[file.Transfer])
		c.checkSingleEnd(file)
		c.checkSingleWriter(file)
		c.checkEndsWithSession(file)
		if !hasTerminalState(file) {
			c.checkRegistryKeepsTransfer(file)
			c.checkSenderKeepsTransfer(file)
		}
	}
}

// checkSegmentOwners requires all file data to belong to a known transfer. It also
// fails if the segment layout changes and the recorder does not.
// An SFU's prefetch may never get a record. It is then not published, and checkDeliveryCount applies.
func (c *checker) checkSegmentOwners() {
	known := map[wire.TransferID]bool{}
	for _, offer := range c.Offers {
		known[offer.Transfer] = true
	}
	for _, update := range c.Updates {
		for _, transfer := range update.Transfers {
			known[wire.TransferID(transfer.GetId())] = true
		}
	}
	for _, operation := range c.StoreOperations {
		if c.Legs != nil && operation.Kind == history.FilePublished && !known[operation.Transfer] {
			c.reportf(operation.At, "%s publishes the unknown transfer %d", c.FormatInstance(operation.Instance), operation.Transfer)
		}
	}
	for _, traffic := range c.Traffic {
		if traffic.Kind == history.Segments && !known[traffic.Transfer] && !c.isFromSFU(traffic) {
			c.reportf(traffic.At, "%s has segments of the unknown transfer %d",
				c.FormatInstance(traffic.Instance), traffic.Transfer)
			return
		}
	}
}

func hasTerminalState(file *analysis.File) bool {
	return slices.ContainsFunc(file.Reports, func(report history.TransferReport) bool {
		return report.State.IsTerminal()
	}) ||
		slices.ContainsFunc(file.Records, func(record analysis.TransferRecord) bool { return record.State.IsTerminal() })
}

func (c *checker) checkContent(file *analysis.File, digests []history.Digest) {
	publishedAt := clock.Never
	for _, operation := range file.Operations {
		if operation.Kind == history.FilePublished {
			publishedAt = min(publishedAt, operation.At)
		}
	}
	received := slices.IndexFunc(digests, func(digest history.Digest) bool { return digest.Received })
	if received >= 0 && !slices.Contains(digests, history.Digest{Transfer: file.Transfer, Hex: digests[received].Hex}) {
		c.reportf(min(publishedAt, c.Run.Duration), "transfer %d: no version of the source has the received file's digest %s",
			file.Transfer, digests[received].Hex)
		return
	}
	for _, report := range file.Reports {
		var problem string
		switch {
		case report.State != wire.TransferState_TRANSFER_COMPLETED:
			continue
		case report.At < publishedAt && !c.HasUnrecordedEnd():
			problem = "the receiver has not published the file"
		case received < 0 && c.Roles[report.Instance] != file.Sender && report.At <= c.Run.Duration:
			problem = "the history has no digest of the received file"
		default:
			continue
		}
		c.reportf(report.At, "transfer %d: %s reports it completed, but %s",
			file.Transfer, c.FormatInstance(report.Instance), problem)
		return
	}
}

func (c *checker) checkSingleEnd(file *analysis.File) {
	// firstSeen has the first instant of a completion (false) and of a failure (true).
	firstSeen := map[bool]time.Duration{}
	observeState := func(instant time.Duration, state wire.TransferState) {
		if previous, found := firstSeen[isFailure(state)]; state.IsTerminal() && (!found || instant < previous) {
			firstSeen[isFailure(state)] = instant
		}
	}
	states := make([]wire.TransferState, len(c.Instances))
	for _, report := range file.Reports {
		if previous := states[report.Instance]; previous.IsTerminal() && !report.State.IsTerminal() {
			c.reportf(report.At, "transfer %d: %s reports %v after %v",
				file.Transfer, c.FormatInstance(report.Instance), report.State, previous)
		}
		states[report.Instance] = report.State
		if !c.isReportExcused(report, file) {
			observeState(report.At, report.State)
		}
	}
	for _, record := range file.Records {
		if !c.isRecordExcused(record, file) {
			observeState(record.At, record.State)
		}
	}
	for _, operation := range file.Operations {
		if operation.Kind == history.FilePublished {
			observeState(operation.At, wire.TransferState_TRANSFER_COMPLETED)
		}
	}
	if len(firstSeen) > 1 {
		c.reportf(max(firstSeen[false], firstSeen[true]), "transfer %d is completed at %s and failed or cancelled at %s",
			file.Transfer, formatInstant(firstSeen[false]), formatInstant(firstSeen[true]))
	}
}

func (c *checker) checkSingleWriter(file *analysis.File) {
	openedAt := slices.Repeat([]time.Duration{clock.Never}, len(c.Instances))
	for _, operation := range file.Operations {
		openedAt[operation.Instance] = min(openedAt[operation.Instance], operation.At)
		isFlush := operation.Kind == history.FileSynced && !c.IsSFU(c.Roles[operation.Instance])
		if operation.Kind == history.FileOpened || isFlush || c.isBuffered(operation) {
			continue
		}
		for newer := operation.Instance + 1; newer < len(openedAt); newer++ {
			if openedAt[newer] < operation.At-operation.Elapsed {
				c.reportf(operation.At, "transfer %d has two writers: a %s by %s succeeded after %s opened the file at %s",
					file.Transfer, operation.Kind, c.FormatInstance(operation.Instance), c.FormatInstance(newer),
					formatInstant(openedAt[newer]))
				return
			}
		}
	}
}

// checkEndsWithSession rejects a transfer that an instance leaves unfinished when its session ends.
func (c *checker) checkEndsWithSession(file *analysis.File) {
	states := map[int]wire.TransferState{}
	for _, report := range file.Reports {
		states[report.Instance] = report.State
	}
	for instance, state := range states {
		if !state.IsTerminal() {
			ended := c.FindStatusTimes(instance, wire.Status_ENDED).Intersect(c.Instances[instance].Running)
			ended = ended.Subtract(c.findUnconfirmedLeaveTimes(instance)).Subtract(c.findConfirmationTimes(instance, file))
			ended = ended.Subtract(c.findFinalListTimes(instance))
			c.reportTimesf(instance, ended.DropFirst(transferReportTimeout), "reports transfer %d as %v in an ended session",
				file.Transfer, state)
		}
	}
}

// findUnconfirmedLeaveTimes returns when an instance's user has left and the instance has
// not yet received the session's end. A transfer may still complete during that time,
// which ends at the latest when the leave must bind the other peer.
func (c *checker) findUnconfirmedLeaveTimes(instance int) analysis.Times {
	role := c.Roles[instance]
	overdue, _ := c.findBindingTimes(choice{user: role, set: scenario.Leave}, role.Other())
	left := c.FindChoiceTimes(role, scenario.Leave, "", 0).Subtract(overdue)
	for _, message := range c.Signaling {
		if message.Instance == instance && message.Received.GetUpdate().GetEndReason() != wire.Reason_NO_REASON {
			return left.Clip(-clock.Never, message.At)
		}
	}
	return left
}

// findFinalListTimes returns the time from the announcement of the session's end to instance until the last page of outcomes.
// It ends at the latest maxConfirmationWait after the newest page.
func (c *checker) findFinalListTimes(instance int) (times analysis.Times) {
	announcedAt := clock.Never
	for _, message := range c.Signaling {
		switch {
		case message.Instance != instance:
		case message.Received.GetUpdate().GetEndReason() != wire.Reason_NO_REASON:
			return times.Clip(-clock.Never, message.At)
		case message.Received.GetPage().GetEndReason() != wire.Reason_NO_REASON:
			announcedAt = min(announcedAt, message.At)
			times = c.Instances[instance].Running.Clip(announcedAt, message.At+maxConfirmationWait)
		}
	}
	return times
}

func (c *checker) checkRegistryKeepsTransfer(file *analysis.File) {
	if count := len(file.Records); count > 0 && c.Registry != nil && file.Records[count-1].At != clock.Never {
		c.reportf(clock.Never,
			"transfer %d disappeared: it was unfinished in the registry at %s and is not in the final state",
			file.Transfer, formatInstant(file.Records[count-1].At))
	}
}

// checkSenderKeepsTransfer requires each later instance of the sender to report the transfer.
func (c *checker) checkSenderKeepsTransfer(file *analysis.File) {
	for index, instance := range c.Instances {
		if index < file.Instance || instance.Role != file.Sender ||
			slices.ContainsFunc(file.Reports, func(report history.TransferReport) bool { return report.Instance == index }) {
			continue
		}
		informed := instance.Running.Clip(max(file.At, instance.FirstUpdateAt), clock.Never)
		c.reportTimesf(index, informed.DropFirst(transferReportTimeout),
			"does not report transfer %d, which was accepted at %s and disappeared without a terminal state",
			file.Transfer, formatInstant(file.At))
	}
}
