package network

import (
	"context"
	"net"
	"time"
)

// watchDiversion calls abort once isDiverted holds, unless ctx ends first. It
// covers the packets that TCP sends by itself: retransmissions and keepalives.
func watchDiversion(ctx context.Context, isDiverted func() bool, abort func()) {
	for ticks := time.Tick(uplinkPollInterval); ; {
		select {
		case <-ctx.Done():
			return
		case <-ticks:
			if isDiverted() {
				abort()
				return
			}
		}
	}
}

// guardedConn is a connection on one uplink. It is reset once the system routes its destination into a tunnel.
type guardedConn struct {
	net.Conn
	isDiverted   func() bool
	stopWatching context.CancelFunc
}

func newGuardedConn(conn net.Conn, isDiverted func() bool) guardedConn {
	ctx, cancel := context.WithCancel(context.Background())
	guarded := guardedConn{Conn: conn, isDiverted: isDiverted, stopWatching: cancel}
	go watchDiversion(ctx, isDiverted, guarded.resetConnection)
	return guarded
}

// resetConnection discards the queued data, which a normal close would still send.
func (c guardedConn) resetConnection() {
	if tcpConn, isTCP := c.Conn.(*net.TCPConn); isTCP {
		_ = tcpConn.SetLinger(0)
	}
	_ = c.Conn.Close()
}

func (c guardedConn) checkRoute() error {
	if c.isDiverted() {
		c.resetConnection()
		return ErrTunnelBypass
	}
	return nil
}

// Read checks the route too, because TCP acknowledges what arrives.
func (c guardedConn) Read(buffer []byte) (int, error) {
	if err := c.checkRoute(); err != nil {
		return 0, err
	}
	return c.Conn.Read(buffer)
}

func (c guardedConn) Write(data []byte) (int, error) {
	if err := c.checkRoute(); err != nil {
		return 0, err
	}
	return c.Conn.Write(data)
}

func (c guardedConn) Close() error {
	c.stopWatching()
	if err := c.checkRoute(); err != nil {
		return err
	}
	return c.Conn.Close()
}
