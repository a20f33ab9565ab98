package httpclient

import (
	"context"
	"fmt"
	"net/http"

	"github.com/coder/websocket"
)

// DialWebSocket opens a WebSocket with client. The connection outlives ctx.
func DialWebSocket(ctx context.Context, client *http.Client, socketURL string) (*websocket.Conn, error) {
	connection, response, err := websocket.Dial(ctx, socketURL, &websocket.DialOptions{HTTPClient: client})
	if response != nil && response.Body != nil {
		_ = response.Body.Close()
	}
	if err != nil && response != nil && response.StatusCode != http.StatusSwitchingProtocols {
		return nil, fmt.Errorf("HTTP status %d instead of a WebSocket upgrade", response.StatusCode)
	}
	return connection, err
}
