package check

import (
	"slices"
	"strings"
	"time"

	"github.com/galewright/galewright/internal/harness/loadtest/analysis"
	"github.com/galewright/galewright/internal/harness/loadtest/history"
	"github.com/galewright/galewright/internal/harness/loadtest/interval"
	"github.com/galewright/galewright/internal/platform/clock"
	"github.com/galewright/galewright/internal/wire"
)

// A published file may also be reported as failed, with an unconfirmed failure, only
// where the receiver or the reporting peer has lost its contact with the registry.
const (
	// minContactLoss is the shortest silence that counts as such a loss.
	minContactLoss = 10 * time.Second
	// maxConfirmationWait bounds a peer's wait for the outcome of a verified file after the end of the session.
	maxConfirmationWait = 5 * time.Minute
)

func isUnconfirmed(failure string) bool {
	return strings.HasSuffix(failure, wire.UnconfirmedFailureSuffix)
}

// isRecordExcused reports whether record is an unconfirmed failure for which the registry could not ask the receiver.
func (c *checker) isRecordExcused(record analysis.TransferRecord, file *analysis.File) bool {
	if !isUnconfirmed(record.Failure) {
		return false
	}
	// Any other unconfirmed failure follows the receiver's move to another store.
	return !strings.HasPrefix(record.Failure, "the session ended") ||
		record.At-minContactLoss >= c.findLastContact(file.Sender.Other(), record.Version)
}

// findLastContact returns when role first sent its last request that the registry applied before version, or -Never.
func (c *checker) findLastContact(role wire.Role, version uint64) time.Duration {
	contactAt := -clock.Never
	for _, current := range c.listExchanges() {
		if c.Roles[current.instance] == role && current.reply.GetReply().GetResult() == wire.Result_APPLIED &&
			current.reply.GetUpdate().GetVersion() < version {
			contactAt = max(contactAt, current.sentAt)
		}
	}
	return contactAt
}

// isReportExcused reports whether report is an unconfirmed failure from a peer that could know no better.
func (c *checker) isReportExcused(report history.TransferReport, file *analysis.File) bool {
	switch {
	case !isUnconfirmed(report.Failure):
		return false
	case c.Roles[report.Instance] != file.Sender:
		return !followsOwnPublication(report, file)
	case report.At > c.Run.Duration:
		// The load generator closes its peers.
		return true
	}
	// A failure that repeats the registry's is judged by isRecordExcused.
	repeatsRecord := slices.ContainsFunc(file.Records, func(record analysis.TransferRecord) bool {
		return record.At <= report.At && isUnconfirmed(record.Failure)
	})
	// A new instance repeats the stored outcome of its predecessor, which is judged by itself.
	repeatsReport := slices.ContainsFunc(file.Reports, func(earlier history.TransferReport) bool {
		return earlier.Instance < report.Instance && c.Roles[earlier.Instance] == file.Sender && isUnconfirmed(earlier.Failure)
	})
	return repeatsRecord || repeatsReport || !slices.ContainsFunc(c.Signaling, func(message analysis.Message) bool {
		return message.Instance == report.Instance && message.Received.GetUpdate() != nil &&
			message.At <= report.At && message.At > report.At-minContactLoss
	})
}

// followsOwnPublication reports whether report comes from the store that had published file by then.
func followsOwnPublication(report history.TransferReport, file *analysis.File) bool {
	var isSameStore, isPublished bool
	for _, operation := range file.Operations {
		isSameStore = isSameStore || operation.Instance == report.Instance && operation.Kind != history.FileRemoved
		isPublished = isPublished || operation.Kind == history.FilePublished && operation.At <= report.At
	}
	return isSameStore && isPublished
}

// findConfirmationTimes returns when instance may wait for the receiver's store to confirm file.
func (c *checker) findConfirmationTimes(instance int, file *analysis.File) analysis.Times {
	var times analysis.Times
	for _, message := range c.Signaling {
		if message.Instance != instance {
			continue
		}
		for _, record := range message.Received.GetUpdate().GetTransfers() {
			switch {
			case record.GetId() != uint64(file.Transfer):
			case record.State.IsTerminal() && (record.UnconfirmedSince == 0 || c.Roles[instance] == file.Sender):
				return times.Clip(-clock.Never, message.At)
			case record.UnconfirmedSince != 0 && times == nil:
				times = interval.New(message.At, message.At+maxConfirmationWait)
			}
		}
	}
	return times
}
