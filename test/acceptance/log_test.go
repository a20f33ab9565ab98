package acceptance

import (
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

// eventLog holds values with the times at which they were recorded. It is safe for concurrent use.
type eventLog[Value any] struct {
	mutex   sync.Mutex
	entries []entry[Value]
}

type entry[Value any] struct {
	at    time.Time
	value Value
}

func (l *eventLog[Value]) record(value Value) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.entries = append(l.entries, entry[Value]{time.Now(), value})
}

func (l *eventLog[Value]) listEntries(since time.Time) []entry[Value] {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	index, _ := slices.BinarySearchFunc(
		l.entries, since, func(e entry[Value], at time.Time) int { return e.at.Compare(at) },
	)
	return l.entries[index:]
}

func (l *eventLog[Value]) listSince(since time.Time) (values []Value) {
	for _, recorded := range l.listEntries(since) {
		values = append(values, recorded.value)
	}
	return values
}

func (l *eventLog[Value]) listAll() []Value { return l.listSince(time.Time{}) }

// getLast returns the zero value if the log is empty.
func (l *eventLog[Value]) getLast() (last Value) {
	if entries := l.listEntries(time.Time{}); len(entries) > 0 {
		last = entries[len(entries)-1].value
	}
	return last
}

// findTime returns the time of the first match, or the zero time.
func (l *eventLog[Value]) findTime(since time.Time, matches func(Value) bool) time.Time {
	for _, recorded := range l.listEntries(since) {
		if matches(recorded.value) {
			return recorded.at
		}
	}
	return time.Time{}
}

func (l *eventLog[Value]) contains(since time.Time, matches func(Value) bool) bool {
	return !l.findTime(since, matches).IsZero()
}

// formatLines returns lines that sort by time.
func (l *eventLog[Value]) formatLines(origin time.Time, label string) (lines []string) {
	for _, recorded := range l.listEntries(origin) {
		lines = append(lines, fmt.Sprintf("%8.3f %-8s %v", recorded.at.Sub(origin).Seconds(), label, recorded.value))
	}
	return lines
}

// dropFilter is a replaceable rule that selects values to drop. The zero value drops none.
type dropFilter[Value any] struct {
	rule atomic.Pointer[func(Value) bool]
}

func (f *dropFilter[Value]) setRule(drops func(Value) bool) { f.rule.Store(&drops) }
func (f *dropFilter[Value]) clearRule()                     { f.rule.Store(nil) }

func (f *dropFilter[Value]) shouldDrop(value Value) bool {
	drops := f.rule.Load()
	return drops != nil && (*drops)(value)
}
