package wire

import (
	"encoding/binary"
	"fmt"
)

// DatagramKind is the first byte of a datagram. The epoch follows as a varint.
type DatagramKind byte

// Datagram kinds.
const (
	// KindControl carries a Control message.
	KindControl DatagramKind = 1 + iota
	// KindFeedback acknowledges frames and segments.
	KindFeedback
	// KindSegment carries part of a file chunk.
	KindSegment
)

// Datagram is one unreliable, unordered message between the peers.
type Datagram struct {
	// Bytes starts with the datagram header and has at most MaxDatagramSize bytes.
	Bytes []byte
	// ElidedSize is the number of payload bytes that a byte-scaled load test
	// leaves out. Links and estimators charge them. It is 0 in production.
	ElidedSize int
}

// AppendDatagramHeader appends the header of a datagram to buffer.
func AppendDatagramHeader(buffer []byte, kind DatagramKind, epoch Epoch) []byte {
	return binary.AppendUvarint(append(buffer, byte(kind)), uint64(epoch))
}

// ParseDatagram splits a datagram into its header and body.
func ParseDatagram(datagram []byte) (kind DatagramKind, epoch Epoch, body []byte, err error) {
	if len(datagram) > 0 {
		kind = DatagramKind(datagram[0])
		value, length := binary.Uvarint(datagram[1:])
		if length > 0 && kind >= KindControl && kind <= KindSegment {
			return kind, Epoch(value), datagram[1+length:], nil
		}
	}
	return 0, 0, nil, fmt.Errorf("%w: invalid header in a datagram of %d bytes", ErrMalformed, len(datagram))
}
