package wire

import (
	"encoding/binary"
	"fmt"
	"time"
)

// MaxControlSize bounds an encoded Control, so that its datagram passes an MTU of 576 bytes.
const MaxControlSize = 320

// Datagram is one unreliable, unordered message between the peers.
type Datagram struct {
	// Bytes starts with the datagram header and has at most MaxDatagramSize bytes.
	Bytes []byte
	// ElidedSize is the number of payload bytes that a byte-scaled load test
	// leaves out. Links and estimators charge them. It is 0 in production.
	ElidedSize int
	// Age is how long a received datagram has waited in its socket, or for later ones with which its transport delivers it.
	Age time.Duration
}

// AppendDatagramHeader appends the sender's epoch and an encoded Control, which may be empty, to buffer.
func AppendDatagramHeader(buffer []byte, epoch Epoch, control []byte) []byte {
	buffer = binary.AppendUvarint(buffer, uint64(epoch))
	return append(binary.AppendUvarint(buffer, uint64(len(control))), control...)
}

// ParseDatagram splits a datagram into its header and the data plane's packet. The results alias datagram.
func ParseDatagram(datagram []byte) (epoch Epoch, control, packet []byte, err error) {
	if value, epochLength := binary.Uvarint(datagram); epochLength > 0 {
		rest := datagram[epochLength:]
		if size, sizeLength := binary.Uvarint(rest); sizeLength > 0 && size <= uint64(len(rest)-sizeLength) {
			rest = rest[sizeLength:]
			return Epoch(value), rest[:size], rest[size:], nil
		}
	}
	return 0, nil, nil, fmt.Errorf("%w: invalid header in a datagram of %d bytes", ErrMalformed, len(datagram))
}
