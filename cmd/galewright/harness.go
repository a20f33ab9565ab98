//go:build !noharness

package main

import (
	"errors"

	"github.com/spf13/cobra"

	"github.com/galewright/galewright/internal/harness/loadtest"
	"github.com/galewright/galewright/internal/harness/loadtest/report"
	"github.com/galewright/galewright/internal/harness/localcluster"
)

// exitInvalid is the exit code of a run that is invalid because the load generator lagged or lost a worker.
const exitInvalid = 3

func listHarnessCommands() []*cobra.Command {
	return []*cobra.Command{newDemoCommand(), newDevCommand(), newLoadtestCommand(), newCheckCommand()}
}

// runHarnessChild does not return if a load test or a local cluster has started this process.
func runHarnessChild() { loadtest.RunChildIfSelected() }

func isHarnessInputError(err error) bool {
	_, isLoadtestInput := errors.AsType[*loadtest.InputError](err)
	return isLoadtestInput || errors.Is(err, localcluster.ErrInvalidConfig)
}

// getVerdictError returns the error, with its exit code, of a run that did not pass.
func getVerdictError(result *report.Report) error {
	switch {
	case result.GeneratorOverloaded:
		return withExitCode(exitInvalid, errors.New("the generator was overloaded or paused, so the run is invalid: "+
			"lower --byte-scale or --scale, or use more cores"))
	case !result.Passed:
		return withExitCode(exitFailed, errors.New("an invariant, a promise or a floor does not hold"))
	}
	return nil
}
