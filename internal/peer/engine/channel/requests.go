package channel

import (
	"slices"
	"time"

	"github.com/galewright/galewright/internal/wire"
)

const (
	// replyTimeout is the time beyond a round trip after which a request is resent
	// on the same socket. It outlasts one lost repetition of a QUEUED reply.
	replyTimeout = 2*wire.QueuedReplyInterval + time.Second
	// staleCooldown and invalidCooldown keep a slot closed after a rejection, so
	// that a peer that derives the same request again cannot spin.
	staleCooldown   = 50 * time.Millisecond
	invalidCooldown = 2 * time.Second
)

// Slot names a purpose for which at most one request is outstanding.
type Slot int

type request struct {
	slot Slot
	// message is nil during the cooldown after a rejection.
	message *wire.Request
	// dueAt is when message is sent next, or when the cooldown ends.
	dueAt time.Duration
	// queuedSince is when the request was first sent since its last refusal, or 0.
	queuedSince time.Duration
	// result is that of the newest reply.
	result wire.Result
	// refusalReason is that of the newest reply other than QUEUED, which precedes every retry's refusal.
	refusalReason wire.Reason
}

// measureWait returns the element of wire.ClientMessage.QueuedMs for a request that is sent now.
func (r *request) measureWait(now time.Duration) uint32 {
	if r.queuedSince == 0 || !r.message.NeedsAdmission() {
		r.queuedSince = now
	}
	return uint32((now - r.queuedSince).Milliseconds())
}

func (c *Channel) findRequest(slot Slot) *request {
	for _, pending := range c.requests {
		if pending.slot == slot {
			return pending
		}
	}
	return nil
}

// IsFree reports whether slot has neither an outstanding request nor a cooldown.
func (c *Channel) IsFree(now time.Duration, slot Slot) bool {
	pending := c.findRequest(slot)
	return pending == nil || pending.message == nil && now >= pending.dueAt
}

// GetRequest returns the outstanding request in slot, or nil.
func (c *Channel) GetRequest(slot Slot) *wire.Request {
	if pending := c.findRequest(slot); pending != nil {
		return pending.message
	}
	return nil
}

// GetResult returns the newest reply to the request in slot, or NO_RESULT.
func (c *Channel) GetResult(slot Slot) wire.Result {
	if pending := c.findRequest(slot); pending != nil {
		return pending.result
	}
	return wire.Result_NO_RESULT
}

// LacksRelay reports whether the request in slot was last refused because no relay could take its path.
func (c *Channel) LacksRelay(slot Slot) bool {
	pending := c.findRequest(slot)
	return pending != nil && pending.refusalReason == wire.Reason_RELAY_UNAVAILABLE
}

// Submit assigns message an ID and replaces the request in slot with it.
func (c *Channel) Submit(slot Slot, message *wire.Request) {
	c.Cancel(slot)
	c.lastRequestID++
	message.Id = c.lastRequestID
	c.requests = append(c.requests, &request{slot: slot, message: message})
}

// Cancel stops resending the requests in slots. They may still be applied.
func (c *Channel) Cancel(slots ...Slot) {
	c.requests = slices.DeleteFunc(c.requests, func(pending *request) bool {
		return slices.Contains(slots, pending.slot)
	})
}

// HandleReply returns the request that reply ends, or nil if it ends none.
func (c *Channel) HandleReply(now time.Duration, reply *wire.Reply) *wire.Request {
	index := slices.IndexFunc(c.requests, func(pending *request) bool {
		return pending.message != nil && pending.message.Id == reply.GetRequestId()
	})
	if index < 0 {
		return nil
	}
	pending := c.requests[index]
	message := pending.message
	if pending.result = reply.Result; reply.Result != wire.Result_QUEUED {
		pending.refusalReason = reply.Reason
	}
	if !c.socket.nodeUnavailable {
		c.socket.availableAt = now
	}
	c.socket.nodeUnavailable = reply.Result == wire.Result_UNAVAILABLE
	switch reply.Result {
	case wire.Result_APPLIED:
		c.Cancel(pending.slot)
	case wire.Result_STALE:
		pending.message, pending.dueAt = nil, now+staleCooldown
	case wire.Result_INVALID:
		pending.message, pending.dueAt = nil, now+invalidCooldown
	case wire.Result_QUEUED:
		pending.dueAt = now + replyTimeout + c.socket.roundTrip
		return nil
	default:
		if reply.Result == wire.Result_RETRY_LATER {
			pending.queuedSince = 0
		}
		pending.dueAt = now + max(time.Duration(reply.DelayMs)*time.Millisecond, staleCooldown)
		return nil
	}
	return message
}

// SetReport sends report now and then periodically.
func (c *Channel) SetReport(report *wire.Report) {
	c.report, c.nextReportAt = report, 0
}

// scheduleResubmission makes requests due on a new socket. A retry-after stays in force until it has passed.
func (c *Channel) scheduleResubmission(now time.Duration) {
	for _, pending := range c.requests {
		if pending.message != nil && (pending.result != wire.Result_RETRY_LATER || pending.queuedSince != 0) {
			pending.dueAt = now
		}
	}
}

func (c *Channel) sendDue(now time.Duration, hello *wire.Hello, signal *wire.Signal) {
	var due []*wire.Request
	var queuedMs []uint32
	s := &c.socket
	s.sentSize += hello.SizeVT()
	c.requests = slices.DeleteFunc(c.requests, func(pending *request) bool {
		return pending.message == nil && now >= pending.dueAt
	})
	for _, pending := range c.requests {
		if pending.message != nil && now >= pending.dueAt {
			s.sentSize += pending.message.SizeVT()
			pending.dueAt = now + replyTimeout + s.roundTrip + getTransmissionTime(s.sentSize)
			due, queuedMs = append(due, pending.message), append(queuedMs, pending.measureWait(now))
		}
	}
	urgent := hello != nil || signal != nil || due != nil || now >= c.getUplinkCheckTime() ||
		c.regions.hasUnsentLocation
	if !urgent && now < c.nextReportAt && !s.owesAcknowledgement && (c.start.unsentMs == nil || !c.start.isUrgent) {
		return
	}
	message := &wire.ClientMessage{Hello: hello, KnownVersion: c.KnownVersion, Requests: due, Signal: signal}
	message.Location = c.regions.takeLocation()
	message.InstanceStartedAtMs, c.start.unsentMs = c.start.unsentMs, nil
	message.ReceivedRecordCount, s.owesAcknowledgement = s.receivedRecordCount, false
	if due != nil {
		if message.SentAtMs = now.Milliseconds(); slices.Max(queuedMs) > 0 {
			message.QueuedMs = queuedMs
		}
	}
	if now >= c.nextReportAt {
		c.attachReport(now, message)
	}
	if !c.socket.pongPending && (hello != nil || now >= c.getUplinkCheckTime() || c.isPingDue(now, urgent)) {
		c.socket.pingSentAt, c.socket.pongPending = now, true
		s.pingDelay, s.sentSize = getTransmissionTime(s.sentSize), 0
		message.Ping = uint64(now)
	}
	c.sendMessage(message)
}

func (c *Channel) getSendDeadline() time.Duration {
	deadline := min(c.nextReportAt, c.getUplinkCheckTime())
	for _, pending := range c.requests {
		deadline = min(deadline, pending.dueAt)
	}
	return deadline
}
