package netem

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/galewright/galewright/internal/platform/clock"
)

func TestTasksFollowTheTimersOfTheirBatchAndOutlastTheShaper(t *testing.T) {
	config := newConfig(t, "", "")
	synctest.Test(t, func(t *testing.T) {
		shaper := newShaper(config)
		shaper.scheduler.tickInterval = 4 * time.Millisecond
		shaper.startScheduler(&memoryCore{})
		timers, events := shaper.WrapClock(clock.NewSystem()), make(chan string, 2)
		timers.AfterFunc(time.Millisecond, func() {
			shaper.Post(func() { shaper.Post(func() { events <- "task at " + timers.Now().String() }) })
		})
		timers.AfterFunc(2*time.Millisecond, func() { events <- "timer" })
		require.Equal(t, "timer", <-events)
		require.Equal(t, "task at 4ms", <-events)

		synctest.Wait()
		shaper.Post(func() { events <- "before Close" })
		require.NoError(t, shaper.Close())
		shaper.Post(func() { events <- "after Close" })
		require.Equal(t, "before Close", <-events)
		require.Equal(t, "after Close", <-events)
	})
}
