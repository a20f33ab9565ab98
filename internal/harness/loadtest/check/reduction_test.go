package check

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/anishathalye/porcupine"
	"github.com/stretchr/testify/require"

	"github.com/galewright/galewright/internal/harness/loadtest/history/historytest"
	"github.com/galewright/galewright/internal/wire"
)

func generateCall(random *rand.Rand, state registryState) registryCall {
	request := historytest.NewBeginRequest(state.epoch, state.outcome, wire.Step(1+random.IntN(4)))
	switch random.IntN(8) {
	case 0, 1, 2:
		return registryCall{grant: historytest.NewGrant(state.epoch, state.step, state.outcome)}
	case 3:
		request.Operation = &wire.Request_DropPath{}
	case 4:
		request = historytest.NewCompleteRequest(state.epoch)
	case 5:
		request.GetBeginAttempt().Evidence, request.GetBeginAttempt().UsePath = wire.Evidence_NEW_INSTANCE, 1
	}
	return registryCall{request: request, confirmed: random.IntN(2) == 0}
}

// generateOperations executes random calls, some repeatedly. An interval does not
// always contain its call's execution, so some of the histories are illegal.
func generateOperations(random *rand.Rand) (operations []porcupine.Operation) {
	var state registryState
	var call registryCall
	for index := range 12 {
		if index == 0 || random.IntN(3) > 0 {
			states := state.listSpontaneousStates()
			state = states[random.IntN(min(len(states), 2))]
			call = generateCall(random, state)
		}
		if next, isLegal := state.applyCall(call); isLegal {
			state = next
		} else {
			call.confirmed = false
		}
		start := time.Duration(index + random.IntN(9))
		operations = append(operations, newOperation(call, start, start+time.Duration(random.IntN(6))))
	}
	return operations
}

func TestReductionKeepsVerdict(t *testing.T) {
	const historyCount = 4000
	verdictCounts := map[porcupine.CheckResult]int{}
	for seed := range uint64(historyCount) {
		operations := generateOperations(rand.New(rand.NewPCG(seed, 0)))
		expected, _ := searchLinearization(operations, maxSearchStepCount)
		actual, _ := searchLinearization(reduceOperations(operations), maxSearchStepCount)
		require.Equal(t, expected, actual, "seed %d", seed)
		verdictCounts[actual]++
	}
	require.Greater(t, min(verdictCounts[porcupine.Ok], verdictCounts[porcupine.Illegal]), historyCount/4)
}

func TestSearchBeyondStepLimitHasNoVerdict(t *testing.T) {
	result, _ := searchLinearization(generateOperations(rand.New(rand.NewPCG(1, 0))), 1)
	require.Equal(t, porcupine.Unknown, result)
}
