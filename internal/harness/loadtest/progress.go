package loadtest

import (
	"cmp"
	"fmt"
	"io"
	"log"
	"strings"
	"time"

	"github.com/galewright/galewright/internal/harness/loadtest/scenario"
	"github.com/galewright/galewright/internal/wire"
)

const (
	// joinProgressInterval and runProgressInterval are the periods of the progress lines.
	joinProgressInterval = 5 * time.Second
	runProgressInterval  = 2 * time.Second
)

// progressPrinter writes whole lines, so it is safe for concurrent use.
type progressPrinter struct{ *log.Logger }

func newProgressPrinter(output io.Writer) progressPrinter {
	return progressPrinter{log.New(cmp.Or(output, io.Discard), "", 0)}
}

func (p progressPrinter) printAt(instant time.Duration, text string) {
	p.Printf("%6.1f s  %s", instant.Seconds(), text)
}

func (p progressPrinter) printSample(instant time.Duration, s *sample) {
	var counts []string
	for status := range wire.Status(len(wire.Status_name)) {
		if count := s.statusCounts[status]; count > 0 {
			counts = append(counts, fmt.Sprint(count, " ", strings.ToLower(status.String())))
		}
	}
	text := "  " + strings.Join(counts, ", ")
	if len(s.sentBytes) > 0 {
		text = fmt.Sprintf("%-44s admissions %.0f/s, queue %.0f, relayed %.0f Mbit/s",
			text, s.values[admissionSeries], s.values[queueSeries], s.values[egressSeries])
	}
	p.printAt(instant, text)
}

// printEvents announces the link and peer events whose first occurrence is in interval.
func (p progressPrinter) printEvents(plan *scenario.Plan, interval scenario.Interval) {
	for _, event := range plan.Scenario.Events {
		if interval.Contains(event.At) && !event.Kind.IsNodeEvent() {
			p.printAt(event.At, fmt.Sprintf("%s: %s side of %s (%d sessions)",
				cmp.Or(string(event.Action), string(event.Kind)), event.Side, event.Target, len(plan.ListSessions(event.Target))))
		}
	}
}
