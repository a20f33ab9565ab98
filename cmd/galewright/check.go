//go:build !noharness

package main

import (
	"fmt"
	"os"

	"github.com/spf13/cobra"

	"github.com/galewright/galewright/internal/harness/loadtest/report"
)

func newCheckCommand() *cobra.Command {
	var outputs reportOutputs
	var sessionID string
	command := &cobra.Command{
		Use:   "check FILE.jsonl",
		Short: "Check a recorded history against the promises",
		Long: "Check a history that loadtest --history recorded. The exit code is 0 if every invariant and every\n" +
			"promise and floor expectation holds, 1 if one does not, 2 if the file is invalid or incomplete,\n" +
			"and 3 if the generator was overloaded.",
		Args: cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, args []string) error {
			input, err := os.Open(args[0])
			if err != nil {
				return withExitCode(exitBadInput, err)
			}
			defer input.Close()
			if sessionID != "" {
				return withExitCode(exitBadInput, report.WriteHistoryTimeline(command.OutOrStdout(), input, sessionID))
			}
			result, err := report.EvaluateHistory(input)
			if err != nil {
				return withExitCode(exitBadInput, fmt.Errorf("%s: %w", args[0], err))
			}
			if err := outputs.writeReport(command.OutOrStdout(), result); err != nil {
				return err
			}
			return getVerdictError(result)
		},
	}
	outputs.addFlags(command)
	command.Flags().StringVar(&sessionID, "timeline", "", "print the detailed timeline of the session with this `ID` instead of a verdict")
	return command
}
