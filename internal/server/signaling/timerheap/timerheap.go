// Package timerheap keeps one wake-up time per item, so that a tick costs only
// as much as the items that are due.
package timerheap

import (
	"container/heap"
	"time"
)

// Timer is one item's entry. The zero value is not scheduled.
type Timer[T any] struct {
	// Item is what [Heap.PopDue] returns.
	Item T
	at   time.Time
	// position is the heap index plus 1, or 0 while not scheduled.
	position int
}

// Heap is a set of scheduled timers. The zero value is empty.
type Heap[T any] struct{ timers timerList[T] }

// Schedule makes timer due no later than at. It never postpones a timer, so a
// deadline that keeps moving away costs no heap operation; the owner checks its
// deadlines when it wakes and schedules the next.
func (h *Heap[T]) Schedule(timer *Timer[T], at time.Time) {
	if timer.position == 0 {
		timer.at = at
		heap.Push(&h.timers, timer)
	} else if at.Before(timer.at) {
		timer.at, h.timers[timer.position-1].at = at, at
		heap.Fix(&h.timers, timer.position-1)
	}
}

// Cancel removes timer if it is scheduled.
func (h *Heap[T]) Cancel(timer *Timer[T]) {
	if timer.position != 0 {
		heap.Remove(&h.timers, timer.position-1)
	}
}

// PopDue removes the timers that are due at now and returns their items, earliest first.
func (h *Heap[T]) PopDue(now time.Time) []T {
	var items []T
	for len(h.timers) > 0 && !h.timers[0].at.After(now) {
		items = append(items, heap.Pop(&h.timers).(*Timer[T]).Item)
	}
	return items
}

// entry repeats the timer's time, so that a comparison reads no item.
type entry[T any] struct {
	at    time.Time
	timer *Timer[T]
}

type timerList[T any] []entry[T]

func (l timerList[T]) Len() int           { return len(l) }
func (l timerList[T]) Less(i, j int) bool { return l[i].at.Before(l[j].at) }

func (l timerList[T]) Swap(i, j int) {
	l[i], l[j] = l[j], l[i]
	l[i].timer.position, l[j].timer.position = i+1, j+1
}

func (l *timerList[T]) Push(value any) {
	timer := value.(*Timer[T])
	*l = append(*l, entry[T]{timer.at, timer})
	timer.position = len(*l)
}

func (l *timerList[T]) Pop() any {
	last := len(*l) - 1
	timer := (*l)[last].timer
	(*l)[last], timer.position = entry[T]{}, 0
	*l = (*l)[:last]
	return timer
}
