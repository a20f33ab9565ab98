package main

import (
	"context"
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestJobsWaitForAQuietHostUntilTheDeadline(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var times coreTimes
		var contendedUntil time.Time
		advanceHost := func(cores []int, duration time.Duration) {
			demanded := duration * time.Duration(len(cores))
			if time.Now().Before(contendedUntil) {
				times.stolen += demanded / 4
				demanded -= demanded / 4
			}
			times.busy += demanded
			time.Sleep(duration)
		}
		gate := contentionGate{
			deadline: time.Now().Add(10 * time.Minute), readTimes: func() coreTimes { return times }, loadCores: advanceHost,
		}
		cores := []int{0, 1, 2, 3}
		measureDelayAfterJob := func(contentionDuration time.Duration) time.Duration {
			contendedUntil = time.Now().Add(contentionDuration)
			advanceHost(cores, time.Minute)
			readyAt := time.Now()
			gate.waitUntilQuiet(t.Context(), cores)
			return time.Since(readyAt)
		}

		assert.Zero(t, measureDelayAfterJob(0))
		assert.Equal(t, 2*time.Minute+probeDuration, measureDelayAfterJob(3*time.Minute))
		assert.Zero(t, measureDelayAfterJob(0))
		assert.Positive(t, measureDelayAfterJob(time.Hour))
		assert.Equal(t, gate.deadline, time.Now())
		assert.Zero(t, measureDelayAfterJob(time.Hour))
	})
}

func TestOnlyAbortedJobStartsAgain(t *testing.T) {
	for name, test := range map[string]struct {
		pauseCount, expectedStartCount int
		timeout                        time.Duration
	}{
		"no pause":          {0, 1, time.Hour},
		"two pauses":        {2, 3, time.Hour},
		"too many pauses":   {100, maxAbortCount + 1, time.Hour},
		"past the deadline": {2, 1, 0},
	} {
		for _, expected := range []verdict{verdictPassed, verdictFailed} {
			startCount, probeCount := 0, 0
			gate := contentionGate{
				deadline: time.Now().Add(test.timeout), isQuiet: true, loadCores: func([]int, time.Duration) { probeCount++ },
				readTimes: func() coreTimes { return coreTimes{busy: time.Duration(probeCount) * minSampleDuration} },
				waitForPause: func(ctx context.Context, _ []int) bool {
					return ctx.Err() == nil && startCount <= test.pauseCount
				},
			}
			result := gate.runToVerdict(t.Context(), nil, func(waitForPause func(context.Context) bool) verdict {
				if startCount++; waitForPause(t.Context()) {
					return verdictAborted
				}
				return expected
			})
			assert.Equal(t, expected, result, name)
			assert.Equal(t, test.expectedStartCount, startCount, name)
			assert.Equal(t, startCount-1, probeCount, name)
		}
	}
}

func TestPauseNeedsEnoughStolenTimeOnOneCoreInOneWindow(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		startedAt := time.Now()
		assert.True(t, waitForPause(t.Context(), func() []time.Duration {
			elapsed := time.Since(startedAt)
			return []time.Duration{elapsed / 3, elapsed/3 + elapsed/time.Minute*200*time.Millisecond}
		}))
		assert.Equal(t, time.Minute, time.Since(startedAt))
	})
}

// runWithPause reports a pause once the command has created the file $marker.
func runWithPause(t *testing.T, command string) verdict {
	markerPath := filepath.Join(t.TempDir(), "marker")
	current, err := parseJob("a job\t1\t\tmarker='" + markerPath + "'; " + command)
	require.NoError(t, err)
	cores, err := listCores()
	require.NoError(t, err)
	return runner{t.TempDir(), time.Minute}.runJob(t.Context(), current, cores, func(ctx context.Context) bool {
		for ; ctx.Err() == nil; time.Sleep(10 * time.Millisecond) {
			if _, err := os.Stat(markerPath); err == nil {
				return true
			}
		}
		return false
	})
}

func TestPauseAbortsJobAndWaitsForItsOtherProcessGroups(t *testing.T) {
	exitPath := filepath.Join(t.TempDir(), "exit")
	command := `setsid bash -c "touch '$marker'; while kill -0 $$; do sleep 0.1; done; touch '` + exitPath + `'" & wait`
	assert.Equal(t, verdictAborted, runWithPause(t, command))
	assert.FileExists(t, exitPath)
}

func TestPauseKeepsFailureThatJobHasPrinted(t *testing.T) {
	assert.Equal(t, verdictFailed, runWithPause(t, `echo '    --- FAIL: TestA'; touch "$marker"; sleep 1; exit 1`))
}

// copyPinScript returns a copy of .ci/pin with an output directory of its own.
func copyPinScript(t *testing.T) (scriptPath string) {
	root := t.TempDir()
	require.NoError(t, os.CopyFS(filepath.Join(root, ".ci"), os.DirFS("../../../.ci")))
	require.NoError(t, os.MkdirAll(filepath.Join(root, "bin", "ci"), 0o700))
	return filepath.Join(root, ".ci", "pin")
}

// The pipe stands for "go test", which withholds a package's output while an earlier package runs.
func TestPauseKeepsFailureThatTestRunnerHasNotPrinted(t *testing.T) {
	command := "bash '" + copyPinScript(t) + `' false | cat >/dev/null || touch "$marker"; sleep 1; exit 1`
	assert.Equal(t, verdictFailed, runWithPause(t, command))
}

func TestOnlyPackageThatHasPassedIsSkippedInLaterStart(t *testing.T) {
	runPackage := "bash '" + copyPinScript(t) + "' "
	assert.Equal(t, verdictFailed, runWithPause(t, runPackage+"false | cat"))
	assert.Equal(t, verdictFailed, runWithPause(t, runPackage+"false | cat"))
	assert.Equal(t, verdictPassed, runWithPause(t, runPackage+"true | cat"))
	assert.Equal(t, verdictPassed, runWithPause(t, runPackage+"false | cat"))
	assert.Equal(t, verdictFailed, runWithPause(t, "cd ..; "+runPackage+"false | cat"))
}
