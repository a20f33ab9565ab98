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

// NewWebSocketDialer returns the default Dialer.
func NewWebSocketDialer(access *network.Access, getTLS network.TLSSource) Dialer {
	return webSocketDialer{access: access, getTLS: getTLS, sessionCache: tls.NewLRUClientSessionCache(0)}
}

// earlyHelloKey is the context key by which an early hello reaches the default Dialer, also through a wrapper.
type earlyHelloKey struct{}

// GetEarlyHello returns the hello that the default Dialer sends in the upgrade request of a dial with ctx, or nil.
func GetEarlyHello(ctx context.Context) *wire.Hello {
	hello, _ := ctx.Value(earlyHelloKey{}).(*wire.Hello)
	return hello
}

// connectCallbackKey is the context key of a func() that the default Dialer calls between TCP and TLS.
type connectCallbackKey struct{}

// deferrableKey is the context key of a bool that makes the default Dialer offer wire.DeferrableProtocol.
type deferrableKey struct{}

type webSocketDialer struct {
	access *network.Access
	getTLS network.TLSSource
	// sessionCache allows resumption, which omits the certificate chain, and under TLS 1.2 a round trip.
	sessionCache tls.ClientSessionCache
}

func (d webSocketDialer) DialSocket(ctx context.Context, nodeURL string, local netip.Addr) (Socket, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	tlsConfig := d.getTLS.BuildConfig()
	if tlsConfig.ClientSessionCache == nil {
		tlsConfig.ClientSessionCache = d.sessionCache
	}
	if isDeferrable, _ := ctx.Value(deferrableKey{}).(bool); isDeferrable {
		// A proxy that terminates TLS refuses a list without a protocol that it knows.
		tlsConfig.NextProtos = []string{"http/1.1", wire.DeferrableProtocol}
	}
	reportConnect, _ := ctx.Value(connectCallbackKey{}).(func())
	httpClient := httpclient.New(ctx, d.access, local, tlsConfig, reportConnect)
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
