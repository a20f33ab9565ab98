package message

import (
	"encoding/binary"
	"fmt"
	"time"

	"github.com/galewright/galewright/internal/wire"
)

// The data plane's acknowledgement proves only that a record arrived. A receipt comes from the other peer's
// Stream, and states what that has put in order and what its application has consumed. A sender keeps each
// reliable message until both cover it, so neither a wrong record nor a crash of the receiver loses one.

// receiptTimeout is how long an acknowledged fragment may lack its receipt before it is sent again.
// It exceeds the round trip of a satellite link, so that a lost receipt is usually repaired first.
const receiptTimeout = 2 * time.Second

// receiptSupport is what is known of the other peer's instance.
type receiptSupport uint8

const (
	supportUnknown receiptSupport = iota
	supportAbsent
	supportPresent
)

// receipt counts fragments from the sequence number 0.
type receipt struct{ receivedCount, consumedCount uint64 }

func (r receipt) encodeValue() wire.Message {
	payload := binary.AppendUvarint(binary.AppendUvarint(nil, r.receivedCount), r.consumedCount)
	return wire.Message{Topic: receiptTopic, Payload: payload}
}

func parseReceipt(payload []byte) (receipt, error) {
	receivedCount, firstSize := binary.Uvarint(payload)
	consumedCount, secondSize := binary.Uvarint(payload[max(firstSize, 0):])
	if firstSize <= 0 || secondSize <= 0 {
		return receipt{}, fmt.Errorf("%w: message receipt of %d bytes", wire.ErrMalformed, len(payload))
	}
	return receipt{receivedCount, consumedCount}, nil
}
