package metrics

import (
	"cmp"
	"slices"

	"github.com/galewright/galewright/internal/harness/loadtest/scenario"
)

// worstSessionCount is how many sessions a result names for diagnosis.
const worstSessionCount = 5

// ExpectationResult is the verdict on one entry of a scenario's expect list.
type ExpectationResult struct {
	Metric        scenario.Metric `json:"metric"`
	Target        string          `json:"target"`
	Link          string          `json:"link,omitempty"`
	Stat          string          `json:"stat"`
	Basis         scenario.Basis  `json:"basis"`
	WindowSeconds [2]float64      `json:"window_s"`
	Min           *float64        `json:"min,omitempty"`
	Max           *float64        `json:"max,omitempty"`
	// Value is 0, and Passed false, if SampleCount is 0.
	Value       Value `json:"value"`
	Passed      bool  `json:"passed"`
	SampleCount int   `json:"sample_count"`
	// Worst has the samples farthest beyond the bound of a missed expectation.
	Worst []SessionSample `json:"worst_sessions,omitempty"`
}

// SessionSample is a sample with the ID of its session.
type SessionSample struct {
	Session string `json:"session"`
	Value   Value  `json:"value"`
}

// EvaluateExpectations returns one result for each expectation, in order.
func EvaluateExpectations(expectations []scenario.Expectation, measurements []Measurement) []ExpectationResult {
	results := make([]ExpectationResult, len(expectations))
	for index, expectation := range expectations {
		var samples []SessionSample
		for _, measurement := range measurements {
			for _, value := range measurement.Samples[index] {
				samples = append(samples, SessionSample{measurement.ID, value})
			}
		}
		results[index] = evaluateExpectation(expectation, samples)
	}
	return results
}

func evaluateExpectation(expectation scenario.Expectation, samples []SessionSample) ExpectationResult {
	result := ExpectationResult{
		Metric: expectation.Metric, Target: expectation.Target, Stat: expectation.Stat, Basis: expectation.Basis,
		WindowSeconds: [2]float64{expectation.Window.Start.Seconds(), expectation.Window.End.Seconds()},
		Min:           expectation.Min, Max: expectation.Max, SampleCount: len(samples), Link: expectation.Link,
	}
	if len(samples) == 0 {
		return result
	}
	result.Value = sortSamples(samples).getStatistic(expectation)
	switch value := float64(result.Value); {
	case expectation.Min != nil && value < *expectation.Min:
		result.Worst = slices.Clone(samples[:min(len(samples), worstSessionCount)])
	case expectation.Max != nil && value > *expectation.Max:
		result.Worst = listHighest(samples)
	default:
		result.Passed = true
	}
	return result
}

// sortSamples sorts samples in place and returns their values.
func sortSamples(samples []SessionSample) distribution {
	slices.SortFunc(samples, func(a, b SessionSample) int {
		return cmp.Or(cmp.Compare(a.Value, b.Value), cmp.Compare(a.Session, b.Session))
	})
	values := make(distribution, len(samples))
	for index, sample := range samples {
		values[index] = sample.Value
	}
	return values
}

func listHighest(sorted []SessionSample) []SessionSample {
	highest := slices.Clone(sorted[max(0, len(sorted)-worstSessionCount):])
	slices.Reverse(highest)
	return highest
}
