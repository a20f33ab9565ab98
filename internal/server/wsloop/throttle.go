package wsloop

import (
	"context"
	"net"
	"time"

	"golang.org/x/sync/semaphore"
)

// keyExchangeQueueTimeout drops a connection that has waited this long for a thread. It is a third
// of a peer's dial timeout, so no key exchange is computed for a peer that has already left.
const keyExchangeQueueTimeout = 2 * time.Second

// throttledConn holds a unit of threads between reading a ClientHello and writing the
// answer, which is when a TLS server computes its key exchange and signature. Otherwise
// a reconnection storm puts seconds of such work ahead of every other goroutine.
// No unit is held during I/O, so a slow peer delays no other.
type throttledConn struct {
	net.Conn
	ctx                   context.Context
	threads               *semaphore.Weighted
	hasThread, hasWritten bool
}

func (c *throttledConn) Read(buffer []byte) (int, error) {
	c.releaseThread()
	length, err := c.Conn.Read(buffer)
	if err == nil && !c.hasWritten {
		ctx, cancel := context.WithTimeout(c.ctx, keyExchangeQueueTimeout)
		defer cancel()
		err = c.threads.Acquire(ctx, 1)
		if c.hasThread = err == nil; !c.hasThread {
			return 0, err
		}
	}
	return length, err
}

func (c *throttledConn) Write(data []byte) (int, error) {
	c.releaseThread()
	c.hasWritten = true
	return c.Conn.Write(data)
}

func (c *throttledConn) releaseThread() {
	if c.hasThread {
		c.hasThread = false
		c.threads.Release(1)
	}
}
