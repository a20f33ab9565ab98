package media

import (
	"crypto/subtle"
	"encoding/binary"
	"iter"
	"slices"
)

// The payload of a parity packet is a group header followed by the XOR of the
// members' fields and zero-padded payloads. Integers are big endian.
//
//	group header: first sequence (2) | member count (1) | stride (1)
//	fields:       timestamp (4) | payload length (2) | elided size (2) | flags (1)
const (
	groupHeaderSize  = 4
	parityHeaderSize = groupHeaderSize + 9
	// maxGroupSpan is the largest range of sequence numbers that one group covers.
	maxGroupSpan = 32

	flagFirst = 1
	flagLast  = 2
)

// parityGroup is a set of packets, of which one parity packet restores any one.
// Groups with a stride of n interleave, and together restore a burst of n losses.
type parityGroup struct {
	first         int64
	count, stride int
}

func (g parityGroup) getLastSequence() int64 { return g.first + int64((g.count-1)*g.stride) }

func (g parityGroup) listSequences() iter.Seq[int64] {
	return func(yield func(int64) bool) {
		for index := range g.count {
			if !yield(g.first + int64(index*g.stride)) {
				return
			}
		}
	}
}

// parseParityGroup reads the group header of payload, whose sequence numbers are near reference.
func parseParityGroup(payload []byte, reference int64) (group parityGroup, valid bool) {
	if len(payload) < parityHeaderSize {
		return parityGroup{}, false
	}
	group = parityGroup{
		first:  UnwrapSequence(binary.BigEndian.Uint16(payload), reference),
		count:  int(payload[2]),
		stride: int(payload[3]),
	}
	return group, group.count > 0 && group.stride > 0 && group.getLastSequence()-group.first < maxGroupSpan
}

// buildParity returns the parity packet of group.
func buildParity(group parityGroup, getPacket func(sequence int64) *Packet) Packet {
	var realSize, nominalSize int
	for sequence := range group.listSequences() {
		member := getPacket(sequence)
		realSize, nominalSize = max(realSize, len(member.Payload)), max(nominalSize, member.getNominalSize())
	}
	payload := make([]byte, parityHeaderSize+realSize)
	binary.BigEndian.PutUint16(payload, uint16(group.first))
	payload[2], payload[3] = byte(group.count), byte(group.stride)
	for sequence := range group.listSequences() {
		xorPacket(payload, getPacket(sequence))
	}
	return Packet{Parity: true, Payload: payload, ElidedSize: nominalSize - realSize}
}

// restorePacket computes the member with the sequence number missing from the
// parity payload and the other members. It fails if they are inconsistent.
func restorePacket(group parityGroup, parity []byte, missing int64, getPacket func(sequence int64) *Packet) (Packet, bool) {
	parity = slices.Clone(parity)
	for sequence := range group.listSequences() {
		if sequence != missing {
			xorPacket(parity, getPacket(sequence))
		}
	}
	fields := binary.BigEndian.Uint64(parity[groupHeaderSize:])
	flags, payload := parity[parityHeaderSize-1], parity[parityHeaderSize:]
	length := int(uint16(fields >> 16))
	if length > len(payload) {
		return Packet{}, false
	}
	return Packet{
		Sequence: uint16(missing), Timestamp: uint32(fields >> 32),
		First: flags&flagFirst != 0, Last: flags&flagLast != 0,
		Payload: payload[:length], ElidedSize: int(uint16(fields)),
	}, true
}

func xorPacket(parity []byte, member *Packet) {
	fields := uint64(member.Timestamp)<<32 | uint64(uint16(len(member.Payload)))<<16 | uint64(uint16(member.ElidedSize))
	binary.BigEndian.PutUint64(parity[groupHeaderSize:], binary.BigEndian.Uint64(parity[groupHeaderSize:])^fields)
	if member.First {
		parity[parityHeaderSize-1] ^= flagFirst
	}
	if member.Last {
		parity[parityHeaderSize-1] ^= flagLast
	}
	payload := parity[parityHeaderSize:]
	subtle.XORBytes(payload, payload, member.Payload)
}
