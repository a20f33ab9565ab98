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
	// MaxSenderSize is that of a participant's ID.
	MaxSenderSize = 32
)

// ErrInvalidMessage is returned for a Message that exceeds a limit.
var ErrInvalidMessage = errors.New("wire: invalid application message")

// Message is an application's message to the other peer.
type Message struct {
	Topic   string
	Payload []byte
	// LatestValue lets a newer message of the same topic replace this one. Other messages are reliable and ordered.
	LatestValue bool
	// Sender is the ID of the participant whose message an SFU forwards, or "".
	Sender string
	// ID lets a receiver with several legs drop a repeated message. It is 0 if the sender has one session.
	ID uint64
}

// MessageCounterBits is the size of the low part of Message.ID, which rises with each message. The rest identifies the sender's instance.
const MessageCounterBits = 32

// GetKey returns what a latest value shares with the ones that it replaces.
func (m Message) GetKey() string {
	if m.Sender == "" {
		return m.Topic
	}
	// No topic contains this byte, which is not UTF-8.
	return m.Topic + "\xfd" + m.Sender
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
	case len(m.Sender) > MaxSenderSize:
		return fmt.Errorf("%w: sender has %d bytes, limit %d", ErrInvalidMessage, len(m.Sender), MaxSenderSize)
	case !utf8.ValidString(m.Topic):
		return fmt.Errorf("%w: topic %q is not UTF-8", ErrInvalidMessage, m.Topic)
	case len(m.Payload) > maxPayloadSize:
		return fmt.Errorf("%w: payload has %d bytes, limit %d", ErrInvalidMessage, len(m.Payload), maxPayloadSize)
	}
	return nil
}
