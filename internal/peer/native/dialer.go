package native

import (
	"context"
	"crypto/tls"
	"net"
	"net/http"
	"net/netip"

	"github.com/coder/websocket"

	"github.com/galewright/galewright/internal/platform/network"
	"github.com/galewright/galewright/internal/wire"
)

// Dialer opens message sockets to signaling nodes.
type Dialer interface {
	// DialSocket connects from the interface that has the address local, or from
	// the default one if local is zero.
	DialSocket(ctx context.Context, nodeURL string, local netip.Addr) (Socket, error)
}

// Socket carries binary messages in order. Close interrupts a blocked read or write.
type Socket interface {
	ReadMessage() ([]byte, error)
	WriteMessage(message []byte) error
	Close() error
}

// NewWebSocketDialer returns the default Dialer. A nil hostNetwork selects the
// host's, and a nil tlsConfig trusts the system's certificate authorities.
func NewWebSocketDialer(hostNetwork Network, tlsConfig *tls.Config) Dialer {
	if hostNetwork == nil {
		hostNetwork = &network.Host{}
	}
	return webSocketDialer{hostNetwork, tlsConfig}
}

type webSocketDialer struct {
	network   Network
	tlsConfig *tls.Config
}

func (d webSocketDialer) DialSocket(ctx context.Context, nodeURL string, local netip.Addr) (Socket, error) {
	httpTransport := &http.Transport{
		Proxy:           http.ProxyFromEnvironment,
		TLSClientConfig: d.tlsConfig,
		// net/http detaches its dials from the request, so ctx is passed directly.
		DialContext: func(_ context.Context, _, address string) (net.Conn, error) {
			return d.network.DialTCP(ctx, local, address)
		},
	}
	defer httpTransport.CloseIdleConnections()
	connection, response, err := websocket.Dial(ctx, wire.FormatSocketURL(nodeURL), &websocket.DialOptions{HTTPClient: &http.Client{Transport: httpTransport}})
	if response != nil && response.Body != nil {
		_ = response.Body.Close()
	}
	if err != nil {
		return nil, err
	}
	connection.SetReadLimit(wire.MaxServerMessageSize)
	return webSocket{connection}, nil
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
