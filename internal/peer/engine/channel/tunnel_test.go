package channel_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/galewright/galewright/internal/peer/engine/channel"
	"github.com/galewright/galewright/internal/wire"
	"github.com/galewright/galewright/internal/wire/tunnel"
)

// passFrames returns the last message that the frames of sender hold for receiver.
func passFrames(sender, receiver *fixture) (message *wire.ServerMessage) {
	for _, frame := range sender.TakeFrames() {
		var id channel.SocketID
		if id, message = receiver.FrameReceived(receiver.now, frame); message != nil {
			receiver.MessageReceived(receiver.now, id, message)
		}
	}
	return message
}

// openTunnel returns a peer whose WebSocket is silent, the peer that carries its tunnel, and the node's end of it.
func openTunnel(t *testing.T) (peer, carrier *fixture, node *tunnel.Authenticator) {
	peer, carrier = newFixture(), newFixture()
	key := &wire.TunnelKey{Secret: []byte("secret")}
	peer.Hello.Instance = &wire.Instance{Id: 1}
	peer.MessageReceived(peer.now, 1, &wire.ServerMessage{TunnelKey: key})
	peer.SetMedia(peer.now, channel.MediaFlowing, "wifi")
	peer.advanceUntilDial()
	passFrames(peer, carrier)
	open := carrier.getLastSent().Tunnel
	require.EqualValues(t, 1, open.GetOpen().GetInstanceId())
	answer := &wire.TunnelFrame{Sequence: open.Sequence, Content: &wire.TunnelFrame_Nonce{Nonce: 9}}
	carrier.MessageReceived(carrier.now, 1, &wire.ServerMessage{Tunnel: answer})
	passFrames(carrier, peer)
	passFrames(peer, carrier)
	node = &tunnel.Authenticator{Side: tunnel.NodeSide, Secret: key.Secret, Sequence: open.Sequence, Nonce: 9}
	return peer, carrier, node
}

func TestTunnelServesUntilWebSocketOpens(t *testing.T) {
	peer, carrier, node := openTunnel(t)
	encoded, _ := node.VerifyMessage(carrier.getLastSent().Tunnel.GetSignedMessage())
	var first wire.ClientMessage
	require.NoError(t, first.UnmarshalVT(encoded))
	require.Empty(t, first.Hello.Token)
	pong, _ := (&wire.ServerMessage{Pong: first.Ping}).MarshalVT()
	carrier.MessageReceived(carrier.now, 1, &wire.ServerMessage{Tunnel: node.SignMessage(pong)})
	require.Equal(t, first.Ping, passFrames(carrier, peer).GetPong())

	peer.advanceUntilDial()
	// The tunnel has taken one ID.
	peer.SocketOpened(peer.now, peer.getLastDialID()+1, "")
	require.Equal(t, "first", peer.getLastSent().Hello.GetToken())
	passFrames(peer, carrier)
	require.True(t, carrier.getLastSent().Tunnel.GetClosed())
}

func TestMessageWithWrongTagEndsTunnel(t *testing.T) {
	peer, carrier, node := openTunnel(t)
	require.True(t, peer.IsResponsive(peer.now))
	node.Secret = []byte("other")
	carrier.MessageReceived(carrier.now, 1, &wire.ServerMessage{Tunnel: node.SignMessage(nil)})
	require.Nil(t, passFrames(carrier, peer))
	require.False(t, peer.IsResponsive(peer.now))
}

func TestCarrierLimitsWhatItForwards(t *testing.T) {
	carrier := newFixture()
	isForwarded := func(size int) bool {
		frame := &wire.TunnelFrame{Sequence: 1, Content: &wire.TunnelFrame_SignedMessage{SignedMessage: make([]byte, size)}}
		encoded, err := frame.MarshalVT()
		require.NoError(t, err)
		carrier.FrameReceived(carrier.now, encoded)
		if answers := carrier.TakeFrames(); len(answers) > 0 {
			require.NoError(t, frame.UnmarshalVT(answers[0]))
			require.True(t, frame.GetClosed())
			return false
		}
		require.Len(t, carrier.getLastSent().Tunnel.GetSignedMessage(), size)
		require.LessOrEqual(t, carrier.getLastSent().SizeVT(), wire.MaxClientMessageSize)
		return true
	}
	require.False(t, isForwarded(wire.MaxClientMessageSize))
	require.True(t, isForwarded(wire.MaxClientMessageSize-100))
	forwardedCount := 0
	for range 10_000 {
		if carrier.now += time.Millisecond; isForwarded(100) {
			forwardedCount++
		}
	}
	// A node accepts 200 messages a second from the carrier.
	require.InDelta(t, 750, forwardedCount, 250)
}

func FuzzTunnelFrame(f *testing.F) {
	for _, frame := range []*wire.TunnelFrame{
		{Sequence: 3, Content: &wire.TunnelFrame_Open{Open: &wire.TunnelOpen{InstanceId: 1}}},
		{Sequence: 3, IsFromNode: true, Content: &wire.TunnelFrame_Nonce{Nonce: 1}},
		{Sequence: 2, IsFromNode: true, Content: &wire.TunnelFrame_SignedMessage{SignedMessage: make([]byte, 40)}},
	} {
		encoded, _ := frame.MarshalVT()
		f.Add(encoded)
	}
	f.Fuzz(func(t *testing.T, encoded []byte) {
		peer, carrier, _ := openTunnel(t)
		for _, receiver := range []*fixture{peer, carrier} {
			_, message := receiver.FrameReceived(receiver.now, encoded)
			require.Nil(t, message, "a frame without the tunnel's secret was accepted")
			require.LessOrEqual(t, receiver.getLastSent().SizeVT(), wire.MaxClientMessageSize)
		}
		require.True(t, carrier.IsResponsive(carrier.now))
	})
}
