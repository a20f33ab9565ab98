//go:build !noharness

package main

import (
	"bytes"
	"errors"
	"io"
	"os"

	"github.com/spf13/cobra"

	"github.com/galewright/galewright/internal/harness/loadtest/report"
)

// reportOutputs holds the flags that select the files written for a report.
type reportOutputs struct {
	jsonPath, htmlPath string
	comparedReports    []*report.Report
}

func (o *reportOutputs) addFlags(command *cobra.Command) {
	command.Flags().StringVar(&o.jsonPath, "report", "", "write the report as JSON to `FILE`")
	command.Flags().StringVar(&o.htmlPath, "html", "", "write the report as a self-contained page with plots to `FILE`")
	command.Flags().Func("compare", "overlay the JSON report `FILE` of another policy in the page (repeatable)",
		func(path string) error {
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
