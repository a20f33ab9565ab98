package dataplane_test

import (
	"encoding/json"
	"flag"
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"os"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/galewright/galewright/internal/harness/loadtest/trace"
	"github.com/galewright/galewright/internal/platform/percentile"
)

var (
	corpusCaseCount = flag.Int("corpus", 0, "number of cases in each family of TestCorpus; without it, that test is skipped")
	isHeldOut       = flag.Bool("held-out", false, "run the held-out set of the corpus instead of the tuning set")
	corpusOutput    = flag.String("corpus-output", "", "file for the results of TestCorpus")
	corpusBaseline  = flag.String("corpus-baseline", "", "earlier -corpus-output; TestCorpus fails if a family is worse")
)

// corpusMetric is one score of a case. sign is 1 if more is better. A difference below tolerance does not count.
type corpusMetric struct {
	name            string
	sign, tolerance float64
}

var corpusMetrics = []corpusMetric{
	// Fresh video and file data, as a share of what the oracle delivers.
	{"%use", 1, 1},
	// Beside a TCP flow, the shares of the sessions and of that flow.
	{"%kept", 1, 1},
	{"%left", 1, 1},
	{"%fresh", 1, 0.5},
	// The stalls and the longest gap of the site's worst call, less the stalls of the oracle and the outage.
	{"stall-s", -1, 0.1},
	{"gap-s", -1, 0.05},
	// The mean time on thumbnails, which count for the stalls and the gap but not as fresh video.
	{"thumbnail-s", -1, 0.5},
	// The 95th percentile of the frames' delay above that of the link.
	{"delay-ms", -1, 20},
	{"%speech", 1, 0.5},
	{"save-gap-s", -1, 0.5},
	// Packets that the policer or the queue has dropped.
	{"%dropped", -1, 0.5},
}

// corpusResults holds the metrics of each case, by family and index.
type corpusResults map[string]map[int]metrics

// runCorpus runs the first caseCount cases of each family as subtests named cases/FAMILY/INDEX.
func runCorpus(t *testing.T, caseCount int, isHeldOut bool) corpusResults {
	shared, firstSeed := generator{recordings: tuningRecordings}, uint64(0)
	if isHeldOut {
		shared.recordings, firstSeed = heldOutRecordings, 1<<32
	}
	if *traceDirectory != "" {
		shared.traces = trace.Library{}
		for _, stem := range shared.recordings {
			maps.Copy(shared.traces, loadTraces(t, stem+".up", stem+".down"))
		}
	}
	results := corpusResults{}
	var mutex sync.Mutex
	t.Run("cases", func(t *testing.T) {
		for familyIndex, family := range corpusFamilies {
			results[family.name] = map[int]metrics{}
			for index := range caseCount {
				t.Run(fmt.Sprint(family.name, "/", index), func(t *testing.T) {
					t.Parallel()
					seed, g := firstSeed+uint64(index), shared
					g.Rand, g.simulation = rand.New(rand.NewPCG(seed, uint64(familyIndex)+1)), newSimulation(t, seed)
					drawn := family.drawCase(&g)
					result := drawn.measure(g.simulation)
					t.Log(drawn, result)
					mutex.Lock()
					defer mutex.Unlock()
					results[family.name][index] = result
				})
			}
		}
	})
	return results
}

// listValues returns the values of metric in the order of the cases that have it in both results.
func (m corpusMetric) listValues(results, others map[int]metrics) (values []float64) {
	for _, index := range slices.Sorted(maps.Keys(results)) {
		_, isPaired := others[index][m.name]
		if value, isMeasured := results[index][m.name]; isMeasured && isPaired {
			values = append(values, value)
		}
	}
	return values
}

func computeMean(values []float64) (mean float64) {
	for _, value := range values {
		mean += value / float64(len(values))
	}
	return mean
}

// computeTail returns the value that only 5% of values are worse than.
func (m corpusMetric) computeTail(values []float64) float64 {
	return percentile.Compute(values, 50-45*m.sign)
}

