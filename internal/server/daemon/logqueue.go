package daemon

import (
	"io"
	"sync"
	"sync/atomic"
	"time"

	"github.com/galewright/galewright/internal/platform/wakeup"
)

const (
	// maxQueuedLogBytes holds about 16,000 lines.
	maxQueuedLogBytes = 4 << 20
	// logFlushTimeout bounds the wait for a blocked output when the node exits.
	logFlushTimeout = 2 * time.Second
)

// logQueue writes log lines from its own goroutine, so that a blocked output stops no part of the node.
type logQueue struct {
	wakeup wakeup.Signal
	// done closes when the last line has been written.
	done         chan struct{}
	droppedCount atomic.Uint64

	mutex       sync.Mutex // protects the fields below
	lines       []string
	queuedBytes int
	isClosed    bool
}

func newLogQueue(output io.Writer) *logQueue {
	q := &logQueue{wakeup: wakeup.NewSignal(), done: make(chan struct{})}
	go q.writeLines(output)
	return q
}

// Write queues one line, or drops it if the queue is full. It never blocks.
func (q *logQueue) Write(line []byte) (int, error) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if q.queuedBytes >= maxQueuedLogBytes {
		q.droppedCount.Add(1)
	} else {
		q.lines, q.queuedBytes = append(q.lines, string(line)), q.queuedBytes+len(line)
		q.wakeup.Notify()
	}
	return len(line), nil
}

func (q *logQueue) takeLines() (lines []string, isClosed bool) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	lines, q.lines, q.queuedBytes = q.lines, nil, 0
	return lines, q.isClosed
}

// writeLines makes one write for each line, so that processes which share an output do not split each other's lines.
func (q *logQueue) writeLines(output io.Writer) {
	defer close(q.done)
	for range q.wakeup {
		lines, isClosed := q.takeLines()
		for _, line := range lines {
			if _, err := io.WriteString(output, line); err != nil {
				q.droppedCount.Add(1)
			}
		}
		if isClosed {
			return
		}
	}
}

func (q *logQueue) flushAndClose() {
	q.mutex.Lock()
	q.isClosed = true
	q.mutex.Unlock()
	q.wakeup.Notify()
	select {
	case <-q.done:
	case <-time.After(logFlushTimeout):
	}
}
