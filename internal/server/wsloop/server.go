package wsloop

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"time"

	"github.com/gobwas/ws"
	"golang.org/x/sync/semaphore"

	"github.com/galewright/galewright/internal/server/tcp"
)

const (
	// handshakeTimeout bounds the TLS handshake and the HTTP request. It allows a TCP
	// retransmission at a round trip of 5 s, queues included.
	handshakeTimeout = 25 * time.Second
	// maxRequestSize leaves room for the cookies that a browser adds.
	maxRequestSize = 32 << 10
	// requestBufferSize holds a usual request.
	requestBufferSize = 1 << 10
)

// ServerConfig configures [Group.Serve].
type ServerConfig struct {
	// Listener is served most cheaply if it returns unwrapped TCP connections.
	Listener net.Listener
	// TLS is nil for plain connections.
	TLS *tls.Config
	// Path is the URL path of the WebSocket endpoint, which any origin may use.
	Path string
	// Subprotocol is selected if a client offers it.
	Subprotocol string
	// DeferrableProtocol, if not empty, is the ALPN protocol whose clients may wait for all other handshakes.
	DeferrableProtocol string
	// IsBacklogged, if set, reports whether other work of the process waits for a CPU. Those clients then wait for that too.
	IsBacklogged func() bool
	// StartedAt, if set, is when the server became able to serve. A hello does not grow stale before that.
	StartedAt time.Time
	// Documents maps further URL paths to functions that return public JSON.
	Documents map[string]func(*http.Request) []byte
	Subtree   Subtree
	// MaxConnectionCount includes handshakes. Further connections wait in the kernel's backlog.
	MaxConnectionCount int
	Open               OpenFunc
	Logger             *slog.Logger
}

// SubprotocolHandler is a Handler that gets the Sec-WebSocket-Protocol header, if there is one, before any message.
type SubprotocolHandler interface {
	HandleSubprotocols(header string)
}

type server struct {
	ServerConfig
	group *Group
	// connections has a unit for each connection.
	connections *semaphore.Weighted
}

// Serve accepts sockets until the listener is closed or ctx ends.
func (g *Group) Serve(ctx context.Context, config ServerConfig) {
	config.TLS = throttleKeyExchanges(config.TLS)
	s := &server{
		ServerConfig: config, group: g,
		connections: semaphore.NewWeighted(int64(config.MaxConnectionCount)),
	}
	if config.TLS != nil {
		backlog := &deferringListener{
			Listener: config.Listener, protocol: []byte(config.DeferrableProtocol), connections: s.connections,
			isBacklogged: func() bool { return ctx.Err() == nil && config.IsBacklogged != nil && config.IsBacklogged() },
		}
		g.backlog.Store(backlog)
		defer backlog.closeDeferred()
		config.Listener = &throttledListener{deferringListener: backlog, ctx: ctx, threads: newKeyExchangeThreads(), startedAt: config.StartedAt}
	}
	listener := &limitedListener{Listener: config.Listener, ctx: ctx, connections: s.connections}
	const unlimited = -1
	tcp.Serve(ctx, listener, unlimited, s.serveConnection)
}

func (s *server) serveConnection(_ context.Context, conn net.Conn) {
	socket, err := s.upgradeConnection(conn)
	if err != nil {
		s.connections.Release(1)
		s.Logger.Debug("WebSocket handshake failed", "remote", conn.RemoteAddr(), "error", err)
	} else if portable, usesConn := socket.stream.(*portableStream); usesConn {
		<-portable.closed // Returning closes conn.
	}
}

func (s *server) upgradeConnection(conn net.Conn) (*Conn, error) {
	base := &transport{Conn: conn}
	var secured net.Conn = base
	if throttled, isSecured := conn.(*throttledConn); isSecured {
		defer throttled.releaseThread()
		conn, secured = throttled.Conn, tls.Server(base, s.TLS)
	}
	if err := conn.SetDeadline(time.Now().Add(handshakeTimeout)); err != nil {
		return nil, err
	}
	subprotocols, upgradedAt, err := s.answerRequest(secured)
	if err != nil {
		return nil, err
	}
	if err := conn.SetDeadline(time.Time{}); err != nil {
		return nil, err
	}
	base.Conn = conn
	return s.group.adoptSocket(base, secured, ws.StateServerSide, func(c *Conn) Handler {
		c.upgradedAt = upgradedAt
		handler := s.Open(c)
		if receiver, isReceiver := handler.(SubprotocolHandler); isReceiver && subprotocols != "" {
			receiver.HandleSubprotocols(subprotocols)
		}
		return countedHandler{handler, s.connections}
	})
}

// GetUpgradeTime returns when the server began to answer the upgrade request of c.
func (c *Conn) GetUpgradeTime() time.Time { return c.upgradedAt }

var errDocumentServed = errors.New("wsloop: the request was for a document")

// answerRequest returns the offered subprotocols and the time before its answer, if it has upgraded conn to a WebSocket.
func (s *server) answerRequest(conn net.Conn) (string, time.Time, error) {
	// The upgrader parses the request again, because it cannot take a parsed one.
	var raw bytes.Buffer
	reader := bufio.NewReaderSize(io.TeeReader(io.LimitReader(conn, maxRequestSize), &raw), requestBufferSize)
	request, err := http.ReadRequest(reader)
	if err != nil {
		return "", time.Time{}, err
	}
	if build := s.Documents[request.URL.Path]; build != nil {
		return "", time.Time{}, cmp.Or(writeDocument(conn, build(request)), errDocumentServed)
	}
	if s.Subtree.containsPath(request.URL.Path) {
		return "", time.Time{}, s.Subtree.serveRequest(conn, &raw)
	}
	isSupported := func(offered []byte) bool { return string(offered) == s.Subprotocol }
	upgradedAt := time.Now()
	_, err = ws.Upgrader{OnRequest: s.checkPath, Protocol: isSupported}.Upgrade(struct {
		io.Reader
		io.Writer
	}{&raw, conn})
	return request.Header.Get("Sec-WebSocket-Protocol"), upgradedAt, err
}

// writeDocument also answers a CORS preflight request.
func writeDocument(conn net.Conn, document []byte) error {
	_, err := fmt.Fprintf(conn, "HTTP/1.1 200 OK\r\nContent-Type: application/json\r\nContent-Length: %d\r\n"+
		"Access-Control-Allow-Origin: *\r\nAccess-Control-Allow-Headers: Authorization\r\nTiming-Allow-Origin: *\r\n"+
		"Cache-Control: no-store\r\nConnection: close\r\n\r\n%s", len(document), document)
	return err
}

func (s *server) checkPath(uri []byte) error {
	if path, _, _ := bytes.Cut(uri, []byte("?")); string(path) != s.Path {
		reason := ws.RejectionReason("the WebSocket path is " + s.Path)
		return ws.RejectConnectionError(ws.RejectionStatus(http.StatusNotFound), reason)
	}
	return nil
}

// limitedListener acquires a unit for each connection. Unlike netutil.LimitListener, it does not wrap them.
type limitedListener struct {
	net.Listener
	ctx         context.Context
	connections *semaphore.Weighted
}

func (l *limitedListener) Accept() (net.Conn, error) {
	if err := l.connections.Acquire(l.ctx, 1); err != nil {
		return nil, err
	}
	conn, err := l.Listener.Accept()
	if err != nil {
		l.connections.Release(1)
	}
	return conn, err
}

// countedHandler releases the unit of its connection.
type countedHandler struct {
	Handler
	connections *semaphore.Weighted
}

func (h countedHandler) HandleClose() {
	h.connections.Release(1)
	h.Handler.HandleClose()
}
