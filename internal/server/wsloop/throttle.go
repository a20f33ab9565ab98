package wsloop

import (
	"context"
	"crypto/tls"
	"errors"
	"net"
	"runtime"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/galewright/galewright/internal/server/tcp"
)

// keyExchangeQueueTimeout drops a connection that has waited this long for a thread. It is half
// of a peer's dial timeout, so the rest of a handshake whose key exchange is computed has time to finish.
const keyExchangeQueueTimeout = 3 * time.Second

var errStaleConnection = errors.New("wsloop: the client has left, or has waited too long for its key exchange")

// keyExchangeThreads gives key exchanges all but one of the process's threads, or time slices of its only one.
// Otherwise a reconnection storm puts seconds of such work ahead of every other goroutine.
type keyExchangeThreads struct {
	pool  *semaphore.Weighted
	slice timeSlice
}

func newKeyExchangeThreads() *keyExchangeThreads {
	count := runtime.GOMAXPROCS(0) - 1
	if count == 0 {
		// A single goroutine would lose the rest of its slice at each preemption or system call.
		count = sliceKeyExchangeCount
	}
	return &keyExchangeThreads{pool: semaphore.NewWeighted(int64(count))}
}

// acquireThread serves its callers in order.
func (t *keyExchangeThreads) acquireThread(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, keyExchangeQueueTimeout)
	defer cancel()
	if err := t.pool.Acquire(ctx, 1); err != nil {
		return err
	}
	t.slice.chargeCost(keyExchangeCost)
	return nil
}

// throttleKeyExchanges returns a copy of config, or nil for nil, for a [transport] over a [throttledConn].
func throttleKeyExchanges(config *tls.Config) *tls.Config {
	throttled := config.Clone()
	if config == nil {
		return nil
	}
	// This callback follows the last byte of the ClientHello, and precedes all computation.
	throttled.GetConfigForClient = func(hello *tls.ClientHelloInfo) (*tls.Config, error) {
		if err := hello.Conn.(*transport).Conn.(*throttledConn).beginKeyExchange(); err != nil {
			return nil, err
		}
		if config.GetConfigForClient == nil {
			return config, nil
		}
		return config.GetConfigForClient(hello)
	}
	return throttled
}

// throttledListener accepts no faster than threads compute key exchanges. A storm thus waits in the kernel's backlog,
// where it costs no goroutine that would delay the others, no descriptor and no memory of the process.
type throttledListener struct {
	*deferringListener
	ctx       context.Context
	threads   *keyExchangeThreads
	startedAt time.Time
}

// Accept returns a [throttledConn], which holds a thread if its ClientHello has begun to arrive.
func (l *throttledListener) Accept() (net.Conn, error) {
	for {
		l.threads.slice.chargeCost(1)
		conn, isDeferrable, err := l.acceptConnection()
		if err != nil {
			return nil, err
		}
		throttled := &throttledConn{Conn: conn, ctx: l.ctx, threads: l.threads, queuedSince: l.startedAt}
		if isDeferrable {
			throttled.queuedSince = time.Now()
		}
		input := throttled.inspectInput()
		if !isStale(input) && (!input.HasInput || throttled.beginKeyExchange() == nil) {
			return throttled, nil
		}
		throttled.releaseThread()
		_ = conn.Close()
	}
}

// isStale reports whether a key exchange would be wasted. A peer overlaps its dials, and closes the others when one completes.
func isStale(input tcp.InputState) bool {
	return input.IsClosed || input.HasInput && input.Age >= keyExchangeQueueTimeout
}

// throttledConn holds one of threads from beginKeyExchange until it writes the answer, which is when a TLS
// server computes its key exchange and signature. No thread is held during I/O, so a slow peer delays no other.
type throttledConn struct {
	net.Conn
	ctx         context.Context
	threads     *keyExchangeThreads
	holdsThread bool
	// queuedSince limits the age of the input. A wait for the node's start or for other clients shows no overload.
	queuedSince time.Time
}

func (c *throttledConn) inspectInput() tcp.InputState {
	input := tcp.InspectInput(c.Conn)
	input.Age = min(input.Age, time.Since(c.queuedSince))
	return input
}

func (c *throttledConn) beginKeyExchange() error {
	if c.holdsThread {
		return nil
	}
	if err := c.threads.acquireThread(c.ctx); err != nil {
		return err
	}
	if c.holdsThread = true; isStale(c.inspectInput()) {
		return errStaleConnection
	}
	return nil
}

func (c *throttledConn) Read(buffer []byte) (int, error) {
	if c.holdsThread && !tcp.InspectInput(c.Conn).HasInput {
		c.releaseThread()
	}
	return c.Conn.Read(buffer)
}

func (c *throttledConn) Write(data []byte) (int, error) {
	c.releaseThread()
	return c.Conn.Write(data)
}

func (c *throttledConn) releaseThread() {
	if c.holdsThread {
		c.threads.pool.Release(1)
		c.holdsThread = false
	}
}
