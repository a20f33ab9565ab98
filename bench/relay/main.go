//go:build linux

// Command relay benchmarks the TURN relay beside coturn, on loopback:
//
//	go run ./bench/relay -first-cpu 0
//
// It uses eight CPUs from -first-cpu on, and needs taskset and coturn's turnserver.
// Servers are measured alternately. Each cell is a median, its range, and its ratio
// to the first server.
package main

import (
	"flag"
	"fmt"
	"log"
	"regexp"
	"slices"
	"strings"
	"time"

	"github.com/galewright/galewright/internal/platform/percentile"
)

const (
	cpuCount        = 8
	senderCount     = 4
	allocationCount = 1000
)

var (
	firstCPU      = flag.Int("first-cpu", 0, "first of the eight CPUs to use")
	serverNames   = flag.String("servers", "coturn,galewright", "servers to compare: coturn, "+strings.Join(listVariants(), ", "))
	casePattern   = flag.String("run", "", "regular expression that selects cases")
	repeatCount   = flag.Int("repeats", 3, "measurements per server and case")
	trialDuration = flag.Duration("trial", time.Second, "length of one trial")
	fixedRate     = flag.Float64("rate", 30_000, "packets per second in the CPU, memory and allocation cases")
	verbose       = flag.Bool("v", false, "log every trial")
	childConfig   = flag.String("serve", "", "internal: run a relay with this JSON configuration")
)

func main() {
	flag.Parse()
	run := runCases
	if *childConfig != "" {
		run = serveRelay
	}
	if err := run(); err != nil {
		log.Fatal(err)
	}
}

func runCases() error {
	selector, err := regexp.Compile(*casePattern)
	if err != nil {
		return err
	}
	names := strings.Split(*serverNames, ",")
	fmt.Printf("| Case | %s |\n|%s\n", strings.Join(names, " | "), strings.Repeat("---|", len(names)+1))
	for _, c := range listCases() {
		if !selector.MatchString(c.name) {
			continue
		}
		samples := make([][]float64, len(names))
		for range max(*repeatCount, 1) {
			for index, name := range names {
				sample, err := c.measureServer(name)
				if err != nil {
					return fmt.Errorf("%s: %s: %w", c.name, name, err)
				}
				samples[index] = append(samples[index], sample)
			}
		}
		printRow(c.name, samples)
	}
	return nil
}

func printRow(name string, samples [][]float64) {
	fmt.Printf("| %s |", name)
	for index, values := range samples {
		median := percentile.Compute(values, 50)
		fmt.Printf(" %.1f (%.1f-%.1f)", median, slices.Min(values), slices.Max(values))
		if index > 0 {
			fmt.Printf(" %.2fx", median/percentile.Compute(samples[0], 50))
		}
		fmt.Print(" |")
	}
	fmt.Println()
}
