// Package turnwire encodes and decodes the parts of TURN (RFC 8656) that pion/stun
// lacks: its attributes, ChannelData messages and stream framing.
package turnwire

import (
	"crypto/subtle"
	"encoding/binary"
	"errors"
	"net/netip"

	"github.com/pion/stun/v4"
)

var (
	// ErrMalformed reports an attribute or message with an invalid length or value.
	ErrMalformed = errors.New("turnwire: malformed message")
	// ErrFrameTooLarge reports a stream message that exceeds the reader's buffer.
	ErrFrameTooLarge = errors.New("turnwire: message exceeds the buffer size")
)

// Attributes of dual allocation (RFC 8656 sections 18.11 and 18.12).
const (
	AttrAdditionalAddressFamily stun.AttrType = 0x8000
	AttrAddressErrorCode        stun.AttrType = 0x8001
)

// ProtocolUDP is the first byte of REQUESTED-TRANSPORT for a UDP allocation.
const ProtocolUDP = 17

// Family is a STUN address family.
type Family byte

// The address families of RFC 8489 section 14.1.
const (
	FamilyIPv4 Family = 1
	FamilyIPv6 Family = 2
)

// GetFamily returns the family of address.
func GetFamily(address netip.Addr) Family {
	if address.Is4() {
		return FamilyIPv4
	}
	return FamilyIPv6
}

const stunHeaderSize = 20

// getXORMask returns the magic cookie followed by the transaction ID.
func getXORMask(message *stun.Message) []byte { return message.Raw[4:stunHeaderSize] }

// Address is an XOR-MAPPED-ADDRESS, XOR-PEER-ADDRESS or XOR-RELAYED-ADDRESS attribute.
type Address struct {
	Type  stun.AttrType
	Value netip.AddrPort
}

// AddTo implements [stun.Setter]. The transaction ID must be set before it.
func (a Address) AddTo(message *stun.Message) error {
	mask := getXORMask(message)
	ip := a.Value.Addr().As16()
	ipLength := a.Value.Addr().BitLen() / 8
	var value [4 + len(ip)]byte
	value[1] = byte(GetFamily(a.Value.Addr()))
	binary.BigEndian.PutUint16(value[2:], a.Value.Port()^binary.BigEndian.Uint16(mask))
	subtle.XORBytes(value[4:], ip[len(ip)-ipLength:], mask)
	message.Add(a.Type, value[:4+ipLength])
	return nil
}

// ParseAddress decodes value, an XOR address attribute of message.
func ParseAddress(message *stun.Message, value []byte) (netip.AddrPort, error) {
	isIPv4 := len(value) == 8 && Family(value[1]) == FamilyIPv4
	isIPv6 := len(value) == 20 && Family(value[1]) == FamilyIPv6
	if !isIPv4 && !isIPv6 {
		return netip.AddrPort{}, ErrMalformed
	}
	mask := getXORMask(message)
	var ip [16]byte
	ipLength := subtle.XORBytes(ip[:], value[4:], mask)
	address, _ := netip.AddrFromSlice(ip[:ipLength])
	return netip.AddrPortFrom(address, binary.BigEndian.Uint16(value[2:])^binary.BigEndian.Uint16(mask)), nil
}

// GetAddress decodes the first XOR address attribute of a type.
func GetAddress(message *stun.Message, attributeType stun.AttrType) (netip.AddrPort, error) {
	value, err := message.Get(attributeType)
	if err != nil {
		return netip.AddrPort{}, err
	}
	return ParseAddress(message, value)
}

// Uint32 is a four-byte attribute. LIFETIME uses all bits, CHANNEL-NUMBER the upper
// 16, and REQUESTED-TRANSPORT and the address family attributes the upper 8.
type Uint32 struct {
	Type  stun.AttrType
	Value uint32
}

// AddTo implements [stun.Setter].
func (a Uint32) AddTo(message *stun.Message) error {
	var value [4]byte
	binary.BigEndian.PutUint32(value[:], a.Value)
	message.Add(a.Type, value[:])
	return nil
}

// GetUint32 decodes a four-byte attribute, or returns defaultValue if it is absent.
func GetUint32(message *stun.Message, attributeType stun.AttrType, defaultValue uint32) (uint32, error) {
	attribute, found := message.Attributes.Get(attributeType)
	if !found {
		return defaultValue, nil
	}
	if len(attribute.Value) != 4 {
		return 0, ErrMalformed
	}
	return binary.BigEndian.Uint32(attribute.Value), nil
}
