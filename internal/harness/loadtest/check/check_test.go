package check_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/galewright/galewright/internal/harness/loadtest/analysis"
	"github.com/galewright/galewright/internal/harness/loadtest/check"
	"github.com/galewright/galewright/internal/harness/loadtest/history/historytest"
)

const (
	field  = historytest.Field
	expert = historytest.Expert
)

type builder = historytest.Builder

// historyCase is a change to a healthy session.
type historyCase struct {
	name string
	// expectedMessage is part of a violation's message, or empty if the history is legal.
	expectedMessage string
	editHistory     func(b *builder)
}

func runCases(t *testing.T, invariant int, cases []historyCase) {
	for _, current := range cases {
		t.Run(current.name, func(t *testing.T) {
			b := historytest.NewBuilder()
			current.editHistory(b)
			session, err := analysis.Analyze(b.Run, b.Session)
			require.NoError(t, err)
			violations := check.FindViolations(session)
			if current.expectedMessage == "" {
				require.Empty(t, violations)
				return
			}
			require.Contains(t, fmt.Sprint(violations), current.expectedMessage)
			for _, violation := range violations {
				require.Equal(t, invariant, violation.Invariant, violation.Message)
			}
		})
	}
}
