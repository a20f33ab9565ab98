package wsloop

import (
	"context"
	"net"
	"runtime"
	"time"

	"golang.org/x/sync/semaphore"
)

// keyExchangeQueueTimeout drops a connection that has waited this long for a thread. It is a third
// of a peer's dial timeout, so no key exchange is computed for a peer that has already left.
const keyExchangeQueueTimeout = 2 * time.Second

// keyExchangeThreads gives key exchanges half of the process's threads, or time slices of its only one.
type keyExchangeThreads struct {
	pool  *semaphore.Weighted
	slice timeSlice
}

func newKeyExchangeThreads() *keyExchangeThreads {
	return &keyExchangeThreads{pool: semaphore.NewWeighted(int64(max(1, runtime.GOMAXPROCS(0)/2)))}
}

func (t *keyExchangeThreads) acquireThread(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, keyExchangeQueueTimeout)
	defer cancel()
	if err := t.pool.Acquire(ctx, 1); err != nil {
		return err
	}
	t.slice.yieldIfExpired()
	return nil
}

// throttledConn holds one of threads between reading a ClientHello and writing the
// answer, which is when a TLS server computes its key exchange and signature. Otherwise
// a reconnection storm puts seconds of such work ahead of every other goroutine.
// No thread is held during I/O, so a slow peer delays no other.
type throttledConn struct {
	net.Conn
	ctx                     context.Context
	threads                 *keyExchangeThreads
	holdsThread, hasWritten bool
}

func (c *throttledConn) Read(buffer []byte) (int, error) {
	c.releaseThread()
	length, err := c.Conn.Read(buffer)
	if err == nil && !c.hasWritten {
		if err = c.threads.acquireThread(c.ctx); err != nil {
			return 0, err
		}
		c.holdsThread = true
	}
	return length, err
}

func (c *throttledConn) Write(data []byte) (int, error) {
	c.releaseThread()
	c.hasWritten = true
	return c.Conn.Write(data)
}

func (c *throttledConn) releaseThread() {
	if c.holdsThread {
		c.threads.pool.Release(1)
		c.holdsThread = false
	}
}
