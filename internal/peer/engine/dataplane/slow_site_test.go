package dataplane_test

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/galewright/galewright/internal/harness/knownissue"
)

func requireMeanStall(t *testing.T, site corpusCase, seedCount uint64, maxSeconds float64) {
	var stalls []float64
	for seed := range seedCount {
		stalls = append(stalls, site.measure(newSimulation(t, seed))["stall-s"])
	}
	require.Less(t, computeMean(stalls), maxSeconds, "by seed: %.1f", stalls)
}

// Rates that each call keeps in a drain would add up to a queue that never empties.
func TestTenCallsOnOneCellularLinkDoNotStall(t *testing.T) {
	t.Parallel()
	requireMeanStall(t, buildCalls(10, 2, properties{Rate: 4 * mbps, QueueBytes: 250_000, Delay: 30 * ms, Jitter: 10 * ms}), 16, 0.5)
}

// Each call has 250 kbit/s, which is six times a thumbnail.
func TestSixteenCallsOnOneCellularLinkDoNotStall(t *testing.T) {
	t.Parallel()
	site := buildCalls(16, 4, properties{Rate: 4 * mbps, QueueBytes: 500_000, Delay: 40 * ms, Jitter: 20 * ms})
	site.hasSpeech = true
	requireMeanStall(t, site, 4, 0.5)
}

// On these seeds, calls that keep more than their share in a drain mistake each other for TCP.
func TestEightCallsOnOneCellularLinkDoNotStall(t *testing.T) {
	t.Parallel()
	site := buildCalls(8, 2, properties{Rate: 2 * mbps, QueueBytes: 250_000, Delay: 40 * ms, Jitter: 20 * ms})
	site.hasSpeech = true
	for _, seed := range []uint64{5, 36, 43, 51, 54, 64, 69, 70} {
		assert.Zero(t, site.measure(newSimulation(t, seed))["stall-s"], "seconds of stall on seed %d", seed)
	}
}

func TestTwelveCallsOnOneSatelliteLinkDoNotStall(t *testing.T) {
	t.Parallel()
	site := buildCalls(12, 3, properties{Rate: 3 * mbps, QueueBytes: 800_000, Delay: 335 * ms, Jitter: 30 * ms})
	site.hasSpeech = true
	requireMeanStall(t, site, 8, 0.5)
}

var fourSatelliteUploads = buildCalls(4, 4, properties{Rate: 2 * mbps, QueueBytes: 12_500, Delay: 260 * ms, Jitter: 58 * ms, Reorder: 0.02})

func TestFourUploadsOnOneSatelliteLinkRarelyStall(t *testing.T) {
	t.Parallel()
	requireMeanStall(t, fourSatelliteUploads, 60, 0.05)
}

func TestFourUploadsOnOneSatelliteLinkStallOnNoSeed(t *testing.T) {
	t.Parallel()
	for seed := range uint64(200) {
		require.Zero(t, fourSatelliteUploads.measure(newSimulation(t, seed))["stall-s"], "seconds of stall on seed %d", seed)
	}
}

func TestFourSatelliteUploadsWithoutThumbnailsStallOnNoSeed(t *testing.T) {
	t.Parallel()
	knownissue.ExpectFailure(t, "seconds of stall")
	site := fourSatelliteUploads
	site.lacksThumbnails = true
	for seed := range uint64(1000) {
		require.Zero(t, site.measure(newSimulation(t, seed))["stall-s"], "seconds of stall on seed %d", seed)
	}
}

// About one seed in 300 stalls, and each change of the rate control selects others, so the range is wide.
func TestFourSatelliteUploadsWithThumbnailsStallOnNoFurtherSeed(t *testing.T) {
	t.Parallel()
	knownissue.ExpectFailure(t, "seconds of stall")
	for seed := uint64(200); seed < 2000; seed++ {
		require.Zero(t, fourSatelliteUploads.measure(newSimulation(t, seed))["stall-s"], "seconds of stall on seed %d", seed)
	}
}
