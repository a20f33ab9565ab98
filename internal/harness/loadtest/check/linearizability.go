package check

import (
	"slices"

	"github.com/anishathalye/porcupine"

	"github.com/galewright/galewright/internal/harness/loadtest/analysis"
	"github.com/galewright/galewright/internal/platform/clock"
)

// maxSearchStepCount limits the search for one session, which normally needs a few
// hundred steps. Unlike a timeout, it gives the same verdict on every machine.
const maxSearchStepCount = 10_000_000

func (c *checker) checkLinearizability() {
	if c.HasUnrecordedEnd() {
		return
	}
	operations := reduceOperations(slices.Concat(c.listRequestOperations(), c.listUpdateOperations()))
	switch result, info := searchLinearization(operations, maxSearchStepCount); result {
	case porcupine.Unknown:
		c.reportf(clock.Never, "no linearization of %d registry operations was found within %d steps",
			len(operations), maxSearchStepCount)
	case porcupine.Illegal:
		call := findUnexplainedOperation(operations, info).Input.(registryCall)
		description := "the grant {" + analysis.FormatGrant(call.grant) + "}"
		if call.request != nil {
			description = "that {" + analysis.FormatRequest(call.request) + "}, sent at " +
				formatInstant(call.startedAt) + ", applied"
		}
		c.reportf(call.endedAt, "the registry is not linearizable: no order of the requests explains %s", description)
	}
}

// searchLinearization returns porcupine.Unknown if it finds no legal order within maxStepCount steps of the model.
func searchLinearization(operations []porcupine.Operation, maxStepCount int) (porcupine.CheckResult,
	porcupine.LinearizationInfo) {
	stepCount := 0
	model := porcupine.NondeterministicModel{
		Init: func() []any { return []any{registryState{}} },
		Step: func(state, input, _ any) []any {
			if stepCount++; stepCount > maxStepCount {
				return nil // Without any legal step, the search backtracks to its start.
			}
			return state.(registryState).listSuccessors(input.(registryCall))
		},
	}
	result, info := porcupine.CheckOperationsVerbose(model.ToModel(), operations, 0)
	if result == porcupine.Illegal && stepCount > maxStepCount {
		return porcupine.Unknown, info
	}
	return result, info
}

// findUnexplainedOperation returns the earliest operation to return outside the longest legal order.
func findUnexplainedOperation(operations []porcupine.Operation, info porcupine.LinearizationInfo) porcupine.Operation {
	var longest []int
	for _, order := range slices.Concat(info.PartialLinearizations()...) {
		if len(order) > len(longest) || len(order) == len(longest) && slices.Compare(order, longest) < 0 {
			longest = order
		}
	}
	slices.Sort(longest)
	earliest := -1
	for index, operation := range operations {
		if _, isExplained := slices.BinarySearch(longest, index); !isExplained &&
			(earliest < 0 || operation.Return < operations[earliest].Return) {
			earliest = index
		}
	}
	return operations[max(0, earliest)]
}
