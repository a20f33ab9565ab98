package signaling

import (
	"bufio"
	"context"
	"io"
	"log/slog"
	"net"
	"net/http"
	"sync"
	"time"

	"github.com/coder/websocket"

	"github.com/galewright/galewright/internal/signaling/gateway"
	"github.com/galewright/galewright/internal/wire"
)

const (
	// handshakeTimeout bounds the TLS handshake and the HTTP request. It allows three
	// TCP retransmissions on a satellite link.
	handshakeTimeout = 10 * time.Second
	// maxHeaderSize leaves room for the cookies that a browser adds.
	maxHeaderSize = 32 << 10
	// socketBufferSize holds a report or a typical update. Larger messages bypass the buffers.
	socketBufferSize = 512
)

func (n *Node) startServer() {
	routes := http.NewServeMux()
	routes.HandleFunc("GET "+wire.SocketPath, n.acceptSocket)
	n.server = &http.Server{
		Handler: routes, ReadTimeout: handshakeTimeout, WriteTimeout: handshakeTimeout, MaxHeaderBytes: maxHeaderSize,
		ErrorLog: slog.NewLogLogger(n.config.Logger.Handler(), slog.LevelDebug),
	}
	// Serve retries temporary errors, and returns when the listener is closed.
	n.workers.Go(func() { _ = n.server.Serve(n.config.ClientListener) })
}

func (n *Node) acceptSocket(writer http.ResponseWriter, request *http.Request) {
	// Any origin may connect: the credential is the token in the hello, never a cookie.
	hijacker := &smallBufferHijacker{ResponseWriter: writer}
	webSocket, err := websocket.Accept(hijacker, request, &websocket.AcceptOptions{InsecureSkipVerify: true})
	if err != nil {
		return // Accept has written the HTTP error.
	}
	// Returning from the handler frees the request and the HTTP server's buffers.
	conn := &socketConn{webSocket: webSocket, transport: hijacker.conn, closed: make(chan struct{})}
	if !n.sockets.start(func() { n.serveSocket(conn) }) {
		_ = webSocket.CloseNow() // The node is closing, and the peer sees a broken socket either way.
	}
}

// serveSocket is the only goroutine of a socket that has nothing to write.
func (n *Node) serveSocket(conn *socketConn) {
	stop := context.AfterFunc(n.ctx, conn.abort)
	defer stop()
	var socket *gateway.Socket
	n.gatewayCalls.post(n.socketLane, func() { socket = n.gateway.OpenSocket(conn) })
	// The library's own limit would close the socket without a protocol error.
	conn.webSocket.SetReadLimit(-1)
	for {
		payload, err := readMessage(conn.webSocket)
		if err == nil {
			n.gatewayCalls.post(n.socketLane, func() { socket.HandleMessage(payload) })
		}
		if err != nil || len(payload) > wire.MaxClientMessageSize {
			break
		}
	}
	n.gatewayCalls.post(n.socketLane, func() { socket.Close() })
	<-conn.closed
}

// readMessage returns the next message, truncated to one byte past the limit.
func readMessage(webSocket *websocket.Conn) ([]byte, error) {
	_, reader, err := webSocket.Reader(context.Background())
	if err != nil {
		return nil, err
	}
	return io.ReadAll(io.LimitReader(reader, wire.MaxClientMessageSize+1))
}

// smallBufferHijacker replaces the HTTP server's two 4 KiB buffers of a socket.
type smallBufferHijacker struct {
	http.ResponseWriter
	conn net.Conn
}

func (h *smallBufferHijacker) Hijack() (net.Conn, *bufio.ReadWriter, error) {
	conn, buffers, err := http.NewResponseController(h.ResponseWriter).Hijack()
	if err == nil && buffers.Reader.Buffered() == 0 && buffers.Writer.Buffered() == 0 {
		buffers = bufio.NewReadWriter(bufio.NewReaderSize(conn, socketBufferSize), bufio.NewWriterSize(conn, socketBufferSize))
	}
	h.conn = conn
	return conn, buffers, err
}

// socketGroup tracks the sockets' goroutines, which HTTP handlers may start even
// after the server has closed.
type socketGroup struct {
	mutex      sync.Mutex // orders start before closeAndWait
	isClosed   bool
	goroutines sync.WaitGroup
}

func (g *socketGroup) start(serve func()) bool {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if !g.isClosed {
		g.goroutines.Go(serve)
	}
	return !g.isClosed
}

func (g *socketGroup) closeAndWait() {
	g.mutex.Lock()
	g.isClosed = true
	g.mutex.Unlock()
	g.goroutines.Wait()
}
