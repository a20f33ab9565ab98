//go:build !linux

package wsloop

import "net"

// poller has nothing to poll on this platform, because each stream reports its own readiness.
type poller struct{}

func newPoller() (*poller, error)           { return new(poller), nil }
func (*poller) visitReady(func(*Conn)) bool { return true }
func (*poller) close()                      {}

func (*poller) newStream(conn net.Conn, owner *Conn) (stream, error) {
	return newPortableStream(conn, owner), nil
}
