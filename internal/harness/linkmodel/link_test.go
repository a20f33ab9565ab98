package linkmodel

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/galewright/galewright/internal/harness/virtualtime"
)

// The tests of package netem cover traces, burst loss, jitter, reordering and the MTU.

func TestQueueDelaysAndOverflows(t *testing.T) {
	scheduler := virtualtime.NewScheduler(1)
	link := NewLink(scheduler, Properties{Rate: 8_000_000, QueueBytes: 3000, Delay: 50 * time.Millisecond})
	var arrivals []int64
	for range 5 {
		link.SendPacket(1000, func() { arrivals = append(arrivals, scheduler.Now().Milliseconds()) })
	}
	require.Equal(t, 3*time.Millisecond, link.GetQueueDelay())
	scheduler.RunFor(time.Second)
	require.Equal(t, []int64{51, 52, 53}, arrivals)
	require.Equal(t, Counters{PacketCount: 5, SentBytes: 5000, OverflowCount: 2}, link.GetCounters())
}

func TestOutageDropsQueuedButNotDepartedPackets(t *testing.T) {
	scheduler := virtualtime.NewScheduler(1)
	link := NewLink(scheduler, Properties{Rate: 8_000_000, QueueBytes: 5000, Delay: 50 * time.Millisecond})
	arrivalCount := 0
	for range 5 {
		link.SendPacket(1000, func() { arrivalCount++ })
	}
	scheduler.RunFor(2500 * time.Microsecond)
	link.SetDown(true)
	scheduler.RunFor(time.Second)
	require.Equal(t, 2, arrivalCount)
}

func TestLossesWithoutBurstLengthAreIndependent(t *testing.T) {
	link := NewLink(virtualtime.NewScheduler(1), Properties{Rate: 1, Loss: 0.2})
	const packetCount = 50_000
	pairCount, wasLost := 0, false
	for range packetCount {
		isLost := !link.SendInClass(AllClasses, 0, func() {})
		if isLost && wasLost {
			pairCount++
		}
		wasLost = isLost
	}
	require.InEpsilon(t, 0.2*0.2*packetCount, pairCount, 0.1)
}
