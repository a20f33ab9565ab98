// Package demo runs a short built-in load test and explains its outcome.
package demo

import (
	"context"
	_ "embed"
	"errors"
	"fmt"
	"io"
	"text/tabwriter"

	"github.com/galewright/galewright/internal/harness/loadtest"
	"github.com/galewright/galewright/internal/harness/loadtest/history"
	"github.com/galewright/galewright/internal/harness/loadtest/report"
	"github.com/galewright/galewright/internal/harness/loadtest/worker"
	"github.com/galewright/galewright/internal/wire"
)

//go:embed demo.yaml
var scenarioText []byte

// tracedSessionID is the session of the scenario's first group, which every fault hits.
const tracedSessionID = "s0"

const introduction = `Simulated peers send video and files over shaped, lossy links. Five faults follow.
A blackout needs a wait. Another route hides a new address and a dead uplink. A dead direct
route ends in a relay fallback, and a peer crash in a rejoin. A signaling node crashes too.

`

func newWorkload() worker.Workload {
	return worker.Workload{Scenario: scenarioText, Scale: 1, ByteScale: 1}
}

// Run writes progress, the outcome of a group call, one session's timeline and files, and the report to output.
// The report has GeneratorOverloaded set only if a check has failed as well.
func Run(ctx context.Context, output io.Writer) (*report.Report, error) {
	fmt.Fprint(output, introduction)
	result, err := loadtest.Run(ctx, loadtest.Options{
		Workload: newWorkload(), Progress: output,
		// At this load, timer wake-ups dominate a worker's CPU time, so a second worker only adds to it.
		WorkerCount: 1,
		KeepHistory: func(sessionID string) bool { return sessionID == tracedSessionID },
	})
	if err != nil {
		return nil, err
	}
	acceptHarmlessOverload(result.Report)
	fmt.Fprintln(output)
	if result.Report.Passed {
		if err := runGroupCall(ctx, output); err != nil {
			return nil, fmt.Errorf("group call: %w", err)
		}
	}
	traced := result.Histories[0]
	return result.Report, errors.Join(
		report.WriteTimeline(output, result.Run, traced), writeDigests(output, traced), result.Report.WriteText(output))
}

// acceptHarmlessOverload passes a run in which every check holds despite scheduling lag.
// The lag invalidates a load test's measurements, but the demo's result is only its checks.
func acceptHarmlessOverload(result *report.Report) {
	if result.GeneratorOverloaded && result.PassesChecks() {
		result.GeneratorOverloaded, result.Passed = false, true
		result.Run.Deviations = append(result.Run.Deviations,
			"this machine was overloaded, so the times above include its scheduling lag")
	}
}

func writeDigests(output io.Writer, session *history.Session) error {
	sourceDigests, receivedDigests := map[wire.TransferID]string{}, map[wire.TransferID]string{}
	for _, digest := range session.Digests {
		if digest.Received {
			receivedDigests[digest.Transfer] = digest.Hex
		} else {
			sourceDigests[digest.Transfer] = digest.Hex
		}
	}
	table := tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
	fmt.Fprintf(table, "\nCompleted files of session %s\n", session.ID)
	fmt.Fprintln(table, "offered\tbytes\tSHA-256 of the source\tSHA-256 on the receiver's disk")
	for _, offer := range session.Offers {
		if source, completed := sourceDigests[offer.Transfer]; completed {
			fmt.Fprintf(table, "%.1f s\t%d\t%.32s...\t%.32s...\n",
				offer.At.Seconds(), offer.Size, source, receivedDigests[offer.Transfer])
		}
	}
	fmt.Fprintln(table)
	return table.Flush()
}
