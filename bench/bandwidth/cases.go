package main

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"

	"github.com/galewright/galewright/internal/harness/loadtest/trace"
)

// Typical uplinks of a site. Their queues hold half a second or more.
const (
	cellularPath = "rtt_ms: 85, jitter_ms: 20, loss: 0.01, loss_burst: 2, queue_bytes: 500000"
	cellularLink = "up_kbps: 4000, " + cellularPath
	leoLink      = "up_kbps: 8000, rtt_ms: 55, jitter_ms: 10, loss: 0.01, loss_burst: 2, queue_bytes: 500000"
	geoLink      = "up_kbps: 2000, rtt_ms: 615, jitter_ms: 20, loss: 0.005, queue_bytes: 300000"
)

const (
	fairnessSessionCount = 8
	blackoutSessionCount = 20
)

var unshapedCase = benchmarkCase{name: "Unshaped", comparesStock: true, measure: measureUnshaped}

// formatLink returns a link whose queue holds one round trip, and at least 100 ms.
func formatLink(kbps, roundTripMs int, loss float64) string {
	return fmt.Sprintf(
		"up_kbps: %d, rtt_ms: %d, loss: %g, queue_bytes: %d",
		kbps,
		roundTripMs,
		loss,
		kbps*max(roundTripMs, 100)/8,
	)
}

func listShapedCases() []benchmarkCase {
	cases := []benchmarkCase{
		{
			name:          "Saved, 20 Mbit/s, 60 ms, 1%",
			link:          formatLink(20_000, 60, 0.01),
			comparesStock: true,
			measure:       measureSaved,
		},
		{
			name:          "Saved, 10 Mbit/s, 600 ms, 1%",
			link:          formatLink(10_000, 600, 0.01),
			comparesStock: true,
			measure:       measureSaved,
		},
		{
			name:          "Saved, 5 Mbit/s, 100 ms, 5%",
			link:          formatLink(5000, 100, 0.05),
			comparesStock: true,
			measure:       measureSaved,
		},
		{
			name:          "Small files, 600 ms",
			link:          formatLink(10_000, 600, 0.01),
			comparesStock: true,
			measure:       measureSmallFiles,
		},
		{name: "Frame delay, cellular", link: cellularLink, sessionCount: 2, measure: measureFrameDelay},
		{name: "Frame delay, LEO", link: leoLink, sessionCount: 2, measure: measureFrameDelay},
		{name: "Frame delay, GEO", link: geoLink, sessionCount: 2, measure: measureFrameDelay},
		{
			name:         "Fairness, cellular",
			link:         cellularLink,
			sessionCount: fairnessSessionCount,
			siteSize:     fairnessSessionCount,
			measure:      measureFairness,
		},
		{
			name:         "Fairness, GEO",
			link:         geoLink,
			sessionCount: fairnessSessionCount,
			siteSize:     fairnessSessionCount,
			measure:      measureFairness,
		},
		{name: "Rise", link: "up_kbps: 1000, rtt_ms: 60, loss: 0.01", comparesStock: true, measure: measureRise},
		{name: "Reported goodput", link: formatLink(5000, 100, 0), measure: measureReportedGoodput},
	}
	for _, roundTripMs := range []int{60, 600} {
		cases = append(cases, benchmarkCase{
			name: fmt.Sprintf("Move, %d ms", roundTripMs), measure: measureMove,
			link: fmt.Sprintf("up_kbps: 5000, rtt_ms: %d, loss: 0.01", roundTripMs),
		}, benchmarkCase{
			name: fmt.Sprintf("Blackout, %d ms", roundTripMs), measure: measureBlackouts,
			link: formatLink(1000, roundTripMs, 0.01), sessionCount: blackoutSessionCount, comparesStock: true,
		})
	}
	for _, queueMs := range []int{30, 100, 500} {
		cases = append(cases, benchmarkCase{
			name:    fmt.Sprintf("Competitor, queue %d ms", queueMs),
			measure: measureCompetitor,
			link: fmt.Sprintf(
				"up_kbps: 10000, rtt_ms: 60, queue_bytes: %d",
				10_000*queueMs/8,
			),
			sessionCount: 2,
			siteSize:     2,
		})
	}
	return cases
}

func listTraceCases() ([]benchmarkCase, error) {
	if *traceDirectory == "" {
		return nil, nil
	}
	entries, err := os.ReadDir(*traceDirectory)
	if err != nil {
		return nil, err
	}
	var cases []benchmarkCase
	for _, entry := range entries {
		name := entry.Name()
		if !slices.Contains([]string{".up", ".down", ".bw"}, filepath.Ext(name)) {
			continue
		}
		library, err := trace.Load(*traceDirectory, []string{name})
		if err != nil {
			return nil, err
		}
		cases = append(cases, benchmarkCase{
			name: name, link: fmt.Sprintf("up_trace: %q, %s", name, cellularPath), traces: library, comparesStock: true,
			measure: func(b *testbed) (string, error) { return measureTrace(b, library[name]) },
		})
	}
	return cases, nil
}
