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

// SleepCounter corrects a monotonic clock that stops while the host sleeps. To the peers,
// such a stop is indistinguishable from a change of the one-way delay, and so hides a queue.
// It is safe for concurrent use. The zero value counts each forward step of the wall clock as sleep.
type SleepCounter struct {
	// readKernelTotal returns the exact total; nil if the host does not provide it.
	readKernelTotal func() time.Duration

	// mutex serializes updates. total is stored before wallLead, so an unlocked
	// reader that sees the new wallLead also sees the new total.
	mutex           sync.Mutex
	wallLead, total atomic.Int64
}

// ReadTime returns the monotonic time plus all sleep. The two clocks of readClocks must start equal.
func (c *SleepCounter) ReadTime(readClocks func() (monotonic, wall time.Duration)) time.Duration {
	monotonic, wall := readClocks()
	if (wall - monotonic - time.Duration(c.wallLead.Load())).Abs() >= minSleep {
		c.updateTotal(readClocks)
	}
	return monotonic + time.Duration(c.total.Load())
}

func (c *SleepCounter) updateTotal(readClocks func() (monotonic, wall time.Duration)) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	wallLead := measureLead(readClocks)
	sleep := wallLead - time.Duration(c.wallLead.Load())
	if c.readKernelTotal != nil {
		sleep = c.readKernelTotal() - time.Duration(c.total.Load())
	}
	c.total.Add(int64(max(sleep, 0)))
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
