package localcluster

import (
	"net"
	"sync/atomic"

	"github.com/galewright/galewright/internal/server/tcp"
)

// countingConn counts the bytes written to a connection.
type countingConn struct {
	net.Conn
	sentBytes *atomic.Int64
}

// newCountingConn also applies the optimization that the mesh cannot apply through the wrapper.
func newCountingConn(conn net.Conn, sentBytes *atomic.Int64) net.Conn {
	return countingConn{tcp.UseRawCalls(conn), sentBytes}
}

func (c countingConn) Write(data []byte) (int, error) {
	length, err := c.Conn.Write(data)
	c.sentBytes.Add(int64(length))
	return length, err
}

// countingListener counts the bytes written to the connections that it accepts.
type countingListener struct {
	net.Listener
	sentBytes *atomic.Int64
}

func (l countingListener) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	return newCountingConn(conn, l.sentBytes), nil
}
