package daemon

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestPathLimitTakesFractionsThatCarryMinimalVideo(t *testing.T) {
	for text, expected := range map[string]int64{"200": 200_000_000, "1.5": 1_500_000, "0.4": 400_000} {
		rate, err := parsePathMegabits(text)
		require.NoError(t, err)
		require.Equal(t, expected, rate)
	}
	for _, text := range []string{"0.39", "0", "1e30", "NaN", "1,5"} {
		_, err := parsePathMegabits(text)
		require.ErrorContains(t, err, "expected a number from 0.4", text)
	}
}
