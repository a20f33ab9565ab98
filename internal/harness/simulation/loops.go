package simulation

import (
	"time"

	"github.com/galewright/galewright/internal/wire"
)

const (
	// loopWindow is the period over which a rateLimit counts.
	loopWindow = 2 * time.Second
	// maxRejectionCount limits the rejections of an instance's requests at one
	// session version. It exceeds the number of requests that can be outstanding.
	maxRejectionCount = 12
)

// loopDetector finds busy loops of one instance, during the faults too.
type loopDetector struct {
	dials, messages, operations, wakeups rateLimit
	rejectedID, rejectedVersion          uint64
	rejectionCount                       int
}

func newLoopDetector() loopDetector {
	return loopDetector{
		dials:      rateLimit{eventName: "dials", maxCount: 20},
		messages:   rateLimit{eventName: "signaling messages", maxCount: 150},
		operations: rateLimit{eventName: "disk operations", maxCount: 150},
		wakeups:    rateLimit{eventName: "timer wakeups", maxCount: 1500},
	}
}

type rateLimit struct {
	eventName       string
	count, maxCount int
	windowEnd       time.Duration
	isReported      bool
}

func (l *rateLimit) countEvent(i *instance) {
	if now := i.world.Now(); now >= l.windowEnd {
		l.count, l.windowEnd = 0, now+loopWindow
	}
	if l.count++; l.count > l.maxCount && !l.isReported {
		l.isReported = true
		i.world.reportf("busy loop: %s exceeds %d %s in %v at %v", i.name, l.maxCount, l.eventName, loopWindow, i.world.Now())
	}
}

// countRejection finds an instance that repeats a request which the registry keeps rejecting.
func (i *instance) countRejection(reply *wire.Reply, update *wire.Update) {
	d := &i.loops
	if reply.Result != wire.Result_STALE && reply.Result != wire.Result_INVALID || reply.RequestId <= d.rejectedID {
		return
	}
	d.rejectedID = reply.RequestId
	if update.GetVersion() > d.rejectedVersion {
		d.rejectedVersion, d.rejectionCount = update.Version, 0
	}
	if d.rejectionCount++; d.rejectionCount == maxRejectionCount {
		i.world.reportf("busy loop: %s has %d rejections at version %d at %v: %s", i.name, d.rejectionCount, d.rejectedVersion, i.world.Now(), reply.Message)
	}
}
