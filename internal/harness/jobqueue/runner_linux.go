package main

import (
	"context"
	"errors"
	"fmt"
	"log"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"syscall"
	"time"
)

const (
	// durationsName gets a line for each job, in the format of readDurations.
	durationsName = "durations.tsv"
	// failuresName gets the output of each failed job, and the command that repeats it.
	failuresName = "failures.txt"
	// coresVariable tells a job its cores, separated by commas.
	coresVariable = "JOB_CORES"
	// unbufferedLogVariable names a file to which a job appends output that its test runner prints only later.
	unbufferedLogVariable = "JOB_UNBUFFERED_LOG"
)

var (
	nonWordPattern = regexp.MustCompile(`\W+`)
	// progressPattern matches the lines that go test -v prints for a test that has not failed.
	progressPattern = regexp.MustCompile(`(?m)^(=== (RUN|PAUSE|CONT)| *--- PASS:) .*\n`)
)

// runner executes jobs and records their results. It is safe for concurrent use.
type runner struct {
	outputDirectory string
	timeout         time.Duration
}

// verdict is the result of one start of a job.
type verdict int

const (
	verdictFailed verdict = iota
	verdictPassed
	// verdictAborted is that of a job that was stopped before it had passed or printed a failure.
	verdictAborted
)

// runJob aborts the job if waitForPause returns true while it runs.
func (r runner) runJob(ctx context.Context, current job, cores []int, waitForPause func(context.Context) bool) verdict {
	if ctx.Err() != nil {
		return verdictFailed
	}
	coreList := strings.ReplaceAll(strings.Trim(fmt.Sprint(cores), "[]"), " ", ",")
	startedAt, startTimes := time.Now(), readCoreTimes(cores)
	output, err := r.executeCommand(ctx, current, coreList, waitForPause)
	seconds := int(time.Since(startedAt).Round(time.Second).Seconds())
	usage := readCoreTimes(cores).formatUsage(startTimes, time.Since(startedAt))
	if errors.Is(err, errPaused) {
		log.Printf("stop %4d s  %s  [cores %s: %s]: %v", seconds, current.name, coreList, usage, errPaused)
		return verdictAborted
	}
	if err == nil && !current.expectedOutput.Match(output) {
		err = fmt.Errorf("no test ran: the output does not match %q", current.expectedOutput)
	}
	err = errors.Join(err, r.appendText(durationsName, fmt.Sprintf("%d\t%s\n", seconds, current.name)))
	if err == nil {
		log.Printf("ok   %4d s  %s  [cores %s: %s]", seconds, current.name, coreList, usage)
		return verdictPassed
	}
	log.Printf("FAIL %4d s  %s  [cores %s: %s]: %v", seconds, current.name, coreList, usage, err)
	report := fmt.Sprintf("=== Output of %s\n%s\n=== Failed: %[1]s: %[3]v\n=== Repeat it on %d cores with: %s\n\n",
		current.name, progressPattern.ReplaceAll(output, nil), err, len(cores), current.command)
	if err := r.appendText(failuresName, report); err != nil {
		log.Print(err, "\n", report)
	}
	return verdictFailed
}

// executeCommand returns the standard output and the standard error, which also stay in a log file.
func (r runner) executeCommand(
	ctx context.Context, current job, coreList string, waitForPause func(context.Context) bool,
) (output []byte, err error) {
	// With a file instead of a pipe, a leaked child process does not delay the end of the job.
	logFile, err := os.CreateTemp(
		r.outputDirectory, fmt.Sprintf("%.100s-*.log", nonWordPattern.ReplaceAllString(current.name, "-")),
	)
	if err != nil {
		return nil, err
	}
	defer logFile.Close()
	// A test binary has another working directory.
	unbufferedLogPath, err := filepath.Abs(logFile.Name() + ".unbuffered")
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, r.timeout)
	defer cancel()
	ctx, abort := context.WithCancelCause(ctx)
	defer abort(nil)
	go func() {
		if waitForPause(ctx) && !mayContainFailure(logFile.Name()) && !mayContainFailure(unbufferedLogPath) {
			abort(errPaused)
		}
	}()
	command := exec.CommandContext(ctx, "taskset", "-c", coreList, "bash", "-euo", "pipefail", "-c", current.command)
	command.Env = append(os.Environ(), coresVariable+"="+coreList, unbufferedLogVariable+"="+unbufferedLogPath)
	command.Stdout, command.Stderr = logFile, logFile
	command.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
	// A job that exits before its cancellation keeps its result.
	var cancelCause error
	command.Cancel = func() (err error) {
		if err = terminateJob(command.Process.Pid); err == nil {
			cancelCause = context.Cause(ctx)
		}
		return err
	}
	if err := command.Start(); err != nil {
		return nil, errors.Join(err, context.Cause(ctx))
	}
	runErr := command.Wait()
	// A leaked process would compete with the next job on these cores. The call fails if there is none.
	_ = syscall.Kill(-command.Process.Pid, syscall.SIGKILL)
	output, err = os.ReadFile(logFile.Name())
	return output, errors.Join(runErr, cancelCause, err)
}

func (r runner) appendText(name, text string) error {
	file, err := os.OpenFile(filepath.Join(r.outputDirectory, name), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o644)
	if err != nil {
		return err
	}
	_, err = file.WriteString(text)
	return errors.Join(err, file.Close())
}
