package network

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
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
