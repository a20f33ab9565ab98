package trace

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestOpportunitiesRepeatWithThePeriod(t *testing.T) {
	directory := t.TempDir()
	require.NoError(t, os.WriteFile(filepath.Join(directory, "a.up"), []byte("\uFEFF0\r\n4\r\n\r\n4 \r\n10"), 0o600))
	library, err := Load(directory, []string{"a.up"})
	require.NoError(t, err)
	for index, expected := range []int64{0, 4, 4, 10, 10, 14, 14, 20} {
		require.Equal(t, expected, library["a.up"].GetPosition(int64(index)).Milliseconds())
	}
}

func TestErrorsNameTheCause(t *testing.T) {
	for text, expected := range map[string]string{
		"5\n\n4\n": `line 3: expected a 32-bit integer time of at least 5 ms, found "4"`,
		"1.5\n":    `line 1: expected a 32-bit integer`,
		"0\n":      "a time above 0 ms",
		"":         "a time above 0 ms",
	} {
		_, err := Parse(strings.NewReader(text))
		require.ErrorContains(t, err, expected)
	}
	_, err := Load("", []string{"a.up"})
	require.ErrorContains(t, err, "no trace directory")
}

func FuzzCountBeforeInvertsGetPosition(f *testing.F) {
	for _, microseconds := range []uint32{0, 1, 4000, 4001, 10_000, 10_001, 99_000} {
		f.Add("0\n4\n4\n10\n", microseconds)
	}
	f.Fuzz(func(t *testing.T, text string, microseconds uint32) {
		parsed, err := Parse(strings.NewReader(text))
		if err != nil {
			return
		}
		position := time.Duration(microseconds) * time.Microsecond
		count := parsed.CountBefore(position)
		require.GreaterOrEqual(t, parsed.GetPosition(count), position)
		if count > 0 {
			require.Less(t, parsed.GetPosition(count-1), position)
		}
	})
}
