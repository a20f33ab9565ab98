package wsloop

import (
	"bytes"
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/galewright/galewright/internal/platform/wakeup"
)

const (
	// pollInterval is the longest delay of a read or a write on an unloaded loop. It is
	// small beside a peer's round trip, and lets tens of messages share one wake-up.
	pollInterval = 5 * time.Millisecond
	// readSize is what one socket may read in a round, so that none starves the others.
	readSize = 32 << 10
)

// loop owns the I/O of its sockets.
type loop struct {
	group  *Group
	poller *poller
	conns  map[*Conn]struct{}
	added  wakeup.Signal
	// drainedAt is the start of the last round that read every ready socket, or nil without sockets.
	drainedAt atomic.Pointer[time.Time]
	// The buffers are reused for every socket.
	input, records, plaintext, output [readSize]byte
	frames                            bytes.Buffer
	// served is the previous value of scheduled, whose memory is reused.
	served []*Conn

	mutex sync.Mutex // protects scheduled and each Conn's outbox
	// scheduled holds the sockets that the next round serves, whether or not they are ready.
	scheduled []*Conn
}

func newLoop(group *Group) (*loop, error) {
	poller, err := newPoller()
	return &loop{group: group, poller: poller, conns: map[*Conn]struct{}{}, added: wakeup.NewSignal()}, err
}

func (l *loop) run(ctx context.Context) {
	defer l.abortSockets()
	var startedAt time.Time
	for {
		if len(l.conns) > 0 {
			time.Sleep(time.Until(startedAt.Add(wakeup.GetAlignedDelay(startedAt, pollInterval))))
		} else {
			l.drainedAt.Store(nil)
			select {
			case <-l.added:
			case <-ctx.Done():
			}
		}
		if ctx.Err() != nil {
			return
		}
		if startedAt = time.Now(); l.poller.visitReady((*Conn).handleReadiness) {
			l.drainedAt.Store(new(startedAt))
		}
		l.serveScheduled()
	}
}

func (l *loop) serveScheduled() {
	l.mutex.Lock()
	l.served, l.scheduled = l.scheduled, l.served[:0]
	l.mutex.Unlock()
	for _, c := range l.served {
		c.serveOutbox()
	}
	clear(l.served)
}

func (l *loop) abortSockets() {
	l.serveScheduled()
	for c := range l.conns {
		c.release()
	}
	l.poller.close()
}