// isWorse reports whether statistic is worse for values than for the paired baseline, by
// more than the tolerance, in 99% of the resamples of the cases.
func (m corpusMetric) isWorse(values, baseline []float64, statistic func([]float64) float64) bool {
	random, gains := rand.New(rand.NewPCG(1, 1)), make([]float64, 500)
	drawnValues, drawnBaseline := make([]float64, len(values)), make([]float64, len(values))
	for round := range gains {
		for position := range values {
			index := random.IntN(len(values))
			drawnValues[position], drawnBaseline[position] = values[index], baseline[index]
		}
		gains[round] = m.sign * (statistic(drawnValues) - statistic(drawnBaseline))
	}
	return percentile.Compute(gains, 99) < -m.tolerance
}

func formatValue(value float64) string {
	return fmt.Sprintf("%.*f", min(max(2-int(math.Log10(math.Abs(value)+1e-9)), 0), 2), value)
}

// formatCell returns the mean and the tail, each after that of the baseline if there is one.
func (m corpusMetric) formatCell(t *testing.T, family string, results, baseline map[int]metrics) string {
	others := baseline
	if baseline == nil {
		others = results
	}
	values, parts := m.listValues(results, others), []string{}
	for _, statistic := range []func([]float64) float64{computeMean, m.computeTail} {
		if len(values) == 0 {
			break
		}
		part := formatValue(statistic(values))
		if previous := m.listValues(baseline, results); len(previous) > 0 {
			if part = formatValue(statistic(previous)) + "→" + part; m.isWorse(values, previous, statistic) {
				t.Errorf("%s is worse in the family %s: %s", m.name, family, part)
				part = "**" + part + "**"
			}
		}
		parts = append(parts, part)
	}
	return strings.Join(parts, "; ")
}

// TestCorpus prints the mean and the worst 5% of each metric in each family.
func TestCorpus(t *testing.T) {
	if *corpusCaseCount == 0 {
		t.Skip("-corpus is not set")
	}
	var baseline corpusResults
	if *corpusBaseline != "" {
		encoded, err := os.ReadFile(*corpusBaseline)
		require.NoError(t, err)
		require.NoError(t, json.Unmarshal(encoded, &baseline))
	}
	results := runCorpus(t, *corpusCaseCount, *isHeldOut)
	if *corpusOutput != "" {
		encoded, err := json.Marshal(results)
		require.NoError(t, err)
		require.NoError(t, os.WriteFile(*corpusOutput, encoded, 0o644))
	}
	table := "| Family |"
	for _, metric := range corpusMetrics {
		table += " " + metric.name + " |"
	}
	table += "\n|" + strings.Repeat("---|", len(corpusMetrics)+1)
	for _, family := range corpusFamilies {
		if len(results[family.name]) == 0 {
			continue
		}
		table += "\n| " + family.name + " |"
		for _, metric := range corpusMetrics {
			table += " " + metric.formatCell(t, family.name, results[family.name], baseline[family.name]) + " |"
		}
	}
	fmt.Println(table)
}

// TestCorpusSampleHasNoGrossFailure bounds the median of the first cases of each family.
func TestCorpusSampleHasNoGrossFailure(t *testing.T) {
	t.Parallel()
	bounds := metrics{"%use": 50, "%kept": 5, "%left": 8, "%fresh": 70, "stall-s": 1.5, "%speech": 80, "%dropped": 12}
	// These links cannot carry every frame, or pause for seconds.
	familyBounds := map[string]metrics{
		"long-fades": {"%use": 30, "%fresh": 15, "stall-s": 35, "%speech": 15},
		"deep-fades": {"%fresh": 30, "stall-s": 20, "%speech": 40}, "downlink-pauses": {"%fresh": 60, "stall-s": 0.5}, "64k": {"%fresh": 35},
	}
	for family, results := range runCorpus(t, 3, false) {
		bounds := maps.Clone(bounds)
		maps.Copy(bounds, familyBounds[family])
		for _, metric := range corpusMetrics {
			values := metric.listValues(results, results)
			if bound, isBounded := bounds[metric.name]; isBounded && len(values) > 0 {
				median := percentile.Compute(values, 50)
				assert.GreaterOrEqual(t, metric.sign*(median-bound), 0.0, "%s of %s is %.1f, bound %v", metric.name, family, median, bound)
			}
		}
	}
}
