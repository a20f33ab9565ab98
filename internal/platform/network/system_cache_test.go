package network

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/galewright/galewright/internal/platform/clock"
)

func TestNewSocketsDoNotWaitForASlowReadingOfTheSystem(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		readingDuration := time.Second
		cache := &stateCache{readState: func() systemState {
			time.Sleep(readingDuration)
			return systemState{readAt: time.Now()}
		}}
		first := cache.getStatePromptly()
		require.Equal(t, time.Now(), first.readAt, "the first reading has no substitute")

		time.Sleep(discoveryLifetime)
		startedAt := time.Now()
		for range 10 {
			require.Equal(t, first, cache.getStatePromptly())
		}
		require.Equal(t, slowReadingTimeout, time.Since(startedAt))
		require.Equal(t, startedAt.Add(time.Second), cache.getState().readAt)

		readingDuration = time.Millisecond
		time.Sleep(discoveryLifetime)
		refreshed := cache.getStatePromptly()
		require.Equal(t, time.Now(), refreshed.readAt)
	})
}

// newSlowAccess returns an Access whose readings take readingDuration. They list the uplink "eth0" first, and then "wlan0".
func newSlowAccess(readingDuration time.Duration) *Access {
	nextName := "eth0"
	return NewAccess(&Host{cache: &stateCache{readState: func() systemState {
		time.Sleep(readingDuration)
		uplinks := []Uplink{{Name: nextName}}
		nextName = "wlan0"
		return systemState{uplinks: uplinks, readAt: time.Now()}
	}}}, clock.NewSystem())
}

func TestOpeningAPathDoesNotWaitForASlowListingOfUplinks(t *testing.T) {
	for _, readingDuration := range []time.Duration{900 * time.Millisecond, time.Minute} {
		synctest.Test(t, func(t *testing.T) {
			access := newSlowAccess(readingDuration)
			defer access.WatchUplinks(func() {})()
			time.Sleep(uplinkPollInterval + readingDuration/2)

			// A new path starts a watch, and then lists the uplinks.
			startedAt := time.Now()
			access.WatchUplinks(func() {})()
			require.Equal(t, "eth0", access.ListUplinks()[0].Name)
			require.Equal(t, startedAt, time.Now())
			time.Sleep(readingDuration/2 + time.Millisecond)
			require.Equal(t, "wlan0", access.ListUplinks()[0].Name)
		})
	}
}

func TestChangeOfUplinksIsReportedAsSoonAsASlowReadingEnds(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const readingDuration = 2 * slowReadingTimeout
		access, names := newSlowAccess(readingDuration), make(chan string)
		defer access.WatchUplinks(func() { names <- access.ListUplinks()[0].Name })()
		startedAt := time.Now()
		require.Equal(t, "wlan0", <-names)
		require.Equal(t, uplinkPollInterval+readingDuration, time.Since(startedAt))
	})
}

func TestFirstSessionAfterAnIdlePeriodGetsCurrentUplinks(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		access := newSlowAccess(time.Second)
		require.Equal(t, "eth0", access.ListUplinks()[0].Name)
		time.Sleep(time.Minute)
		require.Equal(t, "wlan0", access.ListUplinks()[0].Name)
	})
}
