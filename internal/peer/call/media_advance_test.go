package call_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/galewright/galewright/internal/server/registry"
	"github.com/galewright/galewright/internal/wire"
)

// advanceCounts counts the two kinds of Advance of an SFU's legs.
type advanceCounts struct{ mediaOnly, whole int }

// useMediaAdvance makes the SFU's present legs try AdvanceMedia after every event, and checks its bound on the delay of decisions.
func (h *sfuHost) useMediaAdvance() *advanceCounts {
	counts := new(advanceCounts)
	for _, l := range h.legs {
		decidedAt := h.Now()
		l.advance = func(now time.Duration) time.Duration {
			if deadline, isDone := l.leg.AdvanceMedia(now); isDone {
				counts.mediaOnly++
				require.LessOrEqual(h.cluster.t, deadline, decidedAt+100*time.Millisecond)
				return deadline
			}
			counts.whole, decidedAt = counts.whole+1, now
			return l.device.Advance(now)
		}
	}
	return counts
}

func TestSFUSkipsDecisionsOnlyForTheMediaOfHealthyLegs(t *testing.T) {
	forEachSeed(t, registry.Topology_TOPOLOGY_SFU, func(t *testing.T, c *cluster) {
		field, expert := c.startPair(office)
		startedAt, counts := c.Now(), c.findSFU(c.getCall().Sfu).useMediaAdvance()
		c.RunFor(5 * time.Second)
		require.Greater(t, counts.mediaOnly, counts.whole)
		require.LessOrEqual(t, expert.findLongestGap(startedAt), 400*time.Millisecond)
		expert.requireHealthySince(startedAt)
		expert.requireWholeChat(field)

		field.isOffline, expert.isOffline = true, true
		c.RunFor(3 * time.Second)
		*counts = advanceCounts{}
		c.RunFor(time.Second)
		require.Zero(t, counts.mediaOnly)

		field.isOffline, expert.isOffline = false, false
		c.RunFor(settlingTime)
		require.Equal(t, wire.Status_HEALTHY, expert.status.Status)
	})
}
