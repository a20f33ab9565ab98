package recording_test

import (
	"math"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/galewright/galewright/internal/peer/recording"
)

func TestStatusSurvivesEncodingAndTruncatedOneIsRefused(t *testing.T) {
	status := recording.Status{
		IsRecording: true, Sequence: 3, Instance: math.MaxUint64 - 1, ClockOriginUs: -5, SettledUs: 1 << 40,
		Stored: []recording.StoredInterval{{IsSpeech: true, StartUs: 1, EndUs: 2}, {Track: 7, StartUs: 3, EndUs: 1 << 41}},
	}
	payload := status.Encode()
	parsed, err := recording.ParseStatus(payload)
	require.NoError(t, err)
	require.Equal(t, status, parsed)
	for _, size := range []int{0, 8, len(payload) - 1} {
		_, err = recording.ParseStatus(payload[:size])
		require.Error(t, err, "size %d", size)
	}
}
