package bridge_test

import (
	"bufio"
	"context"
	"net"
	"net/http"
	"net/url"
	"testing"
	"testing/synctest"
	"time"

	"github.com/coder/websocket"
	"github.com/gobwas/ws"
	"github.com/gobwas/ws/wsutil"
	"github.com/stretchr/testify/require"

	"github.com/galewright/galewright/internal/server/relay/bridge"
	"github.com/galewright/galewright/internal/server/tcp"
)

const echoPacketSize = 1200

// dialEchoServer dials urlPath of a new server, which sends each packet back.
func dialEchoServer(t *testing.T, urlPath string) (*websocket.Conn, int, error) {
	listener, err := new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.0.1:0")
	require.NoError(t, err)
	go tcp.Serve(t.Context(), listener, 1, func(_ context.Context, conn net.Conn) {
		if reader := bufio.NewReader(conn); bridge.IsUpgradeRequest(reader) {
			bridge.ServeWebSocket(conn, reader, echoPacketSize, func(socket *bridge.WebSocket, packet []byte) bool {
				socket.SendPacket(packet)
				return true
			})
		}
	})
	conn, response, err := websocket.Dial(t.Context(), "ws://"+listener.Addr().String()+urlPath, nil) //nolint:bodyclose // Dial owns the body.
	require.NotNil(t, response, err)
	return conn, response.StatusCode, err
}

func TestWebSocketCarriesPacketsUpToTheSizeLimit(t *testing.T) {
	conn, _, err := dialEchoServer(t, bridge.RendezvousPath)
	require.NoError(t, err)
	t.Cleanup(func() { _ = conn.CloseNow() })
	for _, size := range []int{1, echoPacketSize} {
		require.NoError(t, conn.Write(t.Context(), websocket.MessageBinary, make([]byte, size)))
		_, echoed, err := conn.Read(t.Context())
		require.NoError(t, err)
		require.Len(t, echoed, size)
	}
	require.NoError(t, conn.Write(t.Context(), websocket.MessageBinary, make([]byte, echoPacketSize+1)))
	_, _, err = conn.Read(t.Context())
	require.Error(t, err)
}

func TestWebSocketOfAnotherPathIsRefused(t *testing.T) {
	_, statusCode, err := dialEchoServer(t, "/v1/session")
	require.Error(t, err)
	require.Equal(t, http.StatusNotFound, statusCode)
}

func TestOnlyAuthenticPacketsKeepAWebSocketOpen(t *testing.T) {
	for _, isAuthentic := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			client, server := net.Pipe()
			defer client.Close()
			go bridge.ServeWebSocket(server, server, echoPacketSize, func(*bridge.WebSocket, []byte) bool { return isAuthentic })
			_, _, err := ws.Dialer{}.Upgrade(client, &url.URL{Host: "relay", Path: bridge.RendezvousPath})
			require.NoError(t, err)
			for range 5 {
				time.Sleep(7 * time.Second)
				err = wsutil.WriteClientBinary(client, []byte("packet"))
			}
			require.Equal(t, isAuthentic, err == nil, "the error of a write after 35 s: %v", err)
		})
	}
}
