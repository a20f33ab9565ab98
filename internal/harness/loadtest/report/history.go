package report

import (
	"fmt"
	"io"

	"github.com/galewright/galewright/internal/harness/loadtest/history"
)

// EvaluateHistory returns the report on a complete history file.
func EvaluateHistory(input io.Reader) (*Report, error) {
	var results Results
	run, summary, err := history.Read(input, results.AddSession)
	if err != nil {
		return nil, err
	}
	return Build(run, &results, summary), nil
}

// WriteHistoryTimeline writes the detailed timeline of one session of a history file.
func WriteHistoryTimeline(output io.Writer, input io.Reader, sessionID string) error {
	found := false
	_, _, err := history.Read(input, func(run *history.Run, session *history.Session) error {
		if session.ID != sessionID {
			return nil
		}
		found = true
		return WriteDetailedTimeline(output, run, session)
	})
	if err == nil && !found {
		return fmt.Errorf("report: the history has no session %q", sessionID)
	}
	return err
}
