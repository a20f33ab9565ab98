package transfer

import (
	"fmt"
	"time"
)

const (
	// SlowDiskTimePerByte extends DiskTimeout for the operations that process a whole file. It is 1 MB/s.
	SlowDiskTimePerByte = time.Microsecond
	// suspensionGap between two polls shows that the process, and so its operations, did not run.
	suspensionGap = time.Minute
)

// diskWatchdog applies DiskTimeout to operations that do not return.
type diskWatchdog struct {
	// runningSince is the end of the last period that does not count toward the timeout.
	runningSince, polledAt time.Duration
	// storeAnsweredAt is the time of the newest result for an incoming file. Operations can queue behind a store that works.
	storeAnsweredAt time.Duration
}

func (w *diskWatchdog) recordPoll(now time.Duration, isTimeoutSuspended bool) {
	if isTimeoutSuspended || now-w.polledAt > suspensionGap {
		w.runningSince = now
	}
	w.polledAt = now
}

// failBlockedOperations fails each transfer whose operation is overdue, and reports whether there was one.
func (m *Manager) failBlockedOperations() (hasFailed bool) {
	failIfOverdue := func(transfer *state, answeredAt, timeout time.Duration) {
		dueAt := max(transfer.operationStartedAt, answeredAt, m.watchdog.runningSince) + timeout
		if transfer.operationPending && transfer.failure == "" && !transfer.isTerminal() && m.schedule.isDue(dueAt) {
			transfer.setUncertainFailure(fmt.Sprintf("a disk operation has not returned for %v", timeout.Round(time.Second)))
			hasFailed = true
		}
	}
	for _, transfer := range m.Sender.transfers {
		if transfer.readingSize > 0 && transfer.isRunning() {
			failIfOverdue(&transfer.state, 0, DiskTimeout)
		}
	}
	storeTimeout := DiskTimeout
	for _, transfer := range m.Receiver.transfers {
		if transfer.operationPending && (transfer.stage == stageClosed || transfer.coversFile(transfer.durable)) {
			storeTimeout += time.Duration(transfer.file.Size) * SlowDiskTimePerByte
		}
	}
	for _, transfer := range m.Receiver.transfers {
		failIfOverdue(&transfer.state, m.watchdog.storeAnsweredAt, storeTimeout)
	}
	return hasFailed
}
