package history_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/galewright/galewright/internal/harness/loadtest/history"
	"github.com/galewright/galewright/internal/harness/loadtest/history/historytest"
)

func encodeFile(t *testing.T) (string, *history.Session) {
	b := historytest.NewBuilder()
	b.CapturesMs, b.Decodes = b.CapturesMs[:3], b.Decodes[:3]
	var file strings.Builder
	require.NoError(t, history.WriteRun(&file, b.Run))
	require.NoError(t, history.WriteSession(&file, b.Session))
	require.NoError(t, history.WriteSummary(&file, &history.Summary{}))
	return file.String(), b.Session
}

func readSessions(file string) (sessions []*history.Session, err error) {
	_, _, err = history.Read(strings.NewReader(file), func(_ *history.Run, session *history.Session) error {
		sessions = append(sessions, session)
		return nil
	})
	return sessions, err
}

func TestFileRoundTrip(t *testing.T) {
	file, expected := encodeFile(t)
	for _, variant := range []string{
		file, strings.TrimSpace(file), "\ufeff" + strings.ReplaceAll(file, "\n", "\r\n\r\n"),
	} {
		sessions, err := readSessions(variant)
		require.NoError(t, err)
		require.Equal(t, []*history.Session{expected}, sessions)
	}
}

func TestEveryTruncationIsInvalid(t *testing.T) {
	file, _ := encodeFile(t)
	for length := range len(file) - 1 {
		_, err := readSessions(file[:length])
		require.ErrorIs(t, err, history.ErrInvalid, "length %d", length)
	}
}

func TestInconsistentFiles(t *testing.T) {
	file, _ := encodeFile(t)
	lines := strings.SplitAfter(file, "\n")
	for expected, variant := range map[string]string{
		"found version 2":            strings.Replace(file, `"version":1`, `"version":2`, 1),
		"has 0 sessions, expected 1": lines[0] + lines[2],
		`duplicate session "s0"`:     lines[0] + lines[1] + lines[1] + lines[2],
		"follows the summary":        file + lines[1],
		"names instance 7":           strings.Replace(file, `"instance":1`, `"instance":7`, 1),
		"follows one at":             strings.Replace(file, `"at":-1000000000`, `"at":5`, 1),
		"session_count is 0":         strings.Replace(lines[0], `"session_count":1`, `"session_count":0`, 1) + lines[2],
	} {
		_, err := readSessions(variant)
		require.ErrorContains(t, err, expected)
	}
}
