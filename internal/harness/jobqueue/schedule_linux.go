package main

import "slices"

// scheduleJobs calls run for each job, concurrently and with disjoint cores, and waits for all calls. Jobs start in
// their order, so those that need few cores never starve one that needs many. A job that needs more cores than exist
// gets all. No job starts while waitForStart runs, which gets the cores of the next one.
func scheduleJobs(
	jobs []job, cores []int, waitForStart func(cores []int), run func(current job, cores []int) (passed bool),
) (failedCount int) {
	type completion struct {
		cores  []int
		passed bool
	}
	completions := make(chan completion)
	freeCores := slices.Clone(cores)
	waitForCores := func(coreCount int) {
		for len(freeCores) < coreCount {
			completed := <-completions
			freeCores = append(freeCores, completed.cores...)
			if !completed.passed {
				failedCount++
			}
		}
	}
	for _, current := range jobs {
		coreCount := min(current.coreCount, len(cores))
		waitForCores(coreCount)
		// Cores with adjacent numbers tend to share caches.
		slices.Sort(freeCores)
		assignedCores := slices.Clone(freeCores[:coreCount])
		freeCores = freeCores[coreCount:]
		waitForStart(assignedCores)
		go func() { completions <- completion{assignedCores, run(current, assignedCores)} }()
	}
	waitForCores(len(cores))
	return failedCount
}
