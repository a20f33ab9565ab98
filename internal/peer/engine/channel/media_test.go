package channel_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/galewright/galewright/internal/peer/engine/channel"
	"github.com/galewright/galewright/internal/wire"
)

func TestSocketLeavesADeadUplinkWhileMediaFlowsOnAnother(t *testing.T) {
	f := newFixture()
	f.SetMedia(f.now, channel.MediaFlowing, "modem")
	f.advanceBy(500 * time.Millisecond)
	require.Len(t, f.dialedURLs, 2)
	require.Equal(t, "modem", f.dialedUplink)
}

func TestWorkingSocketFollowsTheMediaToTheSameNode(t *testing.T) {
	f := newFixture()
	f.SetMedia(f.now, channel.MediaFlowing, "ethernet")
	f.answerPingsFor(2900*time.Millisecond, 1)
	require.Len(t, f.dialedURLs, 1)
	f.answerPingsFor(5*time.Second, 1)
	require.Equal(t, []string{f.dialedURLs[0], f.dialedURLs[0]}, f.dialedURLs)
	require.Equal(t, "ethernet", f.dialedUplink)
	require.Empty(t, f.closed, "pongs on the old socket must not cancel the dial")

	f.HandleSocketOpen(f.now, 2, "ethernet")
	f.answerPingsFor(time.Minute, 2)
	require.Equal(t, []channel.SocketID{1}, f.closed)
	require.Len(t, f.dialedURLs, 2)
}

func TestMediaUplinkWithoutAccessToNodesCostsFewDials(t *testing.T) {
	f := newFixture()
	f.SetMedia(f.now, channel.MediaFlowing, "lan")
	for range 600 {
		f.answerPingsFor(time.Second, 1)
		if id := f.getLastDialID(); id > 1 {
			f.HandleSocketClose(f.now, id, "no route")
		}
		require.Empty(t, f.GetFailure())
	}
	require.InDelta(t, 16, len(f.dialedURLs), 1)
	require.True(t, f.IsResponsive(f.now))
}

func TestSocketOnAnUnknownUplinkDoesNotFollowTheMedia(t *testing.T) {
	f := newUnconnectedFixture("ws://a")
	f.advanceBy(100 * time.Millisecond)
	f.HandleSocketOpen(f.now, 1, "")
	f.KnownVersion = 1
	f.SetMedia(f.now, channel.MediaFlowing, "wifi")
	f.answerPingsFor(time.Minute, 1)
	require.Len(t, f.dialedURLs, 1)
}

func TestAddressChangeSuspendsTheMarginForASlowNodeUntilAPong(t *testing.T) {
	f := newFixture()
	f.SetMedia(f.now, channel.MediaFlowing, "wifi")
	f.HandleAddressChange(f.now)
	f.advanceBy(500 * time.Millisecond)
	require.Len(t, f.dialedURLs, 2)

	f.answerPingsFor(5*time.Second, 1)
	f.Submit(0, &wire.Request{})
	f.advanceBy(2 * time.Second)
	require.Len(t, f.dialedURLs, 2)
}
