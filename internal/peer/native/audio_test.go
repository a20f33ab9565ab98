package native

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestAudioClockNeverDatesAQueuedPacketLate(t *testing.T) {
	const duration = 20 * time.Millisecond
	for seed := range uint64(100) {
		random := rand.New(rand.NewPCG(seed, 0))
		var inferred audioClock
		origin := time.Hour
		// The first packet is late by an unknown time, which the first punctual one reveals.
		now, isCalibrated := origin+time.Duration(random.IntN(90))*time.Millisecond, false
		for index := range 500 {
			startedAt := origin + time.Duration(index)*duration
			if now = max(now, startedAt+duration); index > 10 && random.IntN(50) == 0 && now == startedAt+duration {
				now += time.Duration(random.IntN(1000)) * time.Millisecond
			}
			isCalibrated = isCalibrated || now == startedAt+duration
			capturedAt, earliestAt := inferred.advance(now, duration)
			require.Less(t, capturedAt, now+maxAudioLag)
			require.True(t, !isCalibrated || earliestAt <= startedAt, "seed %d, packet %d", seed, index)
		}
	}
}

func TestAudioClockFollowsAGapFromTheSecondPacket(t *testing.T) {
	const duration = 20 * time.Millisecond
	var inferred audioClock
	inferred.advance(time.Second, duration)
	capturedAt, _ := inferred.advance(time.Minute, duration)
	require.Equal(t, time.Minute-duration, capturedAt)
	capturedAt, earliestAt := inferred.advance(time.Minute+duration, duration)
	require.Equal(t, [2]time.Duration{time.Minute, time.Minute}, [2]time.Duration{capturedAt, earliestAt})
}
