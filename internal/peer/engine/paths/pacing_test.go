package paths_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/galewright/galewright/internal/peer/engine/paths"
)

func TestSaturatedNodeGetsFewerSignalsUnlessTheLadderNeedsThem(t *testing.T) {
	for name, test := range map[string]struct {
		nodeAllowance           time.Duration
		isAnswered, mayEscalate bool
		expectedCount           int
	}{
		"spare CPU":            {0, false, true, 20},
		"other peer offline":   {2 * time.Second, false, true, 4},
		"routes work":          {2 * time.Second, true, false, 8},
		"only signaling works": {2 * time.Second, true, true, 20},
	} {
		var exchanges [2]*paths.Exchange
		for index := range exchanges {
			set, _ := openPaths(newGrant(1))
			exchanges[index] = paths.NewExchange(set)
			exchanges[index].SetPacing(test.nodeAllowance, test.mayEscalate)
		}
		count := 0
		for now := start; now < start+8*time.Second; now += 100 * time.Millisecond {
			if signal := exchanges[0].TakeSignal(now, 0, true); signal != nil {
				exchanges[1].HandleSignal(now, signal)
				count++
			}
			if signal := exchanges[1].TakeSignal(now, 0, true); signal != nil && test.isAnswered {
				exchanges[0].HandleSignal(now, signal)
			}
		}
		require.InDelta(t, test.expectedCount, count, float64(test.expectedCount)/4, name)
	}
}
