package httpclient

import (
	"context"
	"fmt"
	"net/http"

	"github.com/coder/websocket"
)

// DialWebSocket opens a WebSocket with client. The connection outlives ctx.
func DialWebSocket(
	ctx context.Context, client *http.Client, socketURL string, subprotocols ...string,
) (*websocket.Conn, error) {
	options := &websocket.DialOptions{HTTPClient: client, Subprotocols: subprotocols}
	connection, response, err := websocket.Dial(ctx, socketURL, options)
	if response != nil && response.Body != nil {
		_ = response.Body.Close()
	}
	if err != nil && response != nil && response.StatusCode != http.StatusSwitchingProtocols {
		return nil, fmt.Errorf("HTTP status %d instead of a WebSocket upgrade", response.StatusCode)
	}
	return connection, err
}
