package dataplane_test

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/galewright/galewright/internal/harness/bulkflow"
)

// A TCP flow makes all calls of the site compete. When it has left, they compete only with each other.
func TestCallsOfOneSiteStopCompetingWithoutStalls(t *testing.T) {
	t.Parallel()
	site := corpusCase{
		links:     []properties{{Rate: 4 * mbps, Delay: 42 * ms, Jitter: 20 * ms, QueueBytes: 300_000}},
		callCount: 4, fileCount: 1, minBitrate: 250 * kbps, maxBitrate: 1500 * kbps,
		competitor: bulkflow.CUBIC, competitorLeaves: true,
	}
	var stallTimes, delays []float64
	for seed := range uint64(24) {
		result := site.measure(newSimulation(t, seed))
		stallTimes, delays = append(stallTimes, result["stall-s"]), append(delays, result["delay-ms"])
	}
	assert.Less(t, computeMean(stallTimes), 0.3, "stall in s by seed: %.1f", stallTimes)
	assert.Less(t, computeMean(delays), 220.0, "p95 frame delay in ms by seed: %.0f", delays)
}
