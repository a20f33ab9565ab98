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
		if id, message = receiver.HandleTunnelFrame(receiver.now, frame); message != nil {
			receiver.HandleMessage(receiver.now, id, message)
		}
	}
	return message
}

// openTunnel returns a peer whose WebSocket is silent, the peer that carries its tunnel, and the node's end of it.
func openTunnel(t *testing.T) (peer, forwarder *fixture, node *tunnel.Authenticator) {
	peer, forwarder = newFixture(), newFixture()
	key := &wire.TunnelKey{Secret: []byte("secret")}
	peer.Hello.Instance = &wire.Instance{Id: 1}
	peer.HandleMessage(peer.now, 1, &wire.ServerMessage{TunnelKey: key})
	peer.SetMedia(peer.now, channel.MediaFlowing, "wifi")
	peer.advanceUntilDial()
	passFrames(peer, forwarder)
	open := forwarder.getLastSent().Tunnel
	require.EqualValues(t, 1, open.GetOpen().GetInstanceId())
	answer := &wire.TunnelFrame{Sequence: open.Sequence, Content: &wire.TunnelFrame_Nonce{Nonce: 9}}
	forwarder.HandleMessage(forwarder.now, 1, &wire.ServerMessage{Tunnel: answer})
	passFrames(forwarder, peer)
	passFrames(peer, forwarder)
	node = &tunnel.Authenticator{Side: tunnel.NodeSide, Secret: key.Secret, Sequence: open.Sequence, Nonce: 9}
	return peer, forwarder, node
}

func TestTunnelServesUntilWebSocketOpens(t *testing.T) {
	peer, forwarder, node := openTunnel(t)
	encoded, _ := node.VerifyMessage(forwarder.getLastSent().Tunnel.GetSignedMessage())
	var first wire.ClientMessage
	require.NoError(t, first.UnmarshalVT(encoded))
	require.Empty(t, first.Hello.Token)
	pong, _ := (&wire.ServerMessage{Pong: first.Ping}).MarshalVT()
	forwarder.HandleMessage(forwarder.now, 1, &wire.ServerMessage{Tunnel: node.SignMessage(pong)})
	require.Equal(t, first.Ping, passFrames(forwarder, peer).GetPong())

	peer.advanceUntilDial()
	// The tunnel has taken one ID.
	peer.HandleSocketOpen(peer.now, peer.getLastDialID()+1, "")
	require.Equal(t, "first", peer.getLastSent().Hello.GetToken())
	passFrames(peer, forwarder)
	require.True(t, forwarder.getLastSent().Tunnel.GetClosed())
}

func TestMessageWithWrongTagEndsTunnel(t *testing.T) {
	peer, forwarder, node := openTunnel(t)
	require.True(t, peer.IsResponsive(peer.now))
	node.Secret = []byte("other")
	forwarder.HandleMessage(forwarder.now, 1, &wire.ServerMessage{Tunnel: node.SignMessage(nil)})
	require.Nil(t, passFrames(forwarder, peer))
	require.False(t, peer.IsResponsive(peer.now))
}

func TestForwarderLimitsWhatItForwards(t *testing.T) {
	forwarder := newFixture()
	isForwarded := func(size int) bool {
		frame := &wire.TunnelFrame{Sequence: 1, Content: &wire.TunnelFrame_SignedMessage{SignedMessage: make([]byte, size)}}
		encoded, err := frame.MarshalVT()
		require.NoError(t, err)
		forwarder.HandleTunnelFrame(forwarder.now, encoded)
		if answers := forwarder.TakeFrames(); len(answers) > 0 {
			require.NoError(t, frame.UnmarshalVT(answers[0]))
			require.True(t, frame.GetClosed())
			return false
		}
		require.Len(t, forwarder.getLastSent().Tunnel.GetSignedMessage(), size)
		require.LessOrEqual(t, forwarder.getLastSent().SizeVT(), wire.MaxClientMessageSize)
		return true
	}
	require.False(t, isForwarded(wire.MaxClientMessageSize))
	require.True(t, isForwarded(wire.MaxClientMessageSize-100))
	forwardedCount := 0
	for range 10_000 {
		if forwarder.now += time.Millisecond; isForwarded(100) {
			forwardedCount++
		}
	}
	// A node accepts 200 messages a second from the forwarder.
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
		peer, forwarder, _ := openTunnel(t)
		for _, receiver := range []*fixture{peer, forwarder} {
			_, message := receiver.HandleTunnelFrame(receiver.now, encoded)
			require.Nil(t, message, "a frame without the tunnel's secret was accepted")
			require.LessOrEqual(t, receiver.getLastSent().SizeVT(), wire.MaxClientMessageSize)
		}
		require.True(t, forwarder.IsResponsive(forwarder.now))
	})
}
