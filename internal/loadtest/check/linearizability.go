package check

import (
	"slices"
	"time"

	"github.com/anishathalye/porcupine"

	"github.com/galewright/galewright/internal/clock"
	"github.com/galewright/galewright/internal/loadtest/analysis"
	"github.com/galewright/galewright/internal/wire"
)

// linearizabilityTimeout governs the search for one session, which normally takes
// about a millisecond. A search that does not finish counts as a violation.
const linearizabilityTimeout = 30 * time.Second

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

func (c *checker) checkLinearizability() {
	operations := slices.Concat(c.listRequestOperations(), c.listUpdateOperations())
	switch porcupine.CheckOperationsTimeout(registryModel, operations, linearizabilityTimeout) {
	case porcupine.Unknown:
		c.reportf(clock.Never, "no linearization of %d registry operations was found within %v", len(operations), linearizabilityTimeout)
	case porcupine.Illegal:
		operation := findUnexplainedOperation(operations)
		call := operation.Input.(registryCall)
		description := "the grant {" + analysis.FormatGrant(call.grant) + "}"
		if call.request != nil {
			description = "that {" + analysis.FormatRequest(call.request) + "}, sent at " + formatInstant(time.Duration(operation.Call)) + ", applied"
		}
		c.reportf(time.Duration(operation.Return), "the registry is not linearizable: no order of the requests explains %s", description)
	}
}

// findUnexplainedOperation returns the earliest operation to return outside the longest legal order.
func findUnexplainedOperation(operations []porcupine.Operation) porcupine.Operation {
	_, info := porcupine.CheckOperationsVerbose(registryModel, operations, linearizabilityTimeout)
	var longest []int
	for _, order := range slices.Concat(info.PartialLinearizations()...) {
		if len(order) > len(longest) || len(order) == len(longest) && slices.Compare(order, longest) < 0 {
			longest = order
		}
	}
	slices.Sort(longest)
	earliest := -1
	for index, operation := range operations {
		if _, isExplained := slices.BinarySearch(longest, index); !isExplained && (earliest < 0 || operation.Return < operations[earliest].Return) {
			earliest = index
		}
	}
	return operations[max(0, earliest)]
}

func newOperation(call registryCall, start, end time.Duration) porcupine.Operation {
	return porcupine.Operation{Input: call, Call: int64(start), Return: int64(max(start, end))}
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

// listUpdateOperations returns a read for the final state and for the first arrival
// of each attempt state. A pushed update may be arbitrarily old, so its read has no start.
func (c *checker) listUpdateOperations() []porcupine.Operation {
	var operations []porcupine.Operation
	seen := map[registryState]bool{}
	for _, update := range c.Updates {
		grant := update.Grant
		switch key := (registryState{epoch: grant.GetEpoch(), step: grant.GetStep(), outcome: grant.GetOutcome()}); {
		case grant == nil:
		case update.At == clock.Never:
			operations = append(operations, newOperation(registryCall{grant: grant}, c.Run.Duration, clock.Never))
		case !seen[key]:
			seen[key] = true
			operations = append(operations, newOperation(registryCall{grant: grant}, -clock.Never, update.At))
		}
	}
	return operations
}
