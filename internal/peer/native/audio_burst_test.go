package native

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestAudioClockFollowsAGapFromTheSecondCaptureBuffer(t *testing.T) {
	const duration, unmutedAt = 20 * time.Millisecond, time.Minute
	for _, packetCount := range []time.Duration{2, 7, 25, 100} {
		var inferred audioClock
		inferred.advance(time.Second, duration)
		for index := range 3 * packetCount {
			now := unmutedAt + (index/packetCount+1)*packetCount*duration
			_, earliestAt := inferred.advance(now, duration)
			require.LessOrEqual(t, earliestAt, unmutedAt+index*duration, "packet %d in buffers of %d", index, packetCount)
			require.True(t, index < packetCount || earliestAt > unmutedAt, "packet %d in buffers of %d", index, packetCount)
		}
	}
}
