// Package bundle implements the datagram format of the light udp transport.
//
// A bundle is the byte [Magic] followed by one or more records:
//
//	nominal size (uint16, big endian) | payload length (uint16, big endian) | gap (uint8) | payload
//
// Each record stands for one nominal packet. Its nominal size is the UDP payload
// size of the datagram that would carry the record alone with none of its bytes
// omitted, so it is at least [Overhead] plus the payload length. Links and relays
// charge nominal sizes, which lets a load test send a whole frame in one small
// datagram and still lose, queue and rate-limit it packet by packet. A link
// also notes the gaps with which those packets would have arrived, because they show its rate.
//
// No function in this package allocates, except to grow the buffer of [Append].
package bundle

import (
	"encoding/binary"
	"iter"
	"math"
	"time"
)

const (
	// Magic is the first byte of a bundle. It is outside the RFC 7983 ranges of
	// STUN (0-3), DTLS (20-63), TURN ChannelData (64-79) and RTP (128-191).
	Magic = 0xE5
	// RecordHeaderSize is the number of bytes that precede each record's payload.
	RecordHeaderSize = 5
	// Overhead is the size of a bundle that holds one record with an empty payload.
	Overhead = 1 + RecordHeaderSize
	// MaxNominalSize is the largest nominal size of one record.
	MaxNominalSize = math.MaxUint16
	// GapResolution is the unit of a record's gap, and MaxGap its largest value.
	GapResolution = 100 * time.Microsecond
	// MaxGap is the longest time between two packets that a bundle can state.
	MaxGap = math.MaxUint8 * GapResolution
)

// Record is one nominal packet.
type Record struct {
	// NominalSize is the UDP payload size of the packet, including [Overhead].
	NominalSize int
	// Payload holds the bytes that were really sent. It aliases the bundle.
	Payload []byte
	// Gap is the time from the arrival of the previous record's packet to that of this one.
	Gap time.Duration
}

// hasMagic reports whether packet starts with [Magic].
func hasMagic(packet []byte) bool { return len(packet) > 0 && packet[0] == Magic }

// Append appends record to bundle, and starts a new bundle if it is empty.
// A nominal size below Overhead plus the payload's length is raised to that value, so 0 means
// that no bytes were omitted. It panics if the size exceeds [MaxNominalSize].
func Append(bundle []byte, record Record) []byte {
	nominalSize := max(record.NominalSize, Overhead+len(record.Payload))
	if nominalSize > MaxNominalSize {
		panic("bundle: nominalSize exceeds MaxNominalSize")
	}
	if len(bundle) == 0 {
		bundle = append(bundle, Magic)
	}
	bundle = binary.BigEndian.AppendUint16(bundle, uint16(nominalSize))
	bundle = binary.BigEndian.AppendUint16(bundle, uint16(len(record.Payload)))
	return append(append(bundle, byte(min(record.Gap, MaxGap)/GapResolution)), record.Payload...)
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
			if !yield(Record{nominalSize, rest[RecordHeaderSize:end:end], time.Duration(rest[4]) * GapResolution}) {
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

// GetSpan returns the time from the arrival of the packet before the first record to that of the last record.
func GetSpan(packet []byte) (span time.Duration) {
	for record := range Records(packet) {
		span += record.Gap
	}
	return span
}
