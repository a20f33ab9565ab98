package tunnel

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestOnlyTheNextMessageOfTheOtherEndIsValid(t *testing.T) {
	peer := Authenticator{Side: PeerSide, Secret: []byte("secret"), Sequence: 2, Nonce: 3}
	first := peer.SignMessage([]byte("first")).GetSignedMessage()
	second := peer.SignMessage([]byte("second")).GetSignedMessage()
	requireInvalid := func(verifier Authenticator, signed []byte, name string) {
		_, isValid := verifier.VerifyMessage(signed)
		require.False(t, isValid, name)
	}
	node := Authenticator{Side: NodeSide, Secret: peer.Secret, Sequence: 2, Nonce: 3}
	requireInvalid(peer, first, "reflected")
	requireInvalid(node, second, "reordered")
	requireInvalid(node, first[1:], "modified")
	requireInvalid(node, nil, "empty")
	requireInvalid(Authenticator{Side: NodeSide, Secret: peer.Secret, Sequence: 2, Nonce: 4}, first, "other nonce")
	requireInvalid(Authenticator{Side: NodeSide, Secret: peer.Secret, Sequence: 4, Nonce: 3}, first, "other sequence")
	requireInvalid(Authenticator{Side: NodeSide, Secret: []byte("other"), Sequence: 2, Nonce: 3}, first, "other secret")

	encoded, _ := node.VerifyMessage(first)
	require.Equal(t, "first", string(encoded))
	requireInvalid(node, first, "repeated")
	encoded, _ = node.VerifyMessage(second)
	require.Equal(t, "second", string(encoded))
}
