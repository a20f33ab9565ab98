// Package display prints the API's results as text for a terminal.
package display

import (
	"fmt"
	"io"
	"strconv"
	"strings"
	"text/tabwriter"
	"time"
)

// table accumulates aligned columns. A blank line starts a new set of columns.
type table struct{ text strings.Builder }

// addHeader starts a new set of columns, whose names are separated by spaces.
func (t *table) addHeader(names string) {
	if t.text.Len() > 0 {
		t.text.WriteString("\n")
	}
	t.text.WriteString(strings.ReplaceAll(names, " ", "\t") + "\n")
}

func (t *table) addRow(cells ...any) {
	formatted := make([]string, len(cells))
	for index, cell := range cells {
		formatted[index] = formatCell(cell)
	}
	t.text.WriteString(strings.Join(formatted, "\t") + "\n")
}

// formatCell quotes text with control characters, so that a peer cannot send escape sequences to the terminal.
func formatCell(cell any) string {
	if instant, isTime := cell.(time.Time); isTime {
		return instant.Format("2006-01-02T15:04:05.000Z07:00")
	}
	switch text := fmt.Sprint(cell); {
	case text == "" || text == "[]":
		return "-"
	case strings.ContainsFunc(text, func(character rune) bool { return !strconv.IsPrint(character) }):
		return strconv.Quote(text)
	default:
		return text
	}
}

// writeTable prints the rows that addRows adds.
func writeTable(output io.Writer, addRows func(*table)) error {
	var rows table
	addRows(&rows)
	writer := tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
	if _, err := io.WriteString(writer, rows.text.String()); err != nil {
		return err
	}
	return writer.Flush()
}
