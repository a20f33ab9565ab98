package simulation

import (
	"time"

	"github.com/galewright/galewright/internal/wire"
)

const (
	// loopWindow is the period over which busy loops are counted, and recoveryWindow that for attempts and paths.
	loopWindow, recoveryWindow = 2 * time.Second, 30 * time.Second
	// maxRejectionCount limits the rejections of an instance's requests at one
	// session version. It exceeds the number of requests that can be outstanding.
	maxRejectionCount = 12
)

// loopDetector finds busy loops of one instance, during the faults too.
type loopDetector struct {
	dials, messages, operations, wakeups rateLimit
	rendezvousLinks, rendezvousPackets   rateLimit
	// attempts and paths restart when the other peer does, which a user causes.
	attempts, paths             rateLimit
	rejectedID, rejectedVersion uint64
	// sentID is the newest request, and uninformedID the newest one sent before rejectedVersion was reported.
	sentID, uninformedID uint64
	rejectionCount       int
}

func newLoopDetector() loopDetector {
	return loopDetector{
		dials:      rateLimit{eventName: "dials", maxCount: 20, window: loopWindow},
		messages:   rateLimit{eventName: "signaling messages", maxCount: 150, window: loopWindow},
		operations: rateLimit{eventName: "disk operations", maxCount: 150, window: loopWindow},
		wakeups:    rateLimit{eventName: "timer wakeups", maxCount: 1500, window: loopWindow},
		attempts:   rateLimit{eventName: "attempts", maxCount: 30, window: recoveryWindow},
		paths:      rateLimit{eventName: "new paths", maxCount: 16, window: recoveryWindow},

		rendezvousLinks:   rateLimit{eventName: "rendezvous links", maxCount: 20, window: loopWindow},
		rendezvousPackets: rateLimit{eventName: "rendezvous packets", maxCount: 150, window: loopWindow},
	}
}

type rateLimit struct {
	eventName         string
	count, maxCount   int
	window, windowEnd time.Duration
	isReported        bool
}

func (l *rateLimit) countEvent(i *instance) {
	if now := i.simulator.Now(); now >= l.windowEnd {
		l.count, l.windowEnd = 0, now+l.window
	}
	if l.count++; l.count > l.maxCount && !l.isReported {
		l.isReported = true
		i.simulator.reportf("busy loop: %s exceeds %d %s in %v at %v",
			i.name, l.maxCount, l.eventName, l.window, i.simulator.Now())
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
		d.rejectedVersion, d.rejectionCount, d.uninformedID = update.Version, 0, d.sentID
	}
	if reply.RequestId <= d.uninformedID {
		return
	}
	if d.rejectionCount++; d.rejectionCount == maxRejectionCount {
		i.simulator.reportf("busy loop: %s has %d rejections at version %d at %v: %s",
			i.name, d.rejectionCount, d.rejectedVersion, i.simulator.Now(), reply.Message)
	}
}
