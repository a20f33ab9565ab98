// Package percentile summarizes the samples of benchmarks.
package percentile

import (
	"cmp"
	"slices"
)

// Compute returns the sample that percent of the samples precede in sorted order, or the
// largest for 100. samples must not be empty, and is not modified.
func Compute[Sample cmp.Ordered](samples []Sample, percent float64) Sample {
	index := int(percent * float64(len(samples)) / 100)
	return slices.Sorted(slices.Values(samples))[min(index, len(samples)-1)]
}
