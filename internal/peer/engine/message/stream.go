// Package message turns application messages into records that the data plane
// carries, acknowledges and reports lost. It has no I/O, goroutines or clock.
//
// A Stream joins two peer instances, and outlives their epochs, paths and routes.
// The receiving instance gets each reliable message once and in order. Of the
// latest-value messages of one topic it gets the last, and never an older one
// after a newer one.
package message

import (
	"errors"
	"slices"

	"github.com/galewright/galewright/internal/wire"
)

// Limits of one direction of a Stream.
const (
	// MaxBufferedCount and MaxBufferedSize bound the unacknowledged reliable messages.
	MaxBufferedCount = 1024
	MaxBufferedSize  = 1 << 20
	// MaxTopicCount bounds the distinct topics of latest-value messages.
	MaxTopicCount = 256
)

// backpressureTopic is the latest value that carries flow control; a payload that is not
// empty asks the sender to wait. It is not UTF-8, so no application topic equals it.
const backpressureTopic = "\xff"

// Errors of Stream.Send.
var (
	ErrBufferFull    = errors.New("message: send buffer is full")
	ErrTooManyTopics = errors.New("message: too many latest-value topics")
)

// Stream is both directions of one instance's messages. The zero value is usable.
type Stream struct {
	reliable reliableSender
	latest   latestSender
	receiver receiver
	// preferReliable alternates, so that neither kind of message starves the other.
	preferReliable bool
}

// Send queues a copy of message. After an error, nothing was queued.
func (s *Stream) Send(message wire.Message) error {
	if err := message.Validate(); err != nil {
		return err
	}
	if message.LatestValue {
		return s.latest.setValue(message)
	}
	return s.reliable.addMessage(message)
}

// SetBackpressure asks the other peer to hold its reliable messages, or to continue.
// A driver sets it while its application is behind.
func (s *Stream) SetBackpressure(enabled bool) {
	request := wire.Message{Topic: backpressureTopic}
	if enabled {
		request.Payload = []byte{1}
	}
	s.latest.replaceValue(request)
}

// HasRecord reports whether TakeRecord has a record to return.
func (s *Stream) HasRecord() bool { return s.latest.hasRecord() || s.hasReliableRecord() }

func (s *Stream) hasReliableRecord() bool { return s.reliable.hasRecord() && !s.receiver.backpressure }

// TakeRecord returns the next record to send. HasRecord must be true.
func (s *Stream) TakeRecord() Record {
	takeReliable := s.hasReliableRecord() && (s.preferReliable || !s.latest.hasRecord())
	s.preferReliable = !takeReliable
	if takeReliable {
		return s.reliable.takeRecord()
	}
	return s.latest.takeRecord()
}

// RecordAcknowledged reports that the other peer has passed record id to RecordReceived.
func (s *Stream) RecordAcknowledged(id uint64) {
	if number, reliable := parseRecordID(id); reliable {
		s.reliable.fragmentAcknowledged(number)
	} else {
		s.latest.valueAcknowledged(number)
	}
}

// RecordLost makes record id due again, unless it was acknowledged or replaced.
func (s *Stream) RecordLost(id uint64) {
	if number, reliable := parseRecordID(id); reliable {
		s.reliable.fragmentLost(number)
	} else {
		s.latest.valueLost(number)
	}
}

// RecordReceived accepts the Bytes of a Record, which it does not retain.
func (s *Stream) RecordReceived(record []byte) error {
	kind, number, body, err := parseRecord(record)
	if err != nil {
		return err
	}
	if kind == kindLatestValue {
		return s.receiver.valueReceived(number, slices.Clone(body))
	}
	return s.receiver.fragmentReceived(number, fragment{body: slices.Clone(body), kind: kind})
}

// TakeMessages returns the messages completed since the last call. The caller owns them.
func (s *Stream) TakeMessages() []wire.Message {
	messages := s.receiver.completed
	s.receiver.completed = nil
	return messages
}

// PeerRestarted joins the stream to a new instance of the other peer. That instance
// gets every reliable message that its predecessor had not acknowledged, and the last
// value of every topic. Records taken before this call must not be sent after it.
func (s *Stream) PeerRestarted() {
	s.reliable.restartSequence()
	s.latest.resendValues()
	s.receiver = receiver{completed: s.receiver.completed}
}
