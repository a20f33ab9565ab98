// Package bundle implements the datagram format of the light udp transport.
//
// A bundle is the byte [Magic] followed by one or more records:
//
//	nominal size (uint16, big endian) | payload length (uint16, big endian) | payload
//
// Each record stands for one nominal packet. Its nominal size is the UDP payload
// size of the datagram that would carry the record alone with none of its bytes
// omitted, so it is at least [Overhead] plus the payload length. Links and relays
// charge nominal sizes, which lets a load test send a whole frame in one small
// datagram and still lose, queue and rate-limit it packet by packet.
//
// No function in this package allocates, except to grow the buffer of [Append].
package bundle

import (
	"encoding/binary"
	"iter"
	"math"
)

const (
	// Magic is the first byte of a bundle. It is outside the RFC 7983 ranges of
	// STUN (0-3), DTLS (20-63), TURN ChannelData (64-79) and RTP (128-191).
	Magic = 0xE5
	// RecordHeaderSize is the number of bytes that precede each record's payload.
	RecordHeaderSize = 4
	// Overhead is the size of a bundle that holds one record with an empty payload.
	Overhead = 1 + RecordHeaderSize
	// MaxNominalSize is the largest nominal size of one record.
	MaxNominalSize = math.MaxUint16
)

// Record is one nominal packet.
type Record struct {
	// NominalSize is the UDP payload size of the packet, including [Overhead].
	NominalSize int
	// Payload holds the bytes that were really sent. It aliases the bundle.
	Payload []byte
}

// hasMagic reports whether packet starts with [Magic].
func hasMagic(packet []byte) bool { return len(packet) > 0 && packet[0] == Magic }

// Append appends a record to bundle, and starts a new bundle if it is empty.
// A nominalSize below Overhead+len(payload) is raised to that value, so 0 means
// that no bytes were omitted. It panics if the size exceeds [MaxNominalSize].
func Append(bundle []byte, nominalSize int, payload []byte) []byte {
	return append(AppendHeader(bundle, nominalSize, len(payload)), payload...)
}

// AppendHeader is [Append] for a caller that appends the payloadLength bytes of
// the payload itself.
func AppendHeader(bundle []byte, nominalSize, payloadLength int) []byte {
	nominalSize = max(nominalSize, Overhead+payloadLength)
	if nominalSize > MaxNominalSize {
		panic("bundle: nominalSize exceeds MaxNominalSize")
	}
	if len(bundle) == 0 {
		bundle = append(bundle, Magic)
	}
	bundle = binary.BigEndian.AppendUint16(bundle, uint16(nominalSize))
	return binary.BigEndian.AppendUint16(bundle, uint16(payloadLength))
}

// Records iterates over the records of packet. It stops at the first malformed
// record, and yields nothing if packet is not a bundle.
func Records(packet []byte) iter.Seq[Record] {
	return func(yield func(Record) bool) {
		if !hasMagic(packet) {
			return
		}
		for rest := packet[1:]; len(rest) >= RecordHeaderSize; {
			nominalSize := int(binary.BigEndian.Uint16(rest))
			payloadLength := int(binary.BigEndian.Uint16(rest[2:]))
			end := RecordHeaderSize + payloadLength
			if end > len(rest) || nominalSize < Overhead+payloadLength {
				return
			}
			if !yield(Record{NominalSize: nominalSize, Payload: rest[RecordHeaderSize:end:end]}) {
				return
			}
			rest = rest[end:]
		}
	}
}

// Measure returns the total nominal size of packet and the number of nominal
// packets that it stands for. Anything but a well-formed bundle counts as one
// packet of its real size, so nominalSize is never less than len(packet).
func Measure(packet []byte) (nominalSize, packetCount int) {
	nominalSize, packetCount, valid := scan(packet)
	if !valid {
		return len(packet), 1
	}
	return nominalSize, packetCount
}

// IsValid reports whether packet is a well-formed bundle.
func IsValid(packet []byte) bool {
	_, _, valid := scan(packet)
	return valid
}

func scan(packet []byte) (nominalSize, recordCount int, valid bool) {
	length := 1
	for record := range Records(packet) {
		nominalSize += record.NominalSize
		recordCount++
		length += RecordHeaderSize + len(record.Payload)
	}
	return nominalSize, recordCount, recordCount > 0 && length == len(packet)
}

// Filter removes, in place, the records for which keep returns false, and returns
// the shortened bundle. The result is empty if no record is kept.
func Filter(bundle []byte, keep func(Record) bool) []byte {
	kept := bundle[:0]
	for record := range Records(bundle) {
		if keep(record) {
			kept = Append(kept, record.NominalSize, record.Payload)
		}
	}
	return kept
}
