package report

import (
	"bytes"
	"fmt"
	"io"
	"slices"
	"strings"
	"text/tabwriter"
)

// WriteText writes the report for a terminal. It repeats the verdict last, where scrolling ends.
func (r *Report) WriteText(output io.Writer) error {
	var text bytes.Buffer
	fmt.Fprintf(&text, "%s\n%s\n", r.formatTitle(), r.formatVerdict())
	for _, current := range slices.Concat(r.listSummaryTables(), r.listDetailTables(), []table{termTable}) {
		fmt.Fprintf(&text, "\n%s\n", current.Title)
		columns := tabwriter.NewWriter(&text, 0, 0, 2, ' ', 0)
		for _, row := range append([][]string{current.Header}, current.Rows...) {
			fmt.Fprintf(columns, "  %s\n", strings.Join(row, "\t"))
		}
		columns.Flush()
		for _, note := range current.Notes {
			fmt.Fprintf(&text, "  - %s\n", note)
		}
	}
	fmt.Fprintf(&text, "\n%s\n\n%s\n", strings.Join(r.listFacts(), "\n"), r.formatVerdict())
	_, err := text.WriteTo(output)
	return err
}
