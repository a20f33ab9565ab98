package main

import (
	"fmt"
	"time"

	"github.com/galewright/galewright/internal/harness/loadtest/scenario"
	"github.com/galewright/galewright/internal/harness/loadtest/trace"
	"github.com/galewright/galewright/internal/wire"
)

const (
	// endlessFileSize outlasts a measurement on every link but the traces, in bytes.
	endlessFileSize = 128 << 20
	warmUpTime      = 10 * time.Second
	measurementTime = 30 * time.Second
	traceTime       = 120 * time.Second
)

// getCapacity returns the initial rate of the field peer's uplink, in bytes per second.
func (b *testbed) getCapacity() float64 {
	return b.plan.Scenario.Links["field"].Capacity[scenario.Up].Kbps * 1000 / 8
}

func formatPercent(ratio float64) string { return fmt.Sprintf("%.1f%%", 100*ratio) }

// measureRates returns how fast each counter grows over duration, per second.
func measureRates(duration time.Duration, counters ...func() int64) []float64 {
	rates, startedAt := make([]float64, len(counters)), time.Now()
	for index, getCount := range counters {
		rates[index] = float64(getCount())
	}
	time.Sleep(duration)
	for index, getCount := range counters {
		rates[index] = (float64(getCount()) - rates[index]) / time.Since(startedAt).Seconds()
	}
	return rates
}

func measureSaved(b *testbed) (string, error) {
	uploads, err := b.startUploads(1, 2*endlessFileSize, warmUpTime)
	if err != nil {
		return "", err
	}
	// Saved bytes grow in steps of a second, so a longer window is needed for 1% precision.
	return formatPercent(measureRates(3*measurementTime, uploads[0].getSavedSize)[0] / b.getCapacity()), nil
}

// measureTrace includes the start of the transfer.
func measureTrace(b *testbed, capacities *trace.Trace) (string, error) {
	countBytes := func(instant time.Duration) int64 {
		return capacities.CountBefore(
			capacities.GetOffset(b.plan.Sites[0].TraceOffset)+instant,
		) * trace.OpportunityBytes
	}
	uploads, err := b.startUploads(1, min(countBytes(2*traceTime)-countBytes(0), wire.MaxFileSize), 0)
	if err != nil {
		return "", err
	}
	rates := measureRates(
		traceTime,
		uploads[0].getSavedSize,
		func() int64 { return countBytes(time.Since(b.startedAt)) },
	)
	return formatPercent(rates[0] / rates[1]), nil
}

// measureCompletion returns the bytes per second from the first call of SendFile until the
// sender knows that all files are published, or until timeout.
func measureCompletion(b *testbed, fileCount int, size int64, timeout time.Duration) (float64, error) {
	upload, err := b.connectFlow()
	if err != nil {
		return 0, err
	}
	startedAt := time.Now()
	if err := upload.sendFiles(fileCount, size); err != nil {
		return 0, err
	}
	err = b.waitUntil("all files are complete", func() bool {
		return upload.getCompletedSize() == int64(fileCount)*size || time.Since(startedAt) > timeout
	})
	return float64(upload.getCompletedSize()) / time.Since(startedAt).Seconds(), err
}

func measureSmallFiles(b *testbed) (string, error) {
	rate, err := measureCompletion(b, 1000, 50_000, traceTime)
	return formatPercent(rate / b.getCapacity()), err
}

func measureUnshaped(b *testbed) (string, error) {
	rate, err := measureCompletion(b, 1, *unshapedSize, caseTimeout)
	return fmt.Sprintf("%.0f Mbit/s", rate*8/1e6), err
}

// measureReportedGoodput compares the integral of the sender's reports with the size of a file, at 30% loss.
func measureReportedGoodput(b *testbed) (string, error) {
	const fileSize, reportLag = 10_000_000, 3 * time.Second
	c, err := b.connectCall(false)
	if err != nil {
		return "", err
	}
	b.changeLinks(func(state *scenario.LinkState) { state.Loss = 0.3 })
	if err := c.sendFiles(1, fileSize); err != nil {
		return "", err
	}
	reportedSize, sampledAt, incompleteAt := 0.0, time.Now(), time.Now()
	err = b.waitUntil("the file is complete", func() bool {
		reportedSize += float64(c.field.GetStatistics().SendGoodput) / 8 * time.Since(sampledAt).Seconds()
		if sampledAt = time.Now(); c.getCompletedSize() == 0 {
			incompleteAt = sampledAt
		}
		return time.Since(incompleteAt) > reportLag
	})
	return formatPercent(reportedSize / fileSize), err
}
