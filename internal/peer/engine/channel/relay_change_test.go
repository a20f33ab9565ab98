package channel_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestMoveToAnotherRelayFindsAFailedRegionAtOnce(t *testing.T) {
	for seed := range uint64(20) {
		n := newRegionalNetwork(seed, true)
		n.SetMediaRelay(n.Now(), "first")
		n.runFor(10*time.Second + n.DrawDuration(3*time.Second))
		dialCount := n.dialCount
		n.SetMediaRelay(n.Now(), "second")
		n.runFor(time.Second)
		require.Equal(t, dialCount, n.dialCount, "a socket that answers stays")
		n.dead = "c"
		n.SetMediaRelay(n.Now(), "third")
		require.NotEqual(t, "c", n.runFor(2*time.Second))
	}
}
