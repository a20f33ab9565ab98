package main

import (
	"fmt"
	"os"
	"slices"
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
	content, _ := os.ReadFile("/proc/stat")
	return parseCoreTimes(string(content), cores)
}

func parseCoreTimes(content string, cores []int) (times coreTimes) {
	for line := range strings.Lines(content) {
		var core int
		var user, nice, system, idle, iowait, irq, softirq, steal time.Duration
		_, err := fmt.Sscanf(line, "cpu%d %d %d %d %d %d %d %d %d",
			&core, &user, &nice, &system, &idle, &iowait, &irq, &softirq, &steal)
		// The line without a core number is the total.
		if err == nil && !strings.HasPrefix(line, "cpu ") && slices.Contains(cores, core) {
			times.busy += (user + nice + system + irq + softirq) * tickDuration
			times.stolen += steal * tickDuration
		}
	}
	return times
}

// formatUsage returns the mean number of busy and of stolen cores in the period between earlier and t.
func (t coreTimes) formatUsage(earlier coreTimes, period time.Duration) string {
	return fmt.Sprintf("%.1f busy, %.1f stolen",
		float64(t.busy-earlier.busy)/float64(period), float64(t.stolen-earlier.stolen)/float64(period))
}
