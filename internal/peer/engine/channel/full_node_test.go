package channel_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/galewright/galewright/internal/harness/knownissue"
	"github.com/galewright/galewright/internal/wire"
)

func TestRetryAfterOfAFullNodeDoesNotDelayOtherNodes(t *testing.T) {
	knownissue.ExpectFailure(t, "the other node is not dialed")
	f := newUnconnectedFixture("ws://a", "ws://b")
	fullURL := f.advanceUntilDial()
	f.HandleSocketOpen(f.now, 1, "wifi")
	refusal := &wire.SocketError{Code: wire.ErrorCode_NODE_OVERLOADED, RetryAfterMs: 10_000}
	f.HandleMessage(f.now, 1, &wire.ServerMessage{Error: refusal})
	f.advanceBy(5 * time.Second)
	otherURL := map[string]string{"ws://a": "ws://b", "ws://b": "ws://a"}[fullURL]
	require.Contains(t, f.dialedURLs, otherURL, "the other node is not dialed within half of the retry-after")
}
