package native

import (
	"context"
	"crypto/tls"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"net/netip"
	"strconv"
	"testing"

	"github.com/coder/websocket"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/galewright/galewright/internal/platform/clock"
	"github.com/galewright/galewright/internal/platform/network"
	"github.com/galewright/galewright/internal/wire"
)

// startSocketServer tells each client whether its TLS session was resumed.
func startSocketServer(t *testing.T) (nodeURL string, clientTLS *tls.Config) {
	handlers := http.NewServeMux()
	handlers.HandleFunc(wire.SocketPath, func(writer http.ResponseWriter, request *http.Request) {
		if connection, err := websocket.Accept(writer, request, nil); err == nil {
			_ = connection.Write(t.Context(), websocket.MessageBinary, strconv.AppendBool(nil, request.TLS.DidResume))
			_ = connection.CloseNow()
		}
	})
	server := httptest.NewUnstartedServer(handlers)
	server.Config.ErrorLog = slog.NewLogLogger(slog.DiscardHandler, slog.LevelError)
	server.StartTLS()
	t.Cleanup(server.Close)
	return server.URL, server.Client().Transport.(*http.Transport).TLSClientConfig
}

func newHostDialer(tlsConfig *tls.Config) Dialer {
	return NewWebSocketDialer(network.NewAccess(network.Host{}, clock.NewSystem()), network.NewStaticTLSSource(tlsConfig))
}

func TestRedialResumesTheTLSSession(t *testing.T) {
	nodeURL, clientTLS := startSocketServer(t)
	dialer := newHostDialer(clientTLS)
	for _, expected := range []string{"false", "true", "true"} {
		socket, err := dialer.DialSocket(t.Context(), nodeURL, netip.Addr{})
		require.NoError(t, err)
		message, err := socket.ReadMessage()
		require.NoError(t, err)
		require.Equal(t, expected, string(message))
		_ = socket.Close()
	}
}

func TestDialErrorsNameTheirCause(t *testing.T) {
	nodeURL, clientTLS := startSocketServer(t)
	_, err := newHostDialer(nil).DialSocket(t.Context(), nodeURL, netip.Addr{})
	require.Contains(t, network.DescribeError(err), "untrusted certificate: x509: ")
	_, err = newHostDialer(clientTLS).DialSocket(t.Context(), nodeURL+"/other", netip.Addr{})
	require.Equal(t, "HTTP status 404 instead of a WebSocket upgrade", network.DescribeError(err))
}

func TestOnlyADeferrableDialSaysSoAndStillReachesAnHTTPServer(t *testing.T) {
	nodeURL, clientTLS := startSocketServer(t)
	for isDeferrable, expected := range map[bool]string{false: "", true: "http/1.1"} {
		clientTLS.VerifyConnection = func(state tls.ConnectionState) error {
			assert.Equal(t, expected, state.NegotiatedProtocol)
			return nil
		}
		socket, err := newHostDialer(clientTLS).DialSocket(context.WithValue(t.Context(), deferrableKey{}, isDeferrable), nodeURL, netip.Addr{})
		require.NoError(t, err)
		_ = socket.Close()
	}
}
