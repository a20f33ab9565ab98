// Package speech carries audio packets as a numbered stream. The Sender keeps each packet until it has
// arrived or exceeds the listener's delay bound, and the Receiver releases packets once and in order.
// docs/speech.md explains the design.
package speech

import (
	"time"

	"github.com/galewright/galewright/internal/peer/engine/dataplane/packet"
	"github.com/galewright/galewright/internal/peer/engine/dataplane/parity"
	"github.com/galewright/galewright/internal/wire"
)

// A record is its recordHeader, then its source symbols and its parity symbols, each behind its length.
// A source symbol is a capture time in microseconds and an Opus packet.

const (
	// MaxPayloadSize exceeds an Opus packet of 60 ms at the highest bitrate.
	MaxPayloadSize = 4000
	// maxBacklogCount bounds the memory of both ends. It holds 40 s of packets of 10 ms.
	maxBacklogCount = 4096
	// maxSourceCount fits the low byte of a record's ID.
	maxSourceCount = 255
	// maxWindowCount is the most packets that parity covers: a round trip over a geostationary satellite.
	maxWindowCount = 32
	// MaxParityCount is the most parity symbols in one record.
	MaxParityCount = 4
	// maxNumberStep bounds a jump of the numbers, so that corrupt ones cannot exhaust their range.
	maxNumberStep = 1 << 32
	// maxRecordHeaderSize bounds an encoded recordHeader, and maxLengthSize the length of a symbol.
	maxRecordHeaderSize = 11
	maxLengthSize       = 2
)

type recordHeader struct {
	// floor is the oldest packet that the sender still holds. The receiver stops waiting for earlier ones.
	floor uint64
	// The source symbols are those from first to end, exclusive.
	first, end uint64
	// windowCount is the number of packets before end that each parity symbol covers.
	windowCount uint64
}

func (h recordHeader) appendTo(buffer []byte) []byte {
	return packet.AppendNumbers(buffer, h.floor, h.first-h.floor, h.end-h.first, h.windowCount)
}

// BuildFloorRecord returns a record without packets, which makes a Receiver skip the missing ones before floor.
func BuildFloorRecord(floor uint64) []byte {
	return recordHeader{floor: floor, first: floor, end: floor}.appendTo(nil)
}

func readRecordHeader(reader *packet.Reader) (h recordHeader) {
	h.floor = reader.ReadNumber()
	h.first = h.floor + reader.ReadBounded(maxBacklogCount)
	h.end = h.first + reader.ReadBounded(maxSourceCount)
	h.windowCount = reader.ReadBounded(min(maxWindowCount, h.end-h.floor))
	return h
}

// getWindow identifies the record's parity symbol at index. Only the first record that ends at end has parity.
func (h recordHeader) getWindow(index int) parity.Window {
	return parity.Window{Start: h.end - h.windowCount, End: h.end, Seed: h.end*MaxParityCount + uint64(index)}
}

func appendWithLength(buffer, symbol []byte) []byte {
	return append(packet.AppendNumbers(buffer, uint64(len(symbol))), symbol...)
}

// AppendSymbol appends the source symbol of audio, which is also the body of a packet.KindAudio record.
func AppendSymbol(buffer []byte, audio wire.AudioPacket) []byte {
	return append(packet.AppendNumbers(buffer, uint64(max(audio.CapturedAt.Microseconds(), 0))), audio.Payload...)
}

// ParseSymbol reverses AppendSymbol. The payload aliases symbol, and is empty if that is malformed.
func ParseSymbol(symbol []byte) wire.AudioPacket {
	reader := packet.Reader{Rest: symbol}
	return wire.AudioPacket{CapturedAt: reader.ReadMicroseconds(), Payload: reader.Rest}
}

// Status is the state of a Receiver. It accompanies reports.
type Status struct {
	// Next is the lowest packet number that the receiver still needs.
	Next uint64
	// MaxDelay is the listener's bound on the time for which a packet may wait at the sender.
	MaxDelay time.Duration
}

// AppendTo appends the encoded status to buffer.
func (s Status) AppendTo(buffer []byte) []byte {
	return packet.AppendNumbers(buffer, s.Next, uint64(s.MaxDelay.Milliseconds()))
}

// ParseStatus reverses Status.AppendTo.
func ParseStatus(body []byte) (Status, error) {
	reader := packet.Reader{Rest: body}
	status := Status{Next: reader.ReadNumber()}
	status.MaxDelay = time.Duration(reader.ReadBounded(uint64(wire.MaxAudioDelay.Milliseconds()))) * time.Millisecond
	return status, reader.GetError("speech status")
}
