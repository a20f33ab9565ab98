package metrics_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/galewright/galewright/internal/harness/loadtest/metrics"
	"github.com/galewright/galewright/internal/harness/loadtest/scenario"
)

// evaluateSequence evaluates an expectation on the samples 1 to sampleCount.
func evaluateSequence(expectation scenario.Expectation, sampleCount int) metrics.ExpectationResult {
	var measurements []metrics.Measurement
	for value := sampleCount; value > 0; value-- {
		measurements = append(measurements, metrics.Measurement{
			ID: fmt.Sprint("s", value), Samples: [][]metrics.Value{{metrics.Value(value)}},
		})
	}
	return metrics.EvaluateExpectations([]scenario.Expectation{expectation}, measurements)[0]
}

func TestStatistics(t *testing.T) {
	for stat, expected := range map[string]metrics.Value{"min": 1, "max": 1000, "mean": 500.5} {
		require.Equal(t, expected, evaluateSequence(scenario.Expectation{Stat: stat}, 1000).Value)
	}
	for percentile, expected := range map[float64]metrics.Value{0: 1, 1: 10, 50.01: 501, 99.9: 999, 100: 1000} {
		require.Equal(t, expected,
			evaluateSequence(scenario.Expectation{Stat: fmt.Sprint("p", percentile), Percentile: percentile}, 1000).Value)
	}
}

func TestBoundsAreInclusiveAndNeedSamples(t *testing.T) {
	expectation := scenario.Expectation{Stat: "max", Min: new(10.0), Max: new(10.0)}
	require.True(t, evaluateSequence(expectation, 10).Passed)
	for sampleCount, expectedWorst := range map[int]string{9: "s1", 11: "s11"} {
		result := evaluateSequence(expectation, sampleCount)
		require.False(t, result.Passed)
		require.Equal(t, expectedWorst, result.Worst[0].Session)
	}
	require.False(t, evaluateSequence(scenario.Expectation{Stat: "max", Max: new(1.0)}, 0).Passed)
}
