package wsloop

import (
	"bytes"
	"net"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/galewright/galewright/internal/server/tcp"
)

const (
	// maxDeferral is the wait after which a deferred connection precedes the backlog, so that no flood starves it.
	maxDeferral = 8 * time.Second
	// minHeldCount deferred connections are worth holding while the process has a backlog of other work.
	minHeldCount = 16
	// holdInterval separates the checks for new connections meanwhile.
	holdInterval = 10 * time.Millisecond
	// peekSize covers the ALPN extension of Go's ClientHello, which precedes the key shares.
	peekSize = 1 << 10
)

// deferringListener reorders the kernel's backlog: a connection whose ClientHello offers
// protocol waits until no other does. Meanwhile it costs a descriptor, but no goroutine.
type deferringListener struct {
	net.Listener
	protocol []byte
	// isBacklogged is [ServerConfig.IsBacklogged].
	isBacklogged func() bool
	// connections has a unit for each element of deferred.
	connections *semaphore.Weighted
	// deferred is in order of arrival. It and peekBuffer belong to the caller of Accept.
	deferred   []deferredConn
	peekBuffer [peekSize]byte
	// deferredCount is the length of deferred, for other goroutines.
	deferredCount atomic.Int64
}

type deferredConn struct {
	net.Conn
	deferredAt time.Time
}

// acceptConnection also reports whether the client of conn expects a long wait.
func (l *deferringListener) acceptConnection() (conn net.Conn, isDeferrable bool, err error) {
	for len(l.deferred) == 0 || l.waitForBacklog() {
		if conn, err = l.Accept(); err != nil {
			return nil, false, err
		}
		isDeferrable = len(l.protocol) > 0 && bytes.Contains(tcp.PeekInput(conn, l.peekBuffer[:]), l.protocol)
		if !isDeferrable || !l.connections.TryAcquire(1) {
			return conn, isDeferrable, nil
		}
		l.deferred = append(l.deferred, deferredConn{conn, time.Now()})
		l.deferredCount.Add(1)
	}
	return l.takeOldest(), true, nil
}

// waitForBacklog returns true if a connection of the kernel's backlog is next, and false if the oldest deferred one is.
func (l *deferringListener) waitForBacklog() bool {
	for time.Since(l.deferred[0].deferredAt) < maxDeferral && l.hasFreeUnit() {
		if tcp.CountBacklog(l.Listener) > 0 {
			return true
		}
		if len(l.deferred) < minHeldCount || l.isBacklogged == nil || !l.isBacklogged() {
			break
		}
		time.Sleep(holdInterval)
	}
	return false
}

// hasFreeUnit reports whether limitedListener can accept again. Otherwise deferred would keep its units until a socket closes.
func (l *deferringListener) hasFreeUnit() bool {
	isFree := l.connections.TryAcquire(1)
	if isFree {
		l.connections.Release(1)
	}
	return isFree
}

func (l *deferringListener) takeOldest() (conn net.Conn) {
	conn, l.deferred[0], l.deferred = l.deferred[0].Conn, deferredConn{}, l.deferred[1:]
	l.deferredCount.Add(-1)
	l.connections.Release(1)
	return conn
}

// closeDeferred must follow the last acceptConnection.
func (l *deferringListener) closeDeferred() {
	for len(l.deferred) > 0 {
		_ = l.takeOldest().Close()
	}
}
