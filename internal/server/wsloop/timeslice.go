package wsloop

import (
	"runtime"
	"sync/atomic"
	"time"
)

const (
	// minSliceDuration is a few key exchanges, and maxSliceDuration the runtime's own time slice.
	minSliceDuration, maxSliceDuration = 2 * time.Millisecond, 10 * time.Millisecond
	// pollDelay outlasts one pass of the scheduler, which polls the network only if no timer is due.
	pollDelay = 20 * time.Microsecond
)

// timeSlice shares a process's only thread between a backlog of handshakes and all other work. Go's scheduler has no
// priorities, so Raft would wait behind the whole backlog at each hop; see journal/signaling-gateway.md.
type timeSlice struct {
	endsAt atomic.Pointer[time.Time]
}

// yieldIfExpired lets the other goroutines run. The next slice is as long as they
// took, within its limits, so that a busy node still completes its handshakes.
func (s *timeSlice) yieldIfExpired() {
	yieldedAt := time.Now()
	if endsAt := s.endsAt.Load(); endsAt != nil && yieldedAt.Before(*endsAt) || runtime.GOMAXPROCS(0) > 1 {
		return
	}
	runtime.Gosched()
	// The scheduler polls the network only while no goroutine is runnable, or else every 10 ms.
	time.Sleep(pollDelay)
	runtime.Gosched()
	now := time.Now()
	s.endsAt.Store(new(now.Add(min(max(now.Sub(yieldedAt), minSliceDuration), maxSliceDuration))))
}
