package main

import (
	"bufio"
	"cmp"
	"fmt"
	"io"
	"os"
	"regexp"
	"slices"
	"strconv"
	"strings"
)

// defaultSeconds is the assumed duration of a job that no earlier run has measured. It exceeds that of most jobs,
// so that a new long job does not start last.
const defaultSeconds = 60

type job struct {
	name      string
	coreCount int
	// expectedOutput shows that the command has done its work. A test runner also exits with 0 if it selects no test.
	expectedOutput *regexp.Regexp
	command        string
}

func readJobs(input io.Reader) (jobs []job, err error) {
	lines := bufio.NewScanner(input)
	for lines.Scan() {
		current, err := parseJob(lines.Text())
		if err != nil {
			return nil, fmt.Errorf("job %q: %w", lines.Text(), err)
		}
		jobs = append(jobs, current)
	}
	return jobs, lines.Err()
}

func parseJob(line string) (job, error) {
	fields := strings.Split(line, "\t")
	if len(fields) != 4 || fields[3] == "" {
		return job{}, fmt.Errorf("%d fields, expected a name, a core count, a pattern and a command", len(fields))
	}
	coreCount, err := strconv.Atoi(fields[1])
	if err != nil || coreCount < 1 {
		return job{}, fmt.Errorf("the core count is %q, expected a positive integer", fields[1])
	}
	expectedOutput, err := regexp.Compile("(?m)" + fields[2])
	return job{name: fields[0], coreCount: coreCount, expectedOutput: expectedOutput, command: fields[3]}, err
}

// readDurations returns seconds by job name, from lines with these two fields and a tab between them.
func readDurations(path string) (map[string]int, error) {
	content, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	durations := map[string]int{}
	for line := range strings.Lines(string(content)) {
		seconds, name, _ := strings.Cut(strings.TrimSpace(line), "\t")
		if durations[name], err = strconv.Atoi(seconds); err != nil {
			return nil, fmt.Errorf("%s: %w", path, err)
		}
	}
	return durations, nil
}

func sortLongestFirst(jobs []job, durations map[string]int) {
	getSeconds := func(current job) int {
		if seconds, isKnown := durations[current.name]; isKnown {
			return seconds
		}
		return defaultSeconds
	}
	slices.SortStableFunc(jobs, func(a, b job) int { return cmp.Compare(getSeconds(b), getSeconds(a)) })
}
