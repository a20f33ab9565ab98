package wire

import (
	"errors"
	"fmt"
	"unicode/utf8"
)

// Limits of application messages, in bytes.
const (
	MaxMessageSize = 16 << 10
	// MaxLatestValueSize and MaxTopicSize fit one datagram under an MTU of 576 bytes.
	MaxLatestValueSize = 256
	MaxTopicSize       = 64
)

// ErrInvalidMessage is returned for a Message that exceeds a limit.
var ErrInvalidMessage = errors.New("wire: invalid application message")

// Message is an application's message to the other peer.
type Message struct {
	Topic   string
	Payload []byte
	// LatestValue lets a newer message of the same topic replace this one. Other messages are reliable and ordered.
	LatestValue bool
}

// Validate checks the topic and the payload size.
func (m Message) Validate() error {
	maxPayloadSize := MaxMessageSize
	if m.LatestValue {
		maxPayloadSize = MaxLatestValueSize
	}
	switch {
	case len(m.Topic) > MaxTopicSize:
		return fmt.Errorf("%w: topic has %d bytes, limit %d", ErrInvalidMessage, len(m.Topic), MaxTopicSize)
	case !utf8.ValidString(m.Topic):
		return fmt.Errorf("%w: topic %q is not UTF-8", ErrInvalidMessage, m.Topic)
	case len(m.Payload) > maxPayloadSize:
		return fmt.Errorf("%w: payload has %d bytes, limit %d", ErrInvalidMessage, len(m.Payload), maxPayloadSize)
	}
	return nil
}
