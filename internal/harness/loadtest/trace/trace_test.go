package trace

import (
	"math/rand/v2"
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

func TestGeneratedFadesPauseBothDirectionsOnlyAfterTheFirstFade(t *testing.T) {
	const firstFadeAt, duration = 20 * time.Second, 5 * time.Minute
	fades := Fades{UpRate: 1e6, DownRate: 2e6, MeanInterval: 15 * time.Second, MaxDuration: 20 * time.Second, MaxPause: 5 * time.Second}
	up, down := fades.Generate(rand.New(rand.NewPCG(1, 1)), firstFadeAt, duration)
	for generated, rate := range map[*Trace]float64{up: fades.UpRate, down: fades.DownRate} {
		require.Equal(t, duration, generated.GetPeriod())
		require.InEpsilon(t, rate, float64(generated.CountBefore(firstFadeAt))*OpportunityBytes*8/firstFadeAt.Seconds(), 0.4)
		pauseCount := 0
		for index := range generated.CountBefore(duration) {
			if start := generated.GetPosition(index); generated.GetPosition(index+1)-start > time.Second {
				require.Greater(t, start, firstFadeAt-time.Second)
				pauseCount++
			}
		}
		require.Greater(t, pauseCount, 5)
	}
}
