package channel_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/galewright/galewright/internal/peer/engine/channel"
	"github.com/galewright/galewright/internal/wire"
)

const bridgeURL = "webrtc://192.0.2.1:3478"

// newBrowserFixture returns a browser whose node stops answering.
func newBrowserFixture(media channel.MediaState) *fixture {
	f := newFixture()
	f.Hello.Instance = &wire.Instance{Id: 1}
	f.HandleMessage(f.now, 1, &wire.ServerMessage{
		TunnelKey: &wire.TunnelKey{Secret: []byte("secret"), BridgeUrls: []string{bridgeURL}},
	})
	f.SetMedia(f.now, media, "wifi")
	return f
}

func TestBridgeServesUntilWebSocketOpens(t *testing.T) {
	f := newBrowserFixture(channel.MediaSilent)
	f.advanceBy(10 * time.Second)
	index := slices.Index(f.dialedURLs, bridgeURL)
	require.Greater(t, index, 2, "WebSockets are tried first")
	require.NotContains(t, f.dialedURLs[index+1:], bridgeURL, "one bridge is dialed at a time")

	bridgeID := channel.SocketID(index + 1)
	f.HandleSocketOpen(f.now, bridgeID, "")
	require.Equal(t, "first", f.getLastSent().Hello.GetToken())
	require.Equal(t, []byte("secret"), f.getLastSent().Hello.GetTunnelKey().GetSecret())
	f.answerPingsFor(5*time.Second, bridgeID)
	require.True(t, f.IsResponsive(f.now))
	require.NotContains(t, f.closed, bridgeID)

	f.HandleSocketOpen(f.now, f.getLastDialID(), "")
	require.Contains(t, f.closed, bridgeID)
	require.Nil(t, f.getLastSent().Hello.TunnelKey)
}

func TestNoBridgeIsDialedWhileTheOtherPeerIsHeard(t *testing.T) {
	f := newBrowserFixture(channel.MediaFlowing)
	f.advanceBy(time.Minute)
	require.Greater(t, len(f.dialedURLs), 10)
	require.NotContains(t, f.dialedURLs, bridgeURL)
}
