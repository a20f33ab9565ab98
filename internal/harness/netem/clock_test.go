package netem

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/galewright/galewright/internal/platform/clock"
)

func TestCallbacksRunAtTheNextTickAndCountAsLag(t *testing.T) {
	config := newConfig(t, "", "")
	synctest.Test(t, func(t *testing.T) {
		shaper := newShaper(config)
		shaper.scheduler.tickInterval = 4 * time.Millisecond
		shaper.startScheduler(&memoryCore{})
		timers, firedAt := shaper.WrapClock(clock.NewSystem()), make(chan time.Duration, 2)
		record := func() { firedAt <- timers.Now() }
		require.True(t, timers.AfterFunc(time.Millisecond, record).Stop())
		timer := timers.AfterFunc(time.Millisecond, record)
		require.True(t, timer.Reset(9*time.Millisecond))
		require.Equal(t, 12*time.Millisecond, <-firedAt)
		require.False(t, timer.Stop())
		require.Equal(t, 3*time.Millisecond, shaper.GetLag().Max)
		require.NoError(t, shaper.Close())
	})
}
