// Package tunnel authenticates the signaling messages that one peer carries for the other. The
// forwarder can read, delay or drop them, but cannot forge, reorder, reflect or replay one.
package tunnel

import (
	"crypto/hmac"
	"crypto/sha256"
	"encoding/binary"

	"github.com/galewright/galewright/internal/wire"
)

// Side is one end of a tunnel.
type Side uint64

// The two ends of a tunnel.
const (
	PeerSide Side = iota
	NodeSide
)

// Authenticator signs and verifies the messages at one end of one tunnel.
type Authenticator struct {
	Side Side
	// Secret is that of the instance's wire.TunnelKey.
	Secret []byte
	// The peer chooses Sequence, and the node Nonce.
	Sequence, Nonce uint64

	sentCount, receivedCount uint64
}

// SignMessage returns the frame of the next outgoing message. It may append to encoded.
func (a *Authenticator) SignMessage(encoded []byte) *wire.TunnelFrame {
	encoded = append(encoded, a.computeTag(a.Side, a.sentCount, encoded)...)
	a.sentCount++
	return &wire.TunnelFrame{Sequence: a.Sequence, Content: &wire.TunnelFrame_SignedMessage{SignedMessage: encoded}}
}

// VerifyMessage returns signed without its tag, if it is the next message of the other end.
func (a *Authenticator) VerifyMessage(signed []byte) (encoded []byte, isValid bool) {
	size := max(len(signed)-sha256.Size, 0)
	if !hmac.Equal(signed[size:], a.computeTag(NodeSide-a.Side, a.receivedCount, signed[:size])) {
		return nil, false
	}
	a.receivedCount++
	return signed[:size], true
}

func (a *Authenticator) computeTag(sender Side, index uint64, encoded []byte) []byte {
	mac := hmac.New(sha256.New, a.Secret)
	for _, number := range []uint64{a.Sequence, a.Nonce, uint64(sender), index} {
		mac.Write(binary.BigEndian.AppendUint64(nil, number))
	}
	mac.Write(encoded)
	return mac.Sum(nil)
}

// NewClosedFrame returns the frame that ends the tunnel with the given sequence.
func NewClosedFrame(sequence uint64) *wire.TunnelFrame {
	return &wire.TunnelFrame{Sequence: sequence, Content: &wire.TunnelFrame_Closed{Closed: true}}
}
