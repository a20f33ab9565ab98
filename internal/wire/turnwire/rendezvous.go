package turnwire

import "github.com/pion/stun/v4"

// RendezvousIndication is the type of the message, an extension of TURN, whose DATA is a wire.RendezvousPacket. Over UDP a
// client adds the relay's NONCE for its address. The relay answers any other with a new NONCE, and no DATA.
var RendezvousIndication = stun.NewType(0x0e0, stun.ClassIndication)

// NonceSize is the size of a relay's nonces. It answers no indication with a shorter one, so it amplifies nothing.
const NonceSize = 24

// BuildRendezvousIndication returns a RendezvousIndication. It omits nonce and packet if they are empty.
func BuildRendezvousIndication(nonce, packet []byte) []byte {
	message := stun.MustBuild(stun.TransactionID, RendezvousIndication)
	if len(nonce) > 0 {
		message.Add(stun.AttrNonce, nonce)
	}
	if len(packet) > 0 {
		message.Add(stun.AttrData, packet)
	}
	return message.Raw
}
