package clock

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

// minSleep is the least change of the wall clock's lead that is examined. It is above
// the rounding of browsers' clocks, and below the 50 ms margin of the freshness limit.
const minSleep = 25 * time.Millisecond

// SleepCounter accounts for a monotonic clock that stops while the host sleeps. To the peers,
// such a stop is indistinguishable from a change of the one-way delay, and so hides a queue.
// It is safe for concurrent use. The zero value counts each forward step of the wall clock as possible sleep.
type SleepCounter struct {
	// readKernelTotal returns the exact total; nil if the host does not provide it.
	readKernelTotal func() time.Duration

	// mutex serializes updates. The totals are stored before wallLead, so an
	// unlocked reader that sees the new wallLead also sees them.
	mutex                          sync.Mutex
	wallLead, total, possibleTotal atomic.Int64
}

// ReadTime returns the monotonic time plus all certain sleep. The two clocks of readClocks must start equal.
func (c *SleepCounter) ReadTime(readClocks func() (monotonic, wall time.Duration)) time.Duration {
	monotonic, wall := readClocks()
	if (wall - monotonic - time.Duration(c.wallLead.Load())).Abs() >= minSleep {
		c.updateTotal(readClocks)
	}
	return monotonic + time.Duration(c.total.Load())
}

// GetPossibleSleep returns the time that ReadTime omits if each forward step of the wall clock was sleep.
func (c *SleepCounter) GetPossibleSleep() time.Duration { return time.Duration(c.possibleTotal.Load()) }

func (c *SleepCounter) updateTotal(readClocks func() (monotonic, wall time.Duration)) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	wallLead := measureLead(readClocks)
	if c.readKernelTotal != nil {
		c.total.Store(max(int64(c.readKernelTotal()), c.total.Load()))
	} else {
		c.possibleTotal.Add(max(int64(wallLead)-c.wallLead.Load(), 0))
	}
	c.wallLead.Store(int64(wallLead))
}

// measureLead returns how far the second clock of readClocks is ahead of the first. It takes
// the median of three samples, because the thread can be preempted between the two reads.
func measureLead(readClocks func() (first, second time.Duration)) time.Duration {
	var leads [3]time.Duration
	for index := range leads {
		first, second := readClocks()
		leads[index] = second - first
	}
	slices.Sort(leads[:])
	return leads[1]
}
