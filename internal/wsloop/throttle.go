package wsloop

import (
	"context"
	"net"

	"golang.org/x/sync/semaphore"
)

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
		err = c.threads.Acquire(c.ctx, 1)
		c.hasThread = err == nil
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
