// Package wsloop serves many mostly idle WebSockets from a few goroutines. Each
// loop polls its sockets periodically and does all their reads and writes, so a
// socket needs no stack and a message no thread wake-up; see journal/signaling-sockets.md.
package wsloop

import (
	"context"
	"errors"
	"net"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"github.com/gobwas/ws"
)

// threadsPerLoop leaves the other threads to handshakes and to the rest of the process.
const threadsPerLoop = 4

// Handler receives the input of one socket on its loop's goroutine. Blocking delays the loop's other sockets.
type Handler interface {
	// HandleMessage owns payload. An oversized message is truncated to one byte
	// past the limit, and all input after it is discarded.
	HandleMessage(payload []byte)
	// HandleClose is the last call.
	HandleClose()
}

// OpenFunc returns the handler of a new socket. It runs on the socket's loop.
type OpenFunc func(*Conn) Handler

// Group is a set of loops. Its methods are safe for concurrent use.
type Group struct {
	maxMessageSize int
	loops          []*loop
	stopLoops      context.CancelFunc
	workers        sync.WaitGroup

	adoptedCount, openCount, sentByteCount atomic.Int64

	// backlog is nil unless the group serves TLS.
	backlog atomic.Pointer[deferringListener]

	closeMutex sync.RWMutex // protects isClosed, and orders each adoption before the end of the loops
	isClosed   bool
}

// NewGroup starts loops whose sockets receive messages of up to maxMessageSize bytes.
func NewGroup(maxMessageSize int) (*Group, error) {
	ctx, cancel := context.WithCancel(context.Background())
	g := &Group{maxMessageSize: maxMessageSize, stopLoops: cancel}
	for range max(1, runtime.GOMAXPROCS(0)/threadsPerLoop) {
		l, err := newLoop(g)
		if err != nil {
			g.Close()
			return nil, err
		}
		g.loops = append(g.loops, l)
		g.workers.Go(func() { l.run(ctx) })
	}
	return g, nil
}

// GetSentByteCount returns the bytes written to all sockets after their handshakes.
func (g *Group) GetSentByteCount() int64 { return g.sentByteCount.Load() }

// CountDeferred returns the number of connections of [ServerConfig.DeferrableProtocol] that wait for their handshakes.
func (g *Group) CountDeferred() int {
	if backlog := g.backlog.Load(); backlog != nil {
		return int(backlog.deferredCount.Load())
	}
	return 0
}

// GetLag returns an upper bound on the age of unread input.
func (g *Group) GetLag() (lag time.Duration) {
	for _, l := range g.loops {
		if drainedAt := l.drainedAt.Load(); drainedAt != nil {
			lag = max(lag, time.Since(*drainedAt))
		}
	}
	return lag
}

// WaitUntilEmpty returns when no socket is open or ctx ends.
func (g *Group) WaitUntilEmpty(ctx context.Context) {
	for g.openCount.Load() > 0 && ctx.Err() == nil {
		time.Sleep(pollInterval)
	}
}

// Close aborts all sockets and waits for their handlers.
func (g *Group) Close() {
	g.closeMutex.Lock()
	g.isClosed = true
	g.closeMutex.Unlock()
	g.stopLoops()
	g.workers.Wait()
}

// adoptSocket passes a connection whose handshake is complete to a loop. secured is
// base or a TLS connection over it.
func (g *Group) adoptSocket(base *transport, secured net.Conn, side ws.State, open OpenFunc) (*Conn, error) {
	l := g.loops[g.adoptedCount.Add(1)%int64(len(g.loops))]
	c := &Conn{
		loop:      l,
		transport: base,
		secured:   secured,
		buffers:   findTLSBuffers(secured),
		open:      open,
		decoder:   decoder{state: side, maxMessageSize: g.maxMessageSize},
	}
	g.closeMutex.RLock()
	defer g.closeMutex.RUnlock()
	if g.isClosed {
		return nil, errors.Join(net.ErrClosed, base.Close())
	}
	var err error
	if c.stream, err = l.poller.newStream(base.Conn, c); err != nil {
		return nil, err
	}
	base.Conn = nil
	g.openCount.Add(1)
	c.markReady() // TLS may have buffered input already.
	l.added.Notify()
	return c, nil
}
