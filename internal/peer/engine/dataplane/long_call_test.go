package dataplane_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// A queue that never empties becomes part of each call's base delay, and then grows by the target again.
func TestQueueOfACrowdedSiteDoesNotGrowOverMinutes(t *testing.T) {
	t.Parallel()
	site := buildCalls(11, 3, properties{Rate: 2400 * kbps, QueueBytes: 300_000, Delay: 40 * ms, Loss: 0.002})
	site.hasSpeech, site.keepsMinBitrate, site.minBitrate = true, true, 80*kbps
	s := newSimulation(t, 1)
	uplinks := site.buildUplinks(s)
	site.startSessions(s, uplinks)
	s.RunFor(6 * time.Minute)
	var queueDelays []float64
	s.ScheduleEvery(100*ms, func() { queueDelays = append(queueDelays, uplinks[0].up.GetQueueDelay().Seconds()) })
	s.RunFor(20 * time.Second)
	require.Less(t, computeMean(queueDelays), 0.05, "mean seconds of queue")
}
