package main

import (
	"cmp"
	"context"
	"fmt"
	"math/rand/v2"
	"strconv"
	"sync"
	"sync/atomic"
	"time"
)

// requestTimeout fails a run in which no request completes for this long.
const requestTimeout = 30 * time.Second

// sample is one completed request, with times since the workload's origin.
type sample struct {
	key        int
	start, end time.Duration
}

// workload advances the epochs of Zipf-distributed keys and checks every result.
// A key has at most one request in flight, as a session has at most one attempt.
type workload struct {
	system system
	origin time.Time
	zipf   *rand.Zipf
	keys   []keyState

	mutex   sync.Mutex // protects samples and failure
	samples []sample
	failure error
}

type keyState struct {
	isBusy atomic.Bool
	// epoch belongs to the request that set isBusy.
	epoch uint64
}

func newWorkload(s system) *workload {
	random := rand.New(rand.NewPCG(rand.Uint64(), 0))
	zipf := rand.NewZipf(random, 1.1, 100, uint64(*sessionCount-1))
	return &workload{system: s, origin: time.Now(), zipf: zipf, keys: make([]keyState, *sessionCount)}
}

func (w *workload) getTime() time.Duration { return time.Since(w.origin) }

// acquireKey falls back to a uniform draw if the popular key is busy.
func (w *workload) acquireKey() int {
	key := int(w.zipf.Uint64())
	for w.keys[key].isBusy.Swap(true) {
		key = rand.IntN(len(w.keys))
	}
	return key
}

func (w *workload) createKeys() error {
	_, err := w.runRequests(*clientCount, func(index int) (sample, bool) { return sample{key: index}, index < len(w.keys) })
	return err
}

func (w *workload) runClosedLoop(ctx context.Context) ([]sample, error) {
	return w.runRequests(*clientCount, func(int) (sample, bool) { return w.newRequest(ctx, w.getTime()) })
}

// runPaced measures latency from each request's scheduled time, so a late generator hides nothing.
func (w *workload) runPaced(ctx context.Context) ([]sample, error) {
	start := w.getTime()
	return w.runRequests(len(w.keys)/2, func(index int) (sample, bool) {
		scheduled := start + time.Duration(index)*time.Second/time.Duration(*pacedRate)
		if w.getTime() < scheduled && ctx.Err() == nil {
			time.Sleep(max(scheduled-w.getTime(), time.Millisecond))
		}
		return w.newRequest(ctx, scheduled)
	})
}

func (w *workload) newRequest(ctx context.Context, start time.Duration) (sample, bool) {
	if ctx.Err() != nil {
		return sample{}, false
	}
	return sample{key: w.acquireKey(), start: start}, true
}

// runRequests submits the requests of next, at most concurrency at a time, and waits for all of them.
func (w *workload) runRequests(concurrency int, next func(index int) (sample, bool)) ([]sample, error) {
	w.samples = nil
	slots := make(chan struct{}, concurrency)
	// After the last request, each iteration keeps its slot, until none is in use.
	for index, idleCount := 0, 0; idleCount < concurrency; index++ {
		if !acquireSlot(slots) {
			return nil, fmt.Errorf("no request completed within %v", requestTimeout)
		}
		request, exists := next(index)
		if !exists {
			idleCount++
			continue
		}
		w.system.advanceEpoch(request.key, w.keys[request.key].epoch, func(epoch uint64, err error) {
			w.requestCompleted(request, epoch, err)
			<-slots
		})
	}
	return w.samples, w.failure
}

func acquireSlot(slots chan<- struct{}) bool {
	select {
	case slots <- struct{}{}:
		return true
	default: // A timer per request would cost more than the request.
	}
	select {
	case slots <- struct{}{}:
		return true
	case <-time.After(requestTimeout):
		return false
	}
}

func (w *workload) requestCompleted(request sample, epoch uint64, err error) {
	request.end = w.getTime()
	state := &w.keys[request.key]
	if state.epoch++; err == nil && epoch != state.epoch {
		err = fmt.Errorf("key %d has epoch %d, expected %d", request.key, epoch, state.epoch)
	}
	state.isBusy.Store(false)
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.samples, w.failure = append(w.samples, request), cmp.Or(w.failure, err)
}

func formatSessionID(key int) string { return "session-" + strconv.Itoa(key) }
