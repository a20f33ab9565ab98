package core

import (
	"time"

	"github.com/galewright/galewright/internal/server/replication/raftlog"
)

// writer combines the changes of all groups into one write at a time, and
// defers the actions that depend on their durability.
type writer struct {
	disk *raftlog.Disk
	// A write is in progress while syncedOffset < submittedOffset.
	syncedOffset, submittedOffset uint64
	deferred                      []deferredAction
	// writeAge is the age of the write in progress.
	writeAge time.Duration
	// lastWriteDuration is the age that the previous write reached.
	lastWriteDuration time.Duration
	// stallTime grows while a write is older than slowSyncThreshold, and otherwise
	// shrinks at a quarter of that rate.
	stallTime time.Duration
}

type deferredAction struct {
	offset uint64
	run    func()
}

// runWhenDurable calls action once all changes to log so far are synced, which may be at once.
func (w *writer) runWhenDurable(log *raftlog.Log, action func()) {
	if log.GetOffset() <= w.syncedOffset {
		action()
		return
	}
	w.deferred = append(w.deferred, deferredAction{log.GetOffset(), action})
}

func (w *writer) isWriting() bool { return w.syncedOffset < w.submittedOffset }

func (w *writer) startWrite() []raftlog.Operation {
	if w.isWriting() {
		return nil
	}
	w.submittedOffset = w.disk.GetOffset()
	return w.disk.TakeOperations()
}

func (w *writer) writeSynced() {
	w.syncedOffset, w.writeAge, w.lastWriteDuration = w.submittedOffset, 0, w.writeAge
	actions := w.deferred
	w.deferred = nil
	for _, action := range actions {
		if action.offset <= w.syncedOffset {
			action.run()
		} else {
			w.deferred = append(w.deferred, action)
		}
	}
}

func (w *writer) tick() {
	if w.isWriting() {
		w.writeAge += TickInterval
	}
	if w.writeAge > slowSyncThreshold {
		w.stallTime = min(w.stallTime+TickInterval, maxStallTime)
	} else {
		w.stallTime = max(w.stallTime-TickInterval/4, 0)
	}
}

// getSlowSyncDuration estimates the time of one sync. It is 0 on a healthy disk.
func (w *writer) getSlowSyncDuration() time.Duration {
	if duration := max(w.writeAge, w.lastWriteDuration); duration > slowSyncThreshold {
		return duration
	}
	return 0
}

func (w *writer) isSlow() bool { return w.stallTime >= stallDeclineThreshold }

// isBacklogged reports that the node must take no input that causes a write.
func (w *writer) isBacklogged() bool {
	return w.disk.GetOffset()-w.syncedOffset+uint64(len(w.deferred))*4*overheadBytes > maxUnsyncedBytes
}
