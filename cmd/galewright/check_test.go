//go:build !noharness

package main

import (
	"bytes"
	"io"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/galewright/galewright/internal/harness/loadtest/history"
	"github.com/galewright/galewright/internal/harness/loadtest/history/historytest"
)

// writeHistoryFile writes a history whose video freezes unreported from 10 s to
// freezeEnd. A nil summary leaves the file truncated.
func writeHistoryFile(t *testing.T, freezeEnd float64, summary *history.Summary) string {
	builder := historytest.NewBuilder()
	builder.DropFrames(10, freezeEnd)
	var content bytes.Buffer
	require.NoError(t, history.WriteRun(&content, builder.Run))
	require.NoError(t, history.WriteSession(&content, builder.Session))
	if summary != nil {
		require.NoError(t, history.WriteSummary(&content, summary))
	}
	path := filepath.Join(t.TempDir(), "history.jsonl")
	require.NoError(t, os.WriteFile(path, content.Bytes(), 0o600))
	return path
}

func runCheckCommand(arguments ...string) (exitCode int) {
	root := newRootCommand()
	root.SetArgs(append([]string{"check"}, arguments...))
	root.SetOut(io.Discard)
	if err := root.Execute(); err != nil {
		return getExitCode(err)
	}
	return 0
}

func TestCheckExitCodes(t *testing.T) {
	require.Equal(t, 0, runCheckCommand(writeHistoryFile(t, 10, &history.Summary{})))
	require.Equal(t, 1, runCheckCommand(writeHistoryFile(t, 15, &history.Summary{})))
	require.Equal(t, 2, runCheckCommand(writeHistoryFile(t, 10, nil)))
	require.Equal(t, 2, runCheckCommand(filepath.Join(t.TempDir(), "missing.jsonl")))
	require.Equal(t, 3, runCheckCommand(writeHistoryFile(t, 10, &history.Summary{GeneratorOverloaded: true})))
}

func TestCheckWritesAndComparesReports(t *testing.T) {
	historyPath := writeHistoryFile(t, 10, &history.Summary{})
	jsonPath, htmlPath := historyPath+".json", historyPath+".html"
	require.Equal(t, 0, runCheckCommand(historyPath, "--report", jsonPath))
	require.Equal(t, 0, runCheckCommand(historyPath, "--html", htmlPath, "--compare", jsonPath))
	page, err := os.ReadFile(htmlPath)
	require.NoError(t, err)
	require.Contains(t, string(page), "by policy")
	require.Equal(t, 2, runCheckCommand(historyPath, "--html", htmlPath, "--compare", htmlPath))
}
