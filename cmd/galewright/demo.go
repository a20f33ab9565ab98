//go:build !noharness

package main

import (
	"fmt"

	"github.com/spf13/cobra"

	"github.com/galewright/galewright/internal/harness/demo"
)

func newDemoCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "demo",
		Short: "Stall calls and transfers on a local cluster and show them recover, in about a minute",
		Long: "Stall calls and transfers on a local cluster and show them recover, in about a minute.\n\n" +
			"The exit code is 0 if every promise holds, 1 if not, and 3 if a check failed on an overloaded machine.",
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			result, err := demo.Run(command.Context(), command.OutOrStdout())
			if err != nil {
				return err
			}
			if result.GeneratorOverloaded {
				return withExitCode(exitInvalid, fmt.Errorf(
					"this machine was overloaded (timers ran up to %.0f ms late), so the failed checks are inconclusive: run the demo again with one CPU core idle",
					result.SchedulingLagMaxMs))
			}
			return getVerdictError(result)
		},
	}
}
