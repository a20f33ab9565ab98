package clock

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func readAt(counter *SleepCounter, monotonic, wall time.Duration) time.Duration {
	return counter.ReadTime(func() (time.Duration, time.Duration) { return monotonic, wall })
}

func TestForwardWallClockStepsArePossibleSleepAndDoNotMoveTime(t *testing.T) {
	var counter SleepCounter
	for _, step := range []struct {
		name                string
		wall, expectedSleep time.Duration
	}{
		{"rounding", time.Millisecond, 0},
		{"forward step", time.Minute, time.Minute},
		{"backward step", -time.Hour, time.Minute},
		{"second forward step", time.Minute - time.Hour, 2 * time.Minute},
	} {
		require.Equal(t, time.Second, readAt(&counter, time.Second, time.Second+step.wall), step.name)
		require.Equal(t, step.expectedSleep, counter.GetPossibleSleep(), step.name)
	}
}

func TestKernelDistinguishesWallClockStepFromSleep(t *testing.T) {
	var slept time.Duration
	counter := SleepCounter{readKernelTotal: func() time.Duration { return slept }}
	require.Equal(t, time.Second, readAt(&counter, time.Second, time.Hour))
	slept = time.Minute
	require.Equal(t, time.Second+slept, readAt(&counter, time.Second, time.Hour+slept))
	require.Zero(t, counter.GetPossibleSleep())
}

func TestPreemptionBetweenClockReadsIsNotSleep(t *testing.T) {
	var counter SleepCounter
	wallTimes := []time.Duration{0, time.Second, 0, time.Second}
	counter.ReadTime(func() (monotonic, wall time.Duration) {
		wall, wallTimes = wallTimes[0], wallTimes[1:]
		return time.Second, wall
	})
	require.Zero(t, counter.GetPossibleSleep())
}
