package wsloop

import (
	"errors"
	"io"
	"net"
	"net/http"
	"strings"
	"time"
)

// responseTimeout bounds a response whose handler does not extend it.
const responseTimeout = time.Minute

var errSubtreeServed = errors.New("wsloop: the request was for the subtree")

// Subtree is a URL path whose requests, and those below it, go to an ordinary handler. Each has its own connection.
type Subtree struct {
	Path    string
	Handler http.Handler
}

func (t Subtree) containsPath(path string) bool {
	return t.Handler != nil && strings.HasPrefix(path+"/", t.Path+"/")
}

// serveRequest returns when the response has ended. consumed holds what has been read from conn.
func (t Subtree) serveRequest(conn net.Conn, consumed io.Reader) error {
	listener := &singleListener{conn: replayedConn{conn, io.MultiReader(consumed, conn)}, closed: make(chan struct{})}
	server := &http.Server{
		Handler: t.Handler, ReadTimeout: handshakeTimeout, WriteTimeout: responseTimeout, MaxHeaderBytes: maxRequestSize,
		ConnState: func(_ net.Conn, state http.ConnState) {
			if state == http.StateClosed {
				close(listener.closed)
			}
		},
	}
	server.SetKeepAlivesEnabled(false)
	return server.Serve(listener)
}

type replayedConn struct {
	net.Conn
	reader io.Reader
}

func (c replayedConn) Read(buffer []byte) (int, error) { return c.reader.Read(buffer) }

// singleListener returns conn once, and fails when that has been closed.
type singleListener struct {
	conn        net.Conn
	wasAccepted bool
	closed      chan struct{}
}

func (l *singleListener) Accept() (net.Conn, error) {
	if !l.wasAccepted {
		l.wasAccepted = true
		return l.conn, nil
	}
	<-l.closed
	return nil, errSubtreeServed
}

func (*singleListener) Close() error     { return nil }
func (l *singleListener) Addr() net.Addr { return l.conn.LocalAddr() }
