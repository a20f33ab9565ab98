package main

import (
	"context"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestEveryJobRunsOnceOnCoresOfItsOwn(t *testing.T) {
	for seed := range uint64(50) {
		synctest.Test(t, func(t *testing.T) {
			random := rand.New(rand.NewPCG(seed, 0))
			cores := random.Perm(64)[:1+random.IntN(32)]
			jobs, durations := make([]job, 40), map[string]time.Duration{}
			for index := range jobs {
				jobs[index] = job{name: fmt.Sprint(index), coreCount: 1 + random.IntN(12)}
				durations[jobs[index].name] = time.Duration(random.IntN(100)) * time.Second
			}
			var usedCores, finishedJobs sync.Map
			failedCount := scheduleJobs(jobs, cores, func([]int) {}, func(current job, assignedCores []int) bool {
				assert.Len(t, assignedCores, min(current.coreCount, len(cores)))
				assert.Subset(t, cores, assignedCores)
				for _, core := range assignedCores {
					_, isUsed := usedCores.Swap(core, true)
					assert.False(t, isUsed, "seed %d: two jobs use core %d", seed, core)
					defer usedCores.Delete(core)
				}
				time.Sleep(durations[current.name])
				_, isRepeated := finishedJobs.Swap(current.name, true)
				assert.False(t, isRepeated)
				return !strings.HasSuffix(current.name, "0")
			})
			assert.Equal(t, 4, failedCount)
			for _, current := range jobs {
				_, isFinished := finishedJobs.Load(current.name)
				assert.True(t, isFinished, "seed %d: job %s", seed, current.name)
			}
		})
	}
}

func TestLongestJobsStartFirstAndOthersAsSoonAsCoresAreFree(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		jobs, err := readJobs(strings.NewReader("short\t2\t\tx\nnew\t2\t\tx\nwide\t4\t\tx\nlong\t2\t\tx\nmedium\t2\t\tx\n"))
		require.NoError(t, err)
		durations := map[string]int{"long": 300, "medium": 100, "wide": 10, "short": 1}
		sortLongestFirst(jobs, durations)
		durations["new"] = 5
		var mutex sync.Mutex // protects startSeconds
		startedAt, startSeconds := time.Now(), map[string]float64{}
		scheduleJobs(jobs, []int{0, 1, 2, 3}, func([]int) {}, func(current job, _ []int) bool {
			mutex.Lock()
			startSeconds[current.name] = time.Since(startedAt).Seconds()
			mutex.Unlock()
			time.Sleep(time.Duration(durations[current.name]) * time.Second)
			return true
		})
		assert.Equal(t, map[string]float64{"long": 0, "medium": 0, "new": 100, "wide": 300, "short": 310}, startSeconds)
	})
}

func TestMalformedJobIsRefused(t *testing.T) {
	for _, line := range []string{"name\t4\ttrue", "name\t4\t\t", "name\t0\t\ttrue", "name\tx\t\ttrue", "name\t4\t(\ttrue"} {
		_, err := readJobs(strings.NewReader(line))
		assert.Error(t, err, line)
	}
}

// runOnLastCore returns the result of one job, and the report of its failure.
func runOnLastCore(t *testing.T, timeout time.Duration, expectedOutput, command string) (passed bool, report string) {
	current, err := parseJob("a job\t1\t" + expectedOutput + "\t" + command)
	require.NoError(t, err)
	cores, err := listCores()
	require.NoError(t, err)
	directory := t.TempDir()
	passed = runner{directory, timeout}.runJob(t.Context(), current, cores[len(cores)-1:],
		func(context.Context) bool { return false }) == verdictPassed
	durations, err := readDurations(filepath.Join(directory, durationsName))
	require.NoError(t, err)
	require.Contains(t, durations, "a job")
	content, err := os.ReadFile(filepath.Join(directory, failuresName))
	require.Equal(t, passed, os.IsNotExist(err))
	return passed, string(content)
}

func TestJobIsPinnedToItsCores(t *testing.T) {
	passed, report := runOnLastCore(t, time.Minute, `^Cpus_allowed_list:`,
		`grep -P "^Cpus_allowed_list:\s$`+coresVariable+`$" /proc/self/status`)
	assert.True(t, passed, report)
}

func TestFailedJobIsReportedWithItsOutputAndCommand(t *testing.T) {
	for command, cause := range map[string]string{
		"seq 41 42 >&2; echo passed; exit 3":   "exit status 3",
		"seq 41 42; echo passed; false | cat":  "exit status 1",
		"seq 41 42; echo passed; kill -9 $$":   "signal: killed",
		"seq 41 42; echo 'no test has passed'": "no test ran",
	} {
		passed, report := runOnLastCore(t, time.Minute, "^passed", command)
		assert.False(t, passed, command)
		for _, expected := range []string{"41\n42\n", cause, command} {
			assert.Contains(t, report, expected)
		}
	}
}

func TestJobFailsAtItsTimeoutAlthoughItExitsWithZero(t *testing.T) {
	passed, report := runOnLastCore(t, 200*time.Millisecond, "", "trap 'exit 0' TERM; sleep 600 & wait")
	assert.False(t, passed)
	assert.Contains(t, report, "deadline exceeded")
}

func TestLeakedProcessIsKilled(t *testing.T) {
	lockPath := filepath.Join(t.TempDir(), "lock")
	passed, report := runOnLastCore(t, time.Minute, "", "exec 9>'"+lockPath+"'; flock 9; sleep 600 &")
	require.True(t, passed, report)
	passed, report = runOnLastCore(t, time.Minute, "", "flock '"+lockPath+"' true")
	assert.True(t, passed, report)
}

func TestUsageCoversOnlyTheCoresOfTheJob(t *testing.T) {
	const content = "cpu  1 900 900 900 900 900 900 900 0 0\ncpu0 500 0 0 0 0 0 0 500 0 0\n" +
		"cpu1 100 10 20 7000 7000 30 40 50 0 0\ncpu12 200 0 0 0 0 0 0 50 0 0\nintr 1 2 3 4 5 6 7 8 9\n"
	usage := sumCoreTimes(parseTimesByCore(content), []int{1, 12}).
		formatUsage(coreTimes{busy: time.Second}, 2*time.Second)
	assert.Equal(t, "1.5 busy, 0.5 stolen", usage)
}
