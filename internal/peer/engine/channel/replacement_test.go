package channel_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/galewright/galewright/internal/peer/engine/channel"
	"github.com/galewright/galewright/internal/wire"
)

func TestReplacedSocketStaysOpenUntilANodeAcceptsAnother(t *testing.T) {
	const firstID = channel.SocketID(1)
	f := newFixture()
	for _, code := range []wire.ErrorCode{wire.ErrorCode_TOKEN_EXPIRED, wire.ErrorCode_NODE_OVERLOADED} {
		f.advanceUntilDial()
		f.HandleSocketOpen(f.now, f.getLastDialID(), "wifi")
		f.HandleMessage(f.now, f.getLastDialID(), &wire.ServerMessage{Error: &wire.SocketError{Code: code}})
		require.Contains(t, f.closed, f.getLastDialID())
	}
	f.advanceBy(5 * time.Second)
	f.HandleSocketOpen(f.now, f.getLastDialID(), "wifi")
	require.NotContains(t, f.closed, firstID)
	f.HandleMessage(f.now, f.getLastDialID(), &wire.ServerMessage{Welcome: &wire.Welcome{}})
	require.Contains(t, f.closed, firstID)
}
