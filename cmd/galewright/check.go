package main

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"os"

	"github.com/spf13/cobra"

	"github.com/galewright/galewright/internal/loadtest/report"
)

func init() { registerCommand(newCheckCommand) }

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

// reportOutputs holds the flags that select the files written for a report.
type reportOutputs struct {
	jsonPath, htmlPath string
	comparedReports    []*report.Report
}

func (o *reportOutputs) addFlags(command *cobra.Command) {
	command.Flags().StringVar(&o.jsonPath, "report", "", "write the report as JSON to `FILE`")
	command.Flags().StringVar(&o.htmlPath, "html", "", "write the report as a self-contained page with plots to `FILE`")
	command.Flags().Func("compare", "overlay the JSON report `FILE` of another policy in the page (repeatable)", func(path string) error {
		content, err := os.ReadFile(path)
		if err != nil {
			return err
		}
		other, err := report.ReadJSON(bytes.NewReader(content))
		o.comparedReports = append(o.comparedReports, other)
		return err
	})
}

// writeReport prints the text form and writes the selected files.
func (o *reportOutputs) writeReport(stdout io.Writer, result *report.Report) error {
	return errors.Join(
		result.WriteText(stdout),
		writeReportFile(o.jsonPath, result.WriteJSON),
		writeReportFile(o.htmlPath, func(output io.Writer) error { return result.WriteHTML(output, o.comparedReports...) }))
}

func writeReportFile(path string, write func(io.Writer) error) error {
	if path == "" {
		return nil
	}
	var content bytes.Buffer
	if err := write(&content); err != nil {
		return err
	}
	return withExitCode(exitBadInput, os.WriteFile(path, content.Bytes(), 0o644))
}

// getVerdictError returns the error, with its exit code, of a run that did not pass.
func getVerdictError(result *report.Report) error {
	switch {
	case result.GeneratorOverloaded:
		return withExitCode(exitOverloaded, errors.New("the generator was overloaded, so the run is invalid"))
	case !result.Passed:
		return withExitCode(exitFailed, errors.New("an invariant, a promise or a floor does not hold"))
	}
	return nil
}
