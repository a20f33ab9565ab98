// Command jobqueue runs shell commands, longest first, each on cores that no other command uses. .ci/run calls it.
//
// Each line of the standard input is a job, with four fields that tabs separate: its name, its core count, a regular
// expression that its output must match, and its bash command. The cores are those of jobqueue's affinity mask.
//
// Every job gets one verdict, also after another has failed. The exit code is 1 if any job has failed.
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"log"
	"os"
	"os/signal"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

var (
	durationsPath   = flag.String("durations", "", "file with the durations of an earlier run, which order the jobs")
	outputDirectory = flag.String("output", "", "existing directory for the logs, "+durationsName+" and "+failuresName)
	jobTimeout      = flag.Duration("timeout", 45*time.Minute, "time after which a job is terminated, and fails")

	contentionTimeout = flag.Duration("contention-timeout", 0,
		"time from the start in which jobs wait, or are aborted, while the hypervisor steals CPU time")
)

func main() {
	flag.Parse()
	log.SetFlags(log.Ltime)
	if err := runQueue(); err != nil {
		log.Fatal(err)
	}
}

func runQueue() error {
	jobs, jobsErr := readJobs(os.Stdin)
	durations, durationsErr := readDurations(*durationsPath)
	cores, coresErr := listCores()
	if err := errors.Join(jobsErr, durationsErr, coresErr); err != nil {
		return err
	}
	sortLongestFirst(jobs, durations)
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	runner := runner{outputDirectory: *outputDirectory, timeout: *jobTimeout}
	gate := contentionGate{
		deadline: time.Now().Add(*contentionTimeout), sampleStart: readCoreTimes(cores),
		readTimes: func() coreTimes { return readCoreTimes(cores) }, loadCores: loadCores,
		waitForPause: func(ctx context.Context, cores []int) bool {
			return waitForPause(ctx, func() []time.Duration { return readStolenTimes(cores) })
		},
	}
	waitForStart := func(cores []int) { gate.waitUntilQuiet(ctx, cores) }
	failedCount := scheduleJobs(jobs, cores, waitForStart, func(current job, cores []int) bool {
		return gate.runToVerdict(ctx, cores, func(waitForPause func(context.Context) bool) verdict {
			return runner.runJob(ctx, current, cores, waitForPause)
		}) == verdictPassed
	})
	if failedCount > 0 {
		return fmt.Errorf("%d of %d jobs failed", failedCount, len(jobs))
	}
	return nil
}

// listCores returns the cores of the process's affinity mask, in ascending order.
func listCores() (cores []int, err error) {
	var mask unix.CPUSet
	if err := unix.SchedGetaffinity(0, &mask); err != nil {
		return nil, fmt.Errorf("read the affinity mask: %w", err)
	}
	for core := 0; len(cores) < mask.Count(); core++ {
		if mask.IsSet(core) {
			cores = append(cores, core)
		}
	}
	return cores, nil
}
