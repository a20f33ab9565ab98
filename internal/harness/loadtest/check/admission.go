package check

import (
	"maps"
	"time"

	"github.com/galewright/galewright/internal/harness/loadtest/analysis"
	"github.com/galewright/galewright/internal/wire"
)

const (
	// joinReplyTimeout governs how long a node may run without answering a delivered
	// join. It is twice the period at which a queued request is confirmed.
	joinReplyTimeout = 2 * wire.QueuedReplyInterval
	// maxRunningTimePerPing limits the running time that one answered ping proves:
	// the node may have been paused for the rest of the time since the previous one.
	maxRunningTimePerPing = joinReplyTimeout / 2
)

// pendingJoin is an unanswered join or rejoin on one socket. A peer cannot see
// delivery, but a socket is ordered: the pong of a later ping proves that the request
// arrived, that the node runs, and that no earlier reply is still in transit.
type pendingJoin struct {
	request *wire.Request
	sentAt  time.Duration
	// pings has the send times of the pings after the request and the previous pong.
	pings map[uint64]time.Duration
	// provenAt is the send time of the newest answered ping, if isDelivered.
	isDelivered bool
	provenAt    time.Duration
	runningTime time.Duration
}

type joinKey struct {
	requestKey
	socket int
}

func (c *checker) checkJoinReplies() {
	pending := map[joinKey]*pendingJoin{}
	for _, message := range c.Signaling {
		c.checkRetryAfter(message)
		for _, request := range message.Sent.GetRequests() {
			key := joinKey{requestKey{message.Instance, request.Id}, message.Socket}
			if request.GetBeginAttempt().GetStep() == wire.Step_REJOIN && pending[key] == nil {
				pending[key] = &pendingJoin{request: request, sentAt: message.At, pings: map[uint64]time.Duration{}}
			}
		}
		maps.DeleteFunc(pending, func(key joinKey, join *pendingJoin) bool {
			if reply := message.Received.GetReply(); reply != nil &&
				key.requestKey == (requestKey{message.Instance, reply.RequestId}) {
				return true
			}
			if key.socket == message.Socket {
				join.observeMessage(message)
			}
			if join.runningTime <= joinReplyTimeout {
				return false
			}
			c.reportf(message.At,
				"%s has no reply to {%s}, sent on socket %d at %s, although the node answered later pings for %v",
				c.FormatInstance(key.instance), analysis.FormatRequest(join.request), key.socket,
				formatInstant(join.sentAt), join.runningTime.Round(time.Millisecond))
			return true
		})
	}
}

func (j *pendingJoin) observeMessage(message analysis.Message) {
	if ping := message.Sent.GetPing(); ping != 0 {
		j.pings[ping] = message.At
	}
	if pingedAt, found := j.pings[message.Received.GetPong()]; found {
		if j.isDelivered {
			j.runningTime += min(pingedAt-j.provenAt, maxRunningTimePerPing)
		}
		j.isDelivered, j.provenAt = true, pingedAt
		clear(j.pings)
	}
}

func (c *checker) checkRetryAfter(message analysis.Message) {
	reply := message.Received.GetReply()
	if result := reply.GetResult(); (result == wire.Result_RETRY_LATER || result == wire.Result_UNAVAILABLE) &&
		reply.DelayMs == 0 {
		c.reportf(message.At, "request %d of %s was refused without a retry-after",
			reply.RequestId, c.FormatInstance(message.Instance))
	}
	if failure := message.Received.GetError(); failure.GetCode() == wire.ErrorCode_NODE_OVERLOADED &&
		failure.RetryAfterMs == 0 {
		c.reportf(message.At, "socket %d of %s was refused without a retry-after",
			message.Socket, c.FormatInstance(message.Instance))
	}
}
