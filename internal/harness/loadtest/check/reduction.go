package check

import (
	"cmp"
	"slices"

	"github.com/anishathalye/porcupine"

	"github.com/galewright/galewright/internal/wire"
)

// callClass is equal for calls that the model cannot distinguish.
type callClass struct {
	isRequest, changesState, needsAdmission bool
	epoch                                   uint64
	step                                    wire.Step
	outcome                                 wire.Outcome
}

// classifyCall returns false if call cannot be merged with others.
func classifyCall(call registryCall) (callClass, bool) {
	request, begin := call.request, call.request.GetBeginAttempt()
	if request == nil {
		return callClass{epoch: call.grant.Epoch, step: call.grant.Step, outcome: call.grant.Outcome}, true
	}
	class := callClass{isRequest: true, epoch: request.Epoch, step: begin.GetStep(), outcome: begin.GetExpectedOutcome()}
	if begin == nil && request.GetCompleteAttempt() == nil {
		return class, call.confirmed
	}
	class.changesState, class.needsAdmission = true, request.NeedsAdmission()
	return class, !call.confirmed && !isInstanceJoin(begin)
}

// reduceOperations returns a history that is linearizable if, and only if, operations
// is, and in which no two calls of one class overlap. The search visits every subset
// of overlapping calls, and the end of an outage answers dozens of requests at once.
func reduceOperations(operations []porcupine.Operation) []porcupine.Operation {
	var reduced []porcupine.Operation
	var classes []callClass
	members := map[callClass][]porcupine.Operation{}
	for _, operation := range operations {
		class, isMergeable := classifyCall(operation.Input.(registryCall))
		if !isMergeable {
			reduced = append(reduced, operation)
			continue
		}
		if members[class] == nil {
			classes = append(classes, class)
		}
		members[class] = append(members[class], operation)
	}
	for _, class := range classes {
		if class.changesState {
			reduced = append(reduced, mergeUnconfirmedWrites(members[class])...)
		} else {
			reduced = append(reduced, mergeObservations(members[class])...)
		}
	}
	return reduced
}

// mergeObservations merges calls that require the same state or epoch and change nothing.
// Neither ever recurs, so it holds during one interval. That interval meets every call if,
// and only if, it begins by their earliest return and lasts until their latest start.
func mergeObservations(observations []porcupine.Operation) []porcupine.Operation {
	first := slices.MinFunc(observations, func(a, b porcupine.Operation) int { return cmp.Compare(a.Return, b.Return) })
	last := slices.MaxFunc(observations, compareStarts)
	if last.Call <= first.Return {
		first.Call = last.Call
		return []porcupine.Operation{first}
	}
	first.Call, last.Return = first.Return, last.Call
	return []porcupine.Operation{first, last}
}

// mergeUnconfirmedWrites unites the overlapping intervals of equal requests. Each
// invalidates the precondition of all, so at most one applies, anywhere in the union.
func mergeUnconfirmedWrites(writes []porcupine.Operation) []porcupine.Operation {
	slices.SortStableFunc(writes, compareStarts)
	merged := writes[:1]
	for _, write := range writes[1:] {
		if previous := &merged[len(merged)-1]; write.Call <= previous.Return {
			previous.Return = max(previous.Return, write.Return)
		} else {
			merged = append(merged, write)
		}
	}
	return merged
}

func compareStarts(a, b porcupine.Operation) int { return cmp.Compare(a.Call, b.Call) }
