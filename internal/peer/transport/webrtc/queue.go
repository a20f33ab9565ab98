package webrtc

import (
	"sync"

	"github.com/galewright/galewright/internal/platform/wakeup"
)

// queue is a bounded FIFO with one consumer. Unlike a buffered channel, it
// occupies memory only while it holds items, and most paths are idle.
type queue[T any] struct {
	limit int
	// ready is notified after a push.
	ready wakeup.Signal
	// mutex protects items.
	mutex sync.Mutex
	items []T
}

func newQueue[T any](limit int) *queue[T] {
	return &queue[T]{limit: limit, ready: wakeup.NewSignal()}
}

// push drops item if the queue is full, as a socket buffer would.
func (q *queue[T]) push(item T) {
	q.mutex.Lock()
	if len(q.items) < q.limit {
		q.items = append(q.items, item)
	}
	q.mutex.Unlock()
	q.ready.Notify()
}

// pop waits for an item. It returns false if the queue is empty and done is closed.
func (q *queue[T]) pop(done <-chan struct{}) (item T, found bool) {
	for {
		q.mutex.Lock()
		if found = len(q.items) > 0; found {
			item, q.items[0] = q.items[0], item
			q.items = q.items[1:]
		}
		q.mutex.Unlock()
		if found {
			return item, true
		}
		select {
		case <-q.ready:
		case <-done:
			return item, false
		}
	}
}
