package call

import (
	"bytes"
	"fmt"
	"slices"
	"time"

	"github.com/galewright/galewright/internal/peer/engine/message"
	"github.com/galewright/galewright/internal/platform/clock"
	"github.com/galewright/galewright/internal/wire"
	"github.com/galewright/galewright/internal/wire/roster"
)

const (
	// forwardingTime is how long after its receipt an SFU may still hold a message for a connected participant.
	forwardingTime = 3 * time.Second
	// drainTimeout bounds the time for which later messages wait behind those on the direct leg.
	drainTimeout = 3 * time.Second
)

// messenger keeps the messages whole and in order across a switch.
//
// An SFU's receipt does not prove delivery, so after a switch from one or its replacement, the newest
// messages are repeated, and receivers drop what they have. A message for the direct leg is never repeated to an SFU.
type messenger struct {
	newestID uint64
	// queue has the reliable messages that may need the current leg. The first sentCount have been passed to its engine.
	queue     []queuedMessage
	sentCount int
	// values has the newest of each latest value. They are due while the current leg lacks them.
	values       []wire.Message
	areValuesDue bool
	// draining is the direct leg whose messages precede queue until drainDeadline, or nil.
	draining      *leg
	drainDeadline time.Duration

	duplicates message.DuplicateFilter
	// unconsumed has an entry for each received reliable message, oldest first.
	unconsumed []receivedMessage
	// roster is the newest list of participants that the application has got.
	roster []byte
}

type queuedMessage struct {
	wire.Message
	// confirmedAt is when the current leg's peer was found to have consumed it, or 0.
	confirmedAt time.Duration
}

type receivedMessage struct {
	// leg is nil for a list of participants that its leg has delivered earlier.
	leg *leg
	// isDropped is true if the application does not get the message.
	isDropped bool
}

// SendMessage is that of the current engine.
func (d *Device) SendMessage(now time.Duration, sent wire.Message) error {
	m := &d.messages
	if d.listed == nil || !d.AsDeviceLeg().GetState().IsRunning {
		return d.Engine.SendMessage(now, sent)
	}
	sent = m.identifyMessage(sent)
	if sent.LatestValue {
		err := d.current.engine.SendMessage(now, sent)
		if err == nil {
			m.values = append(slices.DeleteFunc(m.values, func(value wire.Message) bool { return value.Topic == sent.Topic }), sent)
		}
		return err
	}
	if m.sentCount == len(m.queue) && m.draining == nil && d.current.stoppedAt == 0 {
		if err := d.current.engine.SendMessage(now, sent); err != nil {
			return err
		}
		m.sentCount++
	} else if err := m.checkWaiting(sent); err != nil {
		return err
	}
	m.queue = append(m.queue, queuedMessage{Message: sent})
	return nil
}

// identifyMessage returns a copy of sent with the next ID.
func (m *messenger) identifyMessage(sent wire.Message) wire.Message {
	m.newestID++
	sent.ID, sent.Payload = m.newestID, bytes.Clone(sent.Payload)
	return sent
}

// checkWaiting applies an engine's limits to the messages that wait for one.
func (m *messenger) checkWaiting(sent wire.Message) error {
	waiting, size := m.queue[m.sentCount:], len(sent.Payload)
	for _, queued := range waiting {
		size += len(queued.Payload)
	}
	if len(waiting) >= message.MaxBufferedCount || size > message.MaxBufferedSize {
		return fmt.Errorf("%w: %d messages with %d bytes wait for another leg", message.ErrBufferFull, len(waiting), size)
	}
	return sent.Validate()
}

func (m *messenger) handleSwitch(now time.Duration, previous *leg) {
	if previous.kind == directLeg {
		m.queue, m.draining, m.drainDeadline = m.queue[m.sentCount:], previous, now+drainTimeout
	}
	m.repeatQueue()
	m.areValuesDue = true
}

// advance passes what has waited to the current leg, and returns when it must be called again.
func (m *messenger) advance(d *Device) time.Duration {
	current := d.current
	m.deliverRoster(d)
	m.confirmDropped()
	for _, l := range d.legs {
		// The successor of an SFU must not get the unconfirmed messages before the confirmed ones that are repeated.
		if l.hasNewSFU || l == d.primary && current.kind == directLeg && m.areValuesDue {
			m.withdrawMessages(l)
		}
	}
	if m.areValuesDue {
		for _, value := range m.values {
			_ = current.engine.SendMessage(d.now, value) // The previous leg has accepted it under the same limits.
		}
		m.areValuesDue, current.hasEvent = false, true
	}
	if m.draining != nil && m.draining != current && m.draining.IsRunning && m.draining.UnconfirmedCount > 0 && d.now < m.drainDeadline {
		return m.drainDeadline
	}
	m.draining = nil
	for m.sentCount < len(m.queue) && current.engine.SendMessage(d.now, m.queue[m.sentCount].Message) == nil {
		m.sentCount, current.hasEvent = m.sentCount+1, true
	}
	if m.sentCount > 0 {
		m.discardForwarded(d.now, m.sentCount-current.engine.AsDeviceLeg().GetState().UnconfirmedCount)
	}
	return clock.Never
}

