package main

import (
	"fmt"
	"os"
	"strings"
	"time"
)

// tickDuration is the unit of /proc/stat.
const tickDuration = 10 * time.Millisecond

// coreTimes are sums over some cores. Unlike a job's own CPU time, they include its orphans and other programs.
type coreTimes struct {
	busy time.Duration
	// stolen is the time for which the hypervisor did not run a core that had work.
	stolen time.Duration
}

// readCoreTimes returns zero times if /proc/stat is unreadable.
func readCoreTimes(cores []int) coreTimes {
	return sumCoreTimes(readTimesByCore(), cores)
}

// readStolenTimes returns the stolen time of each of the cores.
func readStolenTimes(cores []int) (stolenTimes []time.Duration) {
	timesByCore := readTimesByCore()
	for _, core := range cores {
		stolenTimes = append(stolenTimes, timesByCore[core].stolen)
	}
	return stolenTimes
}

func readTimesByCore() map[int]coreTimes {
	content, _ := os.ReadFile("/proc/stat")
	return parseTimesByCore(string(content))
}

func parseTimesByCore(content string) map[int]coreTimes {
	timesByCore := map[int]coreTimes{}
	for line := range strings.Lines(content) {
		var core int
		var user, nice, system, idle, iowait, irq, softirq, steal time.Duration
		_, err := fmt.Sscanf(line, "cpu%d %d %d %d %d %d %d %d %d",
			&core, &user, &nice, &system, &idle, &iowait, &irq, &softirq, &steal)
		// The line without a core number is the total.
		if err == nil && !strings.HasPrefix(line, "cpu ") {
			timesByCore[core] = coreTimes{
				busy: (user + nice + system + irq + softirq) * tickDuration, stolen: steal * tickDuration,
			}
		}
	}
	return timesByCore
}

func sumCoreTimes(timesByCore map[int]coreTimes, cores []int) (times coreTimes) {
	for _, core := range cores {
		times.busy += timesByCore[core].busy
		times.stolen += timesByCore[core].stolen
	}
	return times
}

// formatUsage returns the mean number of busy and of stolen cores in the period between earlier and t.
func (t coreTimes) formatUsage(earlier coreTimes, period time.Duration) string {
	return fmt.Sprintf("%.1f busy, %.1f stolen",
		float64(t.busy-earlier.busy)/float64(period), float64(t.stolen-earlier.stolen)/float64(period))
}
