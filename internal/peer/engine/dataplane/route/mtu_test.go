package route

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// A full queue can look like a black hole, and then also drops the probes of the base size.
func TestArrivalOfALostSizeUnblocksTheRoute(t *testing.T) {
	search := newMTUSearch(0)
	lostSize := search.baseSize - 50
	for _, size := range []int{search.size, lostSize} {
		for range blackHoleCount {
			search.handleLoss(0, size)
		}
		require.True(t, search.detectBlackHole(0))
	}
	search.handleArrival(0, lostSize-1)
	require.True(t, search.isBlocked)
	search.handleArrival(0, lostSize)
	require.False(t, search.isBlocked)
}