// withdrawMessages takes back the messages of a leg whose SFU has not answered yet. Those without an ID were sent
// before the device knew of its legs, and the others are in the queue.
func (m *messenger) withdrawMessages(from *leg) {
	var unidentified []queuedMessage
	for _, withdrawn := range from.engine.AsDeviceLeg().WithdrawMessages() {
		if withdrawn.ID == 0 {
			unidentified = append(unidentified, queuedMessage{Message: m.identifyMessage(withdrawn)})
		}
	}
	if from.hasNewSFU = false; from == from.device.current {
		m.repeatQueue()
	}
	m.queue = slices.Insert(m.queue, m.sentCount, unidentified...)
}

func (m *messenger) repeatQueue() {
	for index := range m.queue {
		m.queue[index].confirmedAt = 0
	}
	m.sentCount = 0
}

// discardForwarded removes those of the first confirmedCount messages that need no repetition.
func (m *messenger) discardForwarded(now time.Duration, confirmedCount int) {
	for index := confirmedCount - 1; index >= 0 && m.queue[index].confirmedAt == 0; index-- {
		m.queue[index].confirmedAt = now
	}
	for confirmedCount > 0 && (now-m.queue[0].confirmedAt >= forwardingTime || confirmedCount > message.MaxBufferedCount) {
		m.queue, m.sentCount, confirmedCount = m.queue[1:], m.sentCount-1, confirmedCount-1
	}
}

// IsRoster reports whether a delivered message is an SFU's list of participants.
func (d *Device) IsRoster(delivered wire.Message) bool { return d.isFromSFU(delivered, roster.Topic) }

func (d *Device) isFromSFU(delivered wire.Message, topic string) bool {
	return delivered.Topic == topic && !delivered.LatestValue && delivered.Sender == "" &&
		(d.listed != nil || d.Engine.GetRemoteFeatures().Has(wire.FeatureSFU))
}

func (l *leg) DeliverMessage(received wire.Message) {
	d, m := l.device, &l.device.messages
	isStatus := l.takeRecordingStatus(received)
	if d.listed == nil && isStatus {
		l.engine.MarkMessageConsumed()
		return
	} else if d.listed == nil {
		d.output.DeliverMessage(received)
		return
	}
	if l.kind == directLeg {
		received.Sender = l.peerID
	}
	isDropped := isStatus || !m.duplicates.AdmitMessage(received)
	if d.IsRoster(received) {
		// The application needs the senders' names before their messages, which at first may come from any leg.
		if l.roster, isDropped = received.Payload, l != d.findRosterLeg() && m.roster != nil; !isDropped {
			m.roster = l.roster
		}
	}
	if !received.LatestValue {
		m.unconsumed = append(m.unconsumed, receivedMessage{l, isDropped})
	}
	if received.ID = 0; !isDropped {
		d.output.DeliverMessage(received)
	}
}

// findRosterLeg returns the leg whose list of participants counts.
func (d *Device) findRosterLeg() *leg {
	if d.current.kind == directLeg {
		return d.primary
	}
	return d.current
}

// deliverRoster follows a switch between two SFUs.
func (m *messenger) deliverRoster(d *Device) {
	if listed := d.findRosterLeg().roster; m.areValuesDue && listed != nil && !bytes.Equal(listed, m.roster) {
		m.roster, m.unconsumed = listed, append(m.unconsumed, receivedMessage{})
		d.output.DeliverMessage(wire.Message{Topic: roster.Topic, Payload: listed})
	}
}

// MarkMessageConsumed is that of the engine which has delivered the oldest unconsumed message.
func (d *Device) MarkMessageConsumed() {
	if m := &d.messages; d.listed == nil {
		d.Engine.MarkMessageConsumed()
	} else if m.confirmDropped(); len(m.unconsumed) > 0 {
		m.unconsumed[0].isDropped = true
		m.confirmDropped()
	}
}

// confirmDropped marks the oldest messages consumed while the application is not handling them.
func (m *messenger) confirmDropped() {
	for ; len(m.unconsumed) > 0 && m.unconsumed[0].isDropped; m.unconsumed = m.unconsumed[1:] {
		if l := m.unconsumed[0].leg; l != nil {
			l.engine.MarkMessageConsumed()
			l.hasEvent = true
		}
	}
}
