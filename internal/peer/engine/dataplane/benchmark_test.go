package dataplane_test

import (
	"flag"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/galewright/galewright/internal/harness/loadtest/trace"
	"github.com/galewright/galewright/internal/platform/percentile"
)

var (
	traceDirectory   = flag.String("traces", "", "directory of link traces; without it, their benchmarks are skipped")
	boundedSeedCount = flag.Uint64("bounded-seeds", 5, "number of seeds for each test that bounds a measurement")
	runCount         = flag.Uint64("runs", 12, "number of seeds for each benchmark")
)

// metrics maps units to values. A unit that ends in "-p90" is reported as that percentile, any other as the mean.
type metrics map[string]float64

func (m metrics) String() (text string) {
	for _, unit := range slices.Sorted(maps.Keys(m)) {
		text += fmt.Sprintf(" %s=%s", unit, formatValue(m[unit]))
	}
	return text
}

type measurement func(*simulation) metrics

// runCases runs each measurement on all seeds. Use -benchtime 1x, because the results are deterministic.
func runCases(b *testing.B, cases map[string]measurement) {
	for _, name := range slices.Sorted(maps.Keys(cases)) {
		b.Run(name, func(b *testing.B) {
			results := make([]metrics, *runCount)
			var group sync.WaitGroup
			for seed := range results {
				group.Go(func() { results[seed] = cases[name](newSimulation(b, uint64(seed))) })
			}
			group.Wait()
			b.ReportMetric(0, "ns/op")
			for unit := range results[0] {
				b.ReportMetric(summarizeResults(results, unit), unit)
			}
		})
	}
}

func summarizeResults(results []metrics, unit string) float64 {
	var values []float64
	var sum float64
	for _, result := range results {
		values, sum = append(values, result[unit]), sum+result[unit]
	}
	if strings.HasSuffix(unit, "-p90") {
		return percentile.Compute(values, 90)
	}
	return sum / float64(len(values))
}

// loadTraces skips the benchmark unless -traces is set.
func loadTraces(b testing.TB, names ...string) trace.Library {
	if *traceDirectory == "" {
		b.Skip("-traces is not set")
	}
	library, err := trace.Load(*traceDirectory, names)
	if err != nil {
		b.Fatal(err)
	}
	return library
}
