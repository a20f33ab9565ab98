package clock

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func readAt(counter *SleepCounter, monotonic, wall time.Duration) time.Duration {
	return counter.ReadTime(func() (time.Duration, time.Duration) { return monotonic, wall })
}

func TestTimeIncludesSleepAndNeverDecreases(t *testing.T) {
	var counter SleepCounter
	require.Equal(t, time.Second, readAt(&counter, time.Second, time.Second+time.Millisecond), "rounding")
	require.Equal(t, time.Minute, readAt(&counter, 2*time.Second, time.Minute), "sleep")
	require.Equal(t, time.Minute, readAt(&counter, 2*time.Second, -time.Hour), "backward step")
	require.Equal(t, 2*time.Minute, readAt(&counter, 2*time.Second, time.Minute-time.Hour), "sleep after the step")
}

func TestKernelDistinguishesWallClockStepFromSleep(t *testing.T) {
	var slept time.Duration
	counter := SleepCounter{readKernelTotal: func() time.Duration { return slept }}
	require.Equal(t, time.Second, readAt(&counter, time.Second, time.Hour))
	slept = time.Minute
	require.Equal(t, time.Second+slept, readAt(&counter, time.Second, time.Hour+slept))
}

func TestPreemptionBetweenClockReadsIsNotSleep(t *testing.T) {
	var counter SleepCounter
	wallTimes := []time.Duration{0, time.Second, 0, time.Second}
	counter.ReadTime(func() (monotonic, wall time.Duration) {
		wall, wallTimes = wallTimes[0], wallTimes[1:]
		return time.Second, wall
	})
	require.Equal(t, time.Second, readAt(&counter, time.Second, time.Second))
}
