package main

import (
	"context"
	"math/rand/v2"
	"runtime"
	"slices"
	"sync"
	"time"

	"github.com/galewright/galewright/internal/wire"
)

const (
	// slotDuration is the resolution of periodic calls.
	slotDuration = 10 * time.Millisecond
	slotCount    = int(wire.ReportInterval / slotDuration)
)

// timerWheel makes all periodic calls on one goroutine. A runtime timer would cost
// a goroutine and a thread wake-up for each.
type timerWheel struct {
	mutex sync.Mutex // protects slots
	slots [slotCount][]periodicCall
}

type periodicCall struct {
	ctx  context.Context
	call func()
}

// callPeriodically repeats call from a random phase until ctx ends. interval must divide wire.ReportInterval.
func (w *timerWheel) callPeriodically(ctx context.Context, interval time.Duration, call func()) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	stride := int(interval / slotDuration)
	for index := rand.N(stride); index < slotCount; index += stride {
		w.slots[index] = append(w.slots[index], periodicCall{ctx, call})
	}
}

// runSlots skips no slot, so lag does not lower the load. It calls recordLag after each with the time at which it was
// due.
func (w *timerWheel) runSlots(ctx context.Context, recordLag func(dueAt time.Time)) {
	for index, dueAt := 0, time.Now(); ctx.Err() == nil; index, dueAt = (index+1)%slotCount, dueAt.Add(slotDuration) {
		time.Sleep(time.Until(dueAt))
		w.mutex.Lock()
		w.slots[index] = slices.DeleteFunc(
			w.slots[index], func(periodic periodicCall) bool { return periodic.ctx.Err() != nil },
		)
		for _, periodic := range w.slots[index] {
			periodic.call()
		}
		w.mutex.Unlock()
		go func() {
			runtime.Gosched() // The sample includes the wait behind runnable handshakes.
			recordLag(dueAt)
		}()
	}
}
