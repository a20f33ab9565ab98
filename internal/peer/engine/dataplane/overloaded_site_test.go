package dataplane_test

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// The least rates of all calls must fit in the link together, or its queue never drains.
func TestOverloadedSiteStillUsesItsLink(t *testing.T) {
	for name, site := range map[string]corpusCase{
		"satellite": buildCalls(12, 3, properties{Rate: 2 * mbps, QueueBytes: 800_000, Delay: 335 * ms, Jitter: 30 * ms}),
		"cellular":  buildCalls(16, 4, properties{Rate: 4 * mbps, QueueBytes: 500_000, Delay: 40 * ms, Jitter: 20 * ms}),
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			var percents []float64
			for seed := range uint64(10) {
				percents = append(percents, site.measure(newSimulation(t, seed))["%use"])
			}
			require.Greater(t, computeMean(percents), 60.0, "by seed: %.0f", percents)
		})
	}
}
