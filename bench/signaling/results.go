package main

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/galewright/galewright/internal/harness/localcluster"
	"github.com/galewright/galewright/internal/harness/subprocess"
	"github.com/galewright/galewright/internal/platform/percentile"
)

const (
	lagMetric = "lag"
	// maxLag is the p99 of lagMetric above which latencies describe the driver: 5% of the 2 s recovery deadline.
	maxLag = 100 * time.Millisecond
)

// results collects the latencies of the current phase, by metric.
type results struct {
	mutex   sync.Mutex
	samples map[string][]time.Duration
}

func (r *results) recordSample(metric string, startedAt time.Time) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.samples[metric] = append(r.samples[metric], time.Since(startedAt))
}

func (r *results) printAndReset(elapsed time.Duration) {
	r.mutex.Lock()
	samples := r.samples
	r.samples = map[string][]time.Duration{}
	r.mutex.Unlock()
	for _, metric := range slices.Sorted(maps.Keys(samples)) {
		latencies := samples[metric]
		getMilliseconds := func(percent float64) float64 {
			return percentile.Compute(latencies, percent).Seconds() * 1000
		}
		fmt.Printf(
			"  %-10s %7d  %7.0f/s  p50 %.1f ms  p99 %.1f ms  max %.1f ms\n", metric, len(latencies),
			float64(len(latencies))/elapsed.Seconds(), getMilliseconds(50), getMilliseconds(99), getMilliseconds(100),
		)
		if *printsSamples {
			printHistogram(latencies)
		}
		if metric == lagMetric && percentile.Compute(latencies, 99) > maxLag {
			fmt.Printf("warning: the driver is overloaded; its p99 lag exceeds %v\n", maxLag)
		}
	}
}

// printHistogram prints MILLISECONDS:COUNT pairs, with each latency rounded up.
func printHistogram(latencies []time.Duration) {
	counts := map[int64]int{}
	for _, latency := range latencies {
		counts[latency.Milliseconds()+1]++
	}
	fmt.Print("    samples")
	for _, milliseconds := range slices.Sorted(maps.Keys(counts)) {
		fmt.Printf(" %d:%d", milliseconds, counts[milliseconds])
	}
	fmt.Println()
}

// measurePhase runs a phase and prints its latencies, and the usage of nodes if there are any.
func (r *results) measurePhase(ctx context.Context, name string, nodes []*localcluster.Node, run func() error) error {
	before, err := readUsage(ctx, nodes)
	if err != nil {
		return err
	}
	start := time.Now()
	runErr := run()
	elapsed := time.Since(start)
	after, err := readUsage(ctx, nodes)
	if err != nil {
		return err
	}
	fmt.Printf("%s: %.1f s\n", name, elapsed.Seconds())
	r.printAndReset(elapsed)
	if len(nodes) > 0 {
		var totalCores, maxCores, maxMegabytes float64
		for index, usage := range after {
			cores := float64(usage.CPUTime-before[index].CPUTime) / float64(elapsed)
			totalCores, maxCores, maxMegabytes = totalCores+cores, max(maxCores, cores), max(
				maxMegabytes, float64(usage.ResidentBytes)/1e6,
			)
		}
		fmt.Printf(
			"  per node: mean %.3f core, maximum %.3f core and %.0f MB\n", totalCores/float64(len(nodes)), maxCores,
			maxMegabytes,
		)
	}
	return runErr
}

func readUsage(ctx context.Context, nodes []*localcluster.Node) ([]subprocess.Usage, error) {
	var usages []subprocess.Usage
	for _, node := range nodes {
		stats, err := node.GetStats(ctx)
		if err != nil {
			return nil, err
		}
		usages = append(usages, stats.Usage)
	}
	return usages, nil
}
