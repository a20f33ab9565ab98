package wsloop

import (
	"runtime"
	"sync/atomic"
	"time"
)

const (
	// sliceKeyExchangeCount key exchanges take about the runtime's own time slice. A slice is a number rather than a
	// duration, which a process that waits for a CPU would spend without any work.
	sliceKeyExchangeCount = 8
	// An accept costs one unit, and a key exchange keyExchangeCost.
	keyExchangeCost = 8
	// pollDelay outlasts one pass of the scheduler, which polls the network only if no timer is due.
	pollDelay = 20 * time.Microsecond
)

// timeSlice shares a process's only thread between a backlog of handshakes and all other work. Go's scheduler has no
// priorities, so Raft would wait behind the whole backlog at each hop; see journal/signaling-gateway.md.
type timeSlice struct {
	spentCost atomic.Int64
}

// chargeCost lets the other goroutines run if cost ends the slice.
func (s *timeSlice) chargeCost(cost int64) {
	if runtime.GOMAXPROCS(0) > 1 || s.spentCost.Add(cost) < sliceKeyExchangeCount*keyExchangeCost {
		return
	}
	runtime.Gosched()
	// The scheduler polls the network only while no goroutine is runnable, or else every 10 ms.
	time.Sleep(pollDelay)
	runtime.Gosched()
	s.spentCost.Store(0)
}
