// Package message turns application messages into records that the data plane
// carries, acknowledges and reports lost. It has no I/O, goroutines or clock.
//
// A Stream joins two peer instances, and outlives their epochs, paths and routes.
// The receiving instance gets each reliable message once and in order, and its successor
// gets those that its application had not consumed. Of the latest-value messages of one
// topic it gets the last, and never an older one after a newer one.
package message

import (
	"errors"
	"time"

	"github.com/galewright/galewright/internal/wire"
)

// Limits of one direction of a Stream.
const (
	// MaxBufferedCount and MaxBufferedSize bound the reliable messages that the other application has not consumed.
	MaxBufferedCount = 1024
	MaxBufferedSize  = 1 << 20
	// MaxTopicCount bounds the distinct topics of latest-value messages.
	MaxTopicCount = 256
)

// These latest values belong to the Stream. Their topics are not UTF-8, so no application topic equals them.
const (
	receiptTopic = "\xfe"
	// backpressureTopic is the flow control of a peer without receipts. A payload that is not empty asks it to wait.
	backpressureTopic = "\xff"
)

// backpressureCount is the number of unconsumed messages at which a peer without receipts is asked to wait.
const backpressureCount = 256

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
	// requestsBackpressure is the newest value of backpressureTopic.
	requestsBackpressure bool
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

// SetReceiptSupport states whether the other peer's instance has wire.FeatureMessageReceipts.
func (s *Stream) SetReceiptSupport(isSupported bool) {
	if s.reliable.receiptSupport = supportAbsent; isSupported {
		s.reliable.receiptSupport = supportPresent
	}
	s.reliable.releaseMessages()
}

// CountUnconfirmed returns the number of reliable messages that the other application is not known to have consumed.
func (s *Stream) CountUnconfirmed() int { return s.reliable.bufferedCount }

// Withdraw removes and returns the reliable messages, unless a record of them may have left.
func (s *Stream) Withdraw() (messages []wire.Message) {
	if s.reliable.receiptSupport != supportUnknown {
		return nil
	}
	var encoded []byte
	for _, queued := range s.reliable.fragments {
		if encoded = append(encoded, queued.body...); queued.kind.isLastFragment() {
			message, _ := parseMessage(encoded) // Send has encoded it.
			messages, encoded = append(messages, message), nil
		}
	}
	s.reliable = reliableSender{firstIndex: s.reliable.firstIndex}
	return messages
}

// MarkConsumed reports that the application has consumed the oldest reliable message that TakeMessages has returned.
func (s *Stream) MarkConsumed() { s.receiver.markConsumed() }

// Poll queues the due receipt or flow control, and the fragments whose receipt is overdue.
func (s *Stream) Poll(now time.Duration) {
	switch isBehind := s.receiver.countUnconsumed() >= backpressureCount; {
	case s.reliable.receiptSupport == supportPresent:
		if s.receiver.isReceiptDue {
			s.latest.replaceValue(s.receiver.takeReceipt().encodeValue())
		}
		s.reliable.resendOverdue(now)
	case s.reliable.receiptSupport == supportAbsent && isBehind != s.requestsBackpressure:
		request := wire.Message{Topic: backpressureTopic}
		if s.requestsBackpressure = isBehind; isBehind {
			request.Payload = []byte{1}
		}
		s.latest.replaceValue(request)
	}
}

// HasRecord reports whether TakeRecord has a record to return. None has a format before SetReceiptSupport.
func (s *Stream) HasRecord() bool {
	return s.reliable.receiptSupport != supportUnknown && (s.latest.hasRecord() || s.hasReliableRecord())
}

func (s *Stream) hasReliableRecord() bool {
	return s.reliable.hasRecord() && (!s.receiver.backpressure || s.reliable.receiptSupport == supportPresent)
}

// TakeRecord returns the next record to send. HasRecord must be true.
func (s *Stream) TakeRecord() Record {
	takeReliable := s.hasReliableRecord() && (s.preferReliable || !s.latest.hasRecord())
	s.preferReliable = !takeReliable
	var record Record
	if takeReliable {
		record = s.reliable.takeRecord()
	} else {
		record = s.latest.takeRecord()
	}
	if s.reliable.receiptSupport == supportPresent {
		record.Bytes = appendChecksum(record.Bytes)
	}
	return record
}

// RecordAcknowledged reports that the other peer has passed record id to RecordReceived.
func (s *Stream) RecordAcknowledged(id uint64) {
	if number, reliable := parseRecordID(id); reliable {
		s.reliable.acknowledgeFragment(number)
	} else {
		s.latest.acknowledgeValue(number)
	}
}

// RecordLost makes record id due again, unless it was acknowledged or replaced.
func (s *Stream) RecordLost(id uint64) {
	if number, reliable := parseRecordID(id); reliable {
		s.reliable.markFragmentLost(number)
	} else {
		s.latest.markValueLost(number)
	}
}

// RecordReceived accepts the Bytes of a Record, which it does not retain.
func (s *Stream) RecordReceived(record []byte) error {
	content, err := removeChecksum(record, s.reliable.receiptSupport == supportPresent)
	if err != nil {
		return err
	}
	kind, number, body, err := parseRecord(content)
	if err != nil {
		return err
	}
	if kind != kindLatestValue {
		return s.receiver.handleFragment(number, fragment{body: body, kind: kind})
	}
	value, err := parseMessage(body)
	if err != nil {
		return err
	}
	if value.Topic != receiptTopic {
		return s.receiver.handleValue(number, value)
	}
	// Receipts only rise, so their versions play no part.
	received, err := parseReceipt(value.Payload)
	s.reliable.handleReceipt(received)
	return err
}

// TakeMessages returns the messages completed since the last call. The caller owns them.
func (s *Stream) TakeMessages() []wire.Message {
	messages := s.receiver.completed
	s.receiver.completed = nil
	return messages
}

// HandleNewEpoch undoes the effect of any wrong record: both ends repeat what has no receipt, and their last values.
// No record of an earlier epoch may be passed to RecordReceived afterwards.
func (s *Stream) HandleNewEpoch() {
	s.latest.repeatValues()
	s.receiver.expireVersions()
	if s.reliable.receiptSupport == supportPresent {
		s.reliable.resendUnreceived()
		clear(s.receiver.early)
	}
}

// HandlePeerRestart joins the stream to a new instance of the other peer. That instance
// gets every reliable message that its predecessor had not consumed, and the last
// value of every topic. Records taken before this call must not be sent after it.
func (s *Stream) HandlePeerRestart() {
	s.reliable.restartSequence()
	s.latest.removeValue(receiptTopic)
	s.latest.removeValue(backpressureTopic)
	s.latest.resendValues()
	s.requestsBackpressure = false
	s.receiver = receiver{completed: s.receiver.completed, earlierCount: s.receiver.countUnconsumed()}
}
