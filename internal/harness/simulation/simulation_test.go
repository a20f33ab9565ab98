package simulation

import (
	"flag"
	"fmt"
	"maps"
	"os"
	"runtime"
	"runtime/debug"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/galewright/galewright/internal/wire"
)

var (
	seedCount  = flag.Uint64("seeds", 150, "number of seeds that TestSeeds runs")
	firstSeed  = flag.Uint64("first-seed", 1, "first seed of TestSeeds")
	replaySeed = flag.Uint64("seed", 0, "seed whose timeline TestTimeline prints")
)

// timelineTailLength is the number of lines printed for the first failing seed.
const timelineTailLength = 200

// forEachSeed calls run in parallel for the seeds that the flags select.
func forEachSeed(t *testing.T, run func(seed uint64)) {
	// A run keeps little memory alive, so the default setting collects too often.
	defer debug.SetGCPercent(debug.SetGCPercent(1600))
	var (
		startedCount atomic.Uint64
		workers      sync.WaitGroup
	)
	failsFast := flag.Lookup("test.failfast").Value.String() == "true"
	for range runtime.GOMAXPROCS(0) {
		workers.Go(func() {
			for count := startedCount.Add(1); count <= *seedCount && (!failsFast || !t.Failed()); count = startedCount.Add(1) {
				run(*firstSeed + count - 1)
			}
		})
	}
	workers.Wait()
}

func TestSeeds(t *testing.T) {
	var mutex sync.Mutex // protects total
	total := Result{Coverage: map[string]int{}}
	forEachSeed(t, func(seed uint64) {
		result := Run(seed, nil)
		mutex.Lock()
		defer mutex.Unlock()
		reportFailures(t, seed, result)
		total.Duration += result.Duration
		for name, count := range result.Coverage {
			total.Coverage[name] += count
		}
	})
	t.Logf("%d seeds, %v of virtual time", *seedCount, total.Duration.Round(time.Second))
	for _, name := range slices.Sorted(maps.Keys(total.Coverage)) {
		t.Logf("%9d %s", total.Coverage[name], name)
	}
	if *seedCount >= 100 {
		checkCoverage(t, total.Coverage)
	}
}

func reportFailures(t *testing.T, seed uint64, result Result) {
	if len(result.Failures) == 0 {
		return
	}
	if !t.Failed() {
		var timeline strings.Builder
		Run(seed, &timeline)
		lines := strings.SplitAfter(timeline.String(), "\n")
		t.Logf("the end of the timeline; for all of it, pass -run TestTimeline -seed %d\n%s",
			seed, strings.Join(lines[max(0, len(lines)-timelineTailLength):], ""))
	}
	t.Errorf("seed %d: %s", seed, strings.Join(result.Failures, "\n"))
}

// checkCoverage fails if the seeds pass only because they exercise too little.
func checkCoverage(t *testing.T, coverage map[string]int) {
	for _, kind := range faultKinds {
		assert.Contains(t, coverage, "fault "+kind.name)
	}
	for step := wire.Step_WAIT; step <= wire.Step_REJOIN; step++ {
		assert.Contains(t, coverage, fmt.Sprintf("attempt %v RECOVERED", step))
	}
	for _, name := range []string{
		"transfer from FIELD TRANSFER_COMPLETED", "transfer from EXPERT TRANSFER_COMPLETED", "reply QUEUED",
		"reply RETRY_LATER", "reply UNAVAILABLE",
	} {
		assert.Contains(t, coverage, name)
	}
}

func TestTimeline(t *testing.T) {
	if *replaySeed == 0 {
		t.Skip("pass -seed N to print the timeline of one seed")
	}
	require.Empty(t, Run(*replaySeed, os.Stdout).Failures)
}

func TestSeedReplaysExactly(t *testing.T) {
	t.Parallel()
	for seed := *firstSeed; seed <= *firstSeed+*seedCount/20; seed++ {
		var first, second strings.Builder
		expected := Run(seed, nil)
		require.Equal(t, expected, Run(seed, &first), "seed %d", seed)
		require.Equal(t, expected, Run(seed, &second), "seed %d", seed)
		require.Equal(t, first.String(), second.String(), "seed %d", seed)
	}
}
