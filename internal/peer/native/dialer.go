package native

import (
	"context"
	"crypto/tls"
	"net/netip"
	"net/url"

	"github.com/coder/websocket"

	"github.com/galewright/galewright/internal/platform/network"
	"github.com/galewright/galewright/internal/platform/network/httpclient"
	"github.com/galewright/galewright/internal/wire"
)

// Dialer opens message sockets to signaling nodes.
type Dialer interface {
	// DialSocket connects from the interface that has the address local, or from
	// the default one if local is zero.
	DialSocket(ctx context.Context, nodeURL string, local netip.Addr) (Socket, error)
}

// Socket carries binary messages in order. Close interrupts a blocked read or write.
type Socket = interface {
	ReadMessage() ([]byte, error)
	WriteMessage(message []byte) error
	Close() error
}

// NewWebSocketDialer returns the default Dialer. A nil tlsConfig trusts the system's certificate authorities.
func NewWebSocketDialer(access *network.Access, tlsConfig *tls.Config) Dialer {
	if tlsConfig = tlsConfig.Clone(); tlsConfig == nil {
		tlsConfig = &tls.Config{}
	}
	if tlsConfig.ClientSessionCache == nil {
		// Resumption omits the certificate chain, and under TLS 1.2 a round trip.
		tlsConfig.ClientSessionCache = tls.NewLRUClientSessionCache(0)
	}
	return webSocketDialer{access: access, tlsConfig: tlsConfig}
}

// earlyHelloKey is the context key by which an early hello reaches the default Dialer, also through a wrapper.
type earlyHelloKey struct{}

// GetEarlyHello returns the hello that the default Dialer sends in the upgrade request of a dial with ctx, or nil.
func GetEarlyHello(ctx context.Context) *wire.Hello {
	hello, _ := ctx.Value(earlyHelloKey{}).(*wire.Hello)
	return hello
}

type webSocketDialer struct {
	access    *network.Access
	tlsConfig *tls.Config
}

func (d webSocketDialer) DialSocket(ctx context.Context, nodeURL string, local netip.Addr) (Socket, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	httpClient := httpclient.New(ctx, d.access, local, d.tlsConfig, nil)
	subprotocols := wire.FormatSubprotocols(GetEarlyHello(ctx))
	connection, err := httpclient.DialWebSocket(ctx, httpClient, wire.FormatSocketURL(nodeURL), subprotocols...)
	if err != nil {
		return nil, err
	}
	connection.SetReadLimit(wire.MaxServerMessageSize)
	return webSocket{connection}, nil
}

// lookupNodes learns the addresses of nodeURLs while the resolver works, one name at a time.
func (d webSocketDialer) lookupNodes(ctx context.Context, nodeURLs []string) {
	for _, nodeURL := range nodeURLs {
		if parsed, err := url.Parse(nodeURL); err == nil && ctx.Err() == nil {
			d.access.PrefetchHost(ctx, parsed.Hostname())
		}
	}
}

type webSocket struct{ connection *websocket.Conn }

func (w webSocket) ReadMessage() ([]byte, error) {
	_, message, err := w.connection.Read(context.Background())
	return message, err
}

func (w webSocket) WriteMessage(message []byte) error {
	return w.connection.Write(context.Background(), websocket.MessageBinary, message)
}

func (w webSocket) Close() error { return w.connection.CloseNow() }
