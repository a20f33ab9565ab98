package check

import (
	"time"

	"github.com/anishathalye/porcupine"

	"github.com/galewright/galewright/internal/platform/clock"
	"github.com/galewright/galewright/internal/wire"
)

// requestKey identifies a request and all its retransmissions.
type requestKey struct {
	instance int
	id       uint64
}

// exchange is a request from its first transmission to its first final reply.
type exchange struct {
	instance          int
	request           *wire.Request
	sentAt, repliedAt time.Duration
	// reply is nil, and repliedAt clock.Never, if no final reply arrived.
	reply *wire.ServerMessage
}

func newOperation(call registryCall, start, end time.Duration) porcupine.Operation {
	call.startedAt, call.endedAt = start, max(start, end)
	return porcupine.Operation{Input: call, Call: int64(call.startedAt), Return: int64(call.endedAt)}
}

func (c *checker) listExchanges() []*exchange {
	var exchanges []*exchange
	byKey := map[requestKey]*exchange{}
	for _, message := range c.Signaling {
		for _, request := range message.Sent.GetRequests() {
			if key := (requestKey{message.Instance, request.Id}); byKey[key] == nil {
				byKey[key] = &exchange{instance: message.Instance, request: request, sentAt: message.At, repliedAt: clock.Never}
				exchanges = append(exchanges, byKey[key])
			}
		}
		if reply := message.Received.GetReply(); reply.GetResult().IsFinal() {
			if pending := byKey[requestKey{message.Instance, reply.RequestId}]; pending != nil && pending.reply == nil {
				pending.reply, pending.repliedAt = message.Received, message.At
			}
		}
	}
	return exchanges
}

// listRequestOperations returns each write, and the read that travels with its reply.
func (c *checker) listRequestOperations() []porcupine.Operation {
	replacementTimes := make([]time.Duration, len(c.Roles))
	for instance := range c.Roles {
		replacementTimes[instance] = c.findReplacementTime(instance)
	}
	var operations []porcupine.Operation
	for _, current := range c.listExchanges() {
		write, replacedAt := registryCall{request: current.request}, replacementTimes[current.instance]
		switch result := current.reply.GetReply().GetResult(); {
		case result == wire.Result_INVALID && current.repliedAt < replacedAt:
			// A refusal because of a replacement travels with an update that shows the replacement.
			continue
		case current.request.GetConfirmTransfers() != nil:
			// A confirmation applies under any epoch, and changes no grant.
		case result == wire.Result_APPLIED:
			write.confirmed = true
			operations = append(operations, newOperation(write, current.sentAt, current.repliedAt))
		default:
			// STALE, or INVALID to a replaced instance, may answer the retransmission of a request that applied.
			if latest := min(c.findLatestEffect(current.request), replacedAt); latest >= current.sentAt {
				operations = append(operations, newOperation(write, current.sentAt, min(latest, current.repliedAt)))
			}
		}
		if grant := current.reply.GetUpdate().GetGrant(); grant != nil {
			operations = append(operations, newOperation(registryCall{grant: grant}, current.sentAt, current.repliedAt))
		}
	}
	return operations
}

// findReplacementTime returns when a peer first saw that the registry had replaced
// an instance, whose requests cannot apply from then on, or clock.Never.
func (c *checker) findReplacementTime(instance int) time.Duration {
	var instanceID, generation uint64
	for _, message := range c.Signaling {
		if hello := message.Sent.GetHello(); hello != nil && message.Instance == instance {
			instanceID = hello.Instance.GetId()
		}
		for _, peer := range message.Received.GetUpdate().GetPeers() {
			switch {
			case peer.GetRole() != c.Roles[instance]:
			case peer.GetInstance().GetId() == instanceID:
				generation = peer.Generation
			case generation != 0 && peer.Generation > generation:
				return message.At
			}
		}
	}
	return clock.Never
}

// findLatestEffect returns the last instant at which an unconfirmed request can
// have caused an observed state, or -clock.Never if it caused none. Without this
// bound, each unanswered request would double the search.
func (c *checker) findLatestEffect(request *wire.Request) time.Duration {
	epoch, begin := wire.Epoch(request.Epoch), request.GetBeginAttempt()
	latest := -clock.Never
	if attempt := c.findAttempt(epoch); request.GetCompleteAttempt() != nil && attempt.Outcome == wire.Outcome_RECOVERED {
		return attempt.EndSeenAt
	}
	if begin == nil {
		return latest
	}
	for _, attempt := range c.Attempts {
		if attempt.Epoch <= epoch {
			continue
		}
		if followsUnobserved := attempt.Epoch > epoch+1; followsUnobserved || attempt.Step == begin.Step {
			latest = attempt.SeenAt
		}
		if !request.NeedsAdmission() {
			break
		}
		epoch = attempt.Epoch
	}
	return latest
}

// listUpdateOperations returns a read for each grant that arrived and for the final
// state. A pushed update may be arbitrarily old, so its read has no start.
func (c *checker) listUpdateOperations() []porcupine.Operation {
	var operations []porcupine.Operation
	for _, update := range c.Updates {
		start := -clock.Never
		if update.At == clock.Never {
			start = c.Run.Duration
		}
		if update.Grant != nil {
			operations = append(operations, newOperation(registryCall{grant: update.Grant}, start, update.At))
		}
	}
	return operations
}
