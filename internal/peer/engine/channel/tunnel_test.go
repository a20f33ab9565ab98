package channel_test

import (
	"testing"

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
