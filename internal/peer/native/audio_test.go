package native

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/galewright/galewright/internal/wire"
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

func TestPacketsAfterAGapAreDatedByTheEndOfTheirBurst(t *testing.T) {
	const duration, pausedAt = 20 * time.Millisecond, time.Hour
	for name, test := range map[string]struct {
		gap        time.Duration
		burstCount int
		// interruption follows half of the burst. maxHold bounds the wait after the burst.
		interruption, expectedAge, maxHold time.Duration
	}{
		"silence":                  {4 * time.Second, 1, 0, duration, duration / 2},
		"paused process":           {4 * time.Second, 200, 0, 4 * time.Second, 0},
		"interrupted burst":        {4 * time.Second, 200, 60 * time.Millisecond, 4 * time.Second, maxAudioLag},
		"device that dropped half": {4 * time.Second, 100, 0, 2 * time.Second, maxAudioLag},
		"pause beyond every bound": {time.Minute, 3000, 0, wire.MaxAudioDelay, 0},
	} {
		var queue audioQueue
		var timestamps []time.Duration
		send := func(_ time.Duration, packet wire.AudioPacket, _ time.Duration) {
			timestamps = append(timestamps, packet.CapturedAt)
		}
		require.True(t, queue.addPacket(pausedAt, nil, duration, send), name)
		now := pausedAt + test.gap
		for index := range test.burstCount {
			if index == test.burstCount/2 {
				now += test.interruption
			}
			queue.addPacket(now, nil, duration, send)
		}
		queue.releaseIfDue(now+test.maxHold, send)
		require.Len(t, timestamps, 1+int(test.expectedAge/duration), name)
		for index, capturedAt := range timestamps[1:] {
			require.Equal(t, pausedAt+test.gap-test.expectedAge+time.Duration(index)*duration, capturedAt, name)
		}
	}
}
