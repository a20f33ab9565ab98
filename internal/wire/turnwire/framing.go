package turnwire

import (
	"bufio"
	"crypto/rand"
	"encoding/binary"
	"net/netip"

	"github.com/pion/stun/v4"
)

// Channel is a TURN channel number.
type Channel uint16

// The channel numbers of RFC 5766. RFC 8656 ends the range at 0x4FFF, but deployed
// clients, coturn's among them, still use all of it.
const (
	MinChannel Channel = 0x4000
	MaxChannel Channel = 0x7FFF
)

// ChannelHeaderSize is the number of bytes that precede a ChannelData payload.
const ChannelHeaderSize = 4

// IsValid reports whether a client may bind c.
func (c Channel) IsValid() bool { return c >= MinChannel && c <= MaxChannel }

// ParseChannelData decodes a ChannelData message. payload aliases packet.
func ParseChannelData(packet []byte) (channel Channel, payload []byte, ok bool) {
	if len(packet) < ChannelHeaderSize {
		return 0, nil, false
	}
	channel = Channel(binary.BigEndian.Uint16(packet))
	end := ChannelHeaderSize + int(binary.BigEndian.Uint16(packet[2:]))
	if !channel.IsValid() || end > len(packet) {
		return 0, nil, false
	}
	return channel, packet[ChannelHeaderSize:end], true
}

const (
	// Realm is the realm of every relay.
	Realm = "galewright"
	// TLSNonce is valid on every TLS connection, which already proves the client's address and prevents replay.
	TLSNonce = "tls"
	// CheckUsernamePrefix and a random text form the username of a network check. The allocations of that credential reach only each other.
	CheckUsernamePrefix = "check-"
	// CheckPassword is the password of every such username.
	CheckPassword = "check"
)

// RefreshPrompt is the type of the message, an extension of TURN, with which a relay answers ChannelData from an
// address that has no allocation. The client then sends a Refresh that names its relayed address.
var RefreshPrompt = stun.NewType(stun.MethodRefresh, stun.ClassIndication)

// AppendChannelData appends an unpadded ChannelData message to buffer.
func AppendChannelData(buffer []byte, channel Channel, payload []byte) []byte {
	buffer = binary.BigEndian.AppendUint16(buffer, uint16(channel))
	buffer = binary.BigEndian.AppendUint16(buffer, uint16(len(payload)))
	return append(buffer, payload...)
}

// DecodeMessage decodes packet into message, which then aliases it. It applies the
// checks of RFC 8489 section 6.3 that pion/stun omits: the two zero bits, an exact
// length, and FINGERPRINT if present.
func DecodeMessage(packet []byte, message *stun.Message) error {
	if !stun.IsMessage(packet) || packet[0]&0xC0 != 0 || stunHeaderSize+int(binary.BigEndian.Uint16(packet[2:])) != len(packet) {
		return ErrMalformed
	}
	// The capacity is limited because an integrity check writes past the length.
	message.Raw = packet[:len(packet):len(packet)]
	if err := message.Decode(); err != nil {
		return err
	}
	if message.Contains(stun.AttrFingerprint) {
		return stun.Fingerprint.Check(message)
	}
	return nil
}

// BuildIndication makes message a Send or Data indication. It does not allocate
// once message's buffers have grown.
func BuildIndication(message *stun.Message, method stun.Method, peer netip.AddrPort, payload []byte) {
	message.Reset()
	message.Type = stun.NewType(method, stun.ClassIndication)
	rand.Read(message.TransactionID[:])
	message.WriteHeader()
	_ = Address{Type: stun.AttrXORPeerAddress, Value: peer}.AddTo(message) // It cannot fail.
	message.Add(stun.AttrData, payload)
}

// AppendFrame appends message to buffer with the padding that a stream requires.
func AppendFrame(buffer, message []byte) []byte {
	var padding [3]byte
	return append(append(buffer, message...), padding[:-len(message)&3]...)
}

// ReadFrame returns the next STUN or ChannelData message of a stream. The result is
// valid until the next read. After an error the stream cannot be resynchronized.
func ReadFrame(reader *bufio.Reader) ([]byte, error) {
	header, err := reader.Peek(ChannelHeaderSize)
	if err != nil {
		return nil, err
	}
	size := int(binary.BigEndian.Uint16(header[2:]))
	switch header[0] >> 6 {
	case 0:
		size += stunHeaderSize
	case 1:
		size += ChannelHeaderSize
	default:
		return nil, ErrMalformed
	}
	paddedSize := size + -size&3
	if paddedSize > reader.Size() {
		return nil, ErrFrameTooLarge
	}
	frame, err := reader.Peek(paddedSize)
	if err != nil {
		return nil, err
	}
	_, err = reader.Discard(paddedSize)
	return frame[:size], err
}

// IsResponse reports whether message is a STUN success or error response.
func IsResponse(message []byte) bool { return stun.IsMessage(message) && message[0]&0xC1 == 0x01 }

// IsRequest reports whether message is a STUN request.
func IsRequest(message []byte) bool {
	return stun.IsMessage(message) && message[0]&0xC1 == 0 && message[1]&0x10 == 0
}
