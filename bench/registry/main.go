// Command registry compares the durable compare-and-swap rate of the session
// registry (5 replicas) with that of etcd (3 members), and measures the write gap
// after a leader is killed or paused. Every node is a process with real sockets and files.
// Run it under taskset to give both systems the same cores.
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"log"
	"os"
	"time"

	"github.com/galewright/galewright/internal/harness/subprocess"
	"github.com/galewright/galewright/internal/platform/percentile"
)

var (
	etcdPath     = flag.String("etcd", "", "path of the etcd executable; empty skips the comparison")
	sessionCount = flag.Int("sessions", 40_000, "number of sessions, or etcd keys")
	shardCount   = flag.Int("shards", 24, "number of registry shards; 24 is the production count for 40,000 sessions")
	clientCount  = flag.Int("clients", 4000, "requests in flight in the closed-loop run")
	pacedRate    = flag.Int("rate", 40_000, "requests per second in the paced run and during faults")
	duration     = flag.Duration("duration", 10*time.Second, "length of each run")
	repeatCount  = flag.Int("repeats", 3, "number of alternating repetitions")
	killCount    = flag.Int("kills", 0, "number of nodes to kill and restart in turn under paced load")
	pauseCount   = flag.Int("pauses", 0, "number of 1 s pauses of one node under paced load")
	stallCount   = flag.Int("stalls", 0, "number of pauses of each length from 100 to 300 ms, which should cause no election")
)

// system is a running cluster under test.
type system interface {
	// advanceEpoch raises the epoch of key from expected, and calls done with the
	// resulting epoch once that is durable. Epoch 0 creates the key.
	advanceEpoch(key int, expected uint64, done func(epoch uint64, err error))
	listProcessIDs() []int
	stopProcesses()
}

func main() {
	nodeProgram.RunIfSelected()
	flag.Parse()
	if err := runBenchmarks(); err != nil {
		log.Fatal(err)
	}
}

func runBenchmarks() error {
	if *clientCount < 1 || *clientCount > *sessionCount/2 || *pacedRate < 1 {
		return fmt.Errorf("-clients must be 1 to %d, half of -sessions, and -rate must be positive", *sessionCount/2)
	}
	for range *repeatCount {
		if err := runOnNewCluster(startRegistry, measureRegistry); err != nil {
			return err
		}
		if *etcdPath == "" {
			continue
		}
		if err := runOnNewCluster(startEtcd, measureEtcd); err != nil {
			return err
		}
	}
	return errors.Join(runFaults(*killCount, measureKills), runFaults(*pauseCount, measurePauses), runFaults(*stallCount, measureStalls))
}

func runFaults(faultCount int, measure func(*registryCluster, *workload) error) error {
	if faultCount == 0 {
		return nil
	}
	return runOnNewCluster(startRegistry, measure)
}

func runOnNewCluster[S system](start func(directory string) (S, error), measure func(S, *workload) error) error {
	directory, err := os.MkdirTemp("", "registry-bench")
	if err != nil {
		return err
	}
	defer os.RemoveAll(directory)
	cluster, err := start(directory)
	defer cluster.stopProcesses()
	if err != nil {
		return err
	}
	w := newWorkload(cluster)
	if err := w.createKeys(); err != nil {
		return err
	}
	return measure(cluster, w)
}

func measureRegistry(_ *registryCluster, w *workload) error {
	if err := reportRun("registry, closed loop", w, w.runClosedLoop); err != nil {
		return err
	}
	return reportRun("registry, paced", w, w.runPaced)
}

func measureEtcd(_ *etcdCluster, w *workload) error {
	return reportRun("etcd, closed loop", w, w.runClosedLoop)
}

func reportRun(label string, w *workload, run func(context.Context) ([]sample, error)) error {
	ctx, cancel := context.WithTimeout(context.Background(), *duration)
	defer cancel()
	start := time.Now()
	cpuBefore, _, beforeErr := readUsage(w.system)
	samples, runErr := run(ctx)
	elapsed := time.Since(start)
	cpuAfter, residentBytes, afterErr := readUsage(w.system)
	if err := errors.Join(beforeErr, runErr, afterErr); err != nil {
		return fmt.Errorf("%s: %w", label, err)
	}
	latencies := make([]time.Duration, len(samples))
	for index, s := range samples {
		latencies[index] = s.end - s.start
	}
	count := float64(len(samples))
	fmt.Printf("%-22s %7.0f writes/s  %s  node CPU %5.1f µs/write  largest node %d MB\n",
		label, count/elapsed.Seconds(), formatPercentiles(latencies), (cpuAfter-cpuBefore)*1e6/count, residentBytes/1e6)
	return nil
}

func formatPercentiles(values []time.Duration) string {
	getMilliseconds := func(percent float64) float64 { return percentile.Compute(values, percent).Seconds() * 1e3 }
	return fmt.Sprintf("p50 %5.1f  p99 %5.1f  max %5.1f ms", getMilliseconds(50), getMilliseconds(99), getMilliseconds(100))
}

func readUsage(s system) (cpuSeconds float64, maxResidentBytes int64, err error) {
	for _, id := range s.listProcessIDs() {
		usage, err := subprocess.ReadUsage(id)
		if err != nil {
			return 0, 0, err
		}
		cpuSeconds += usage.CPUTime.Seconds()
		maxResidentBytes = max(maxResidentBytes, usage.ResidentBytes)
	}
	return cpuSeconds, maxResidentBytes, nil
}
