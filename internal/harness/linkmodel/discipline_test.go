package linkmodel_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/galewright/galewright/internal/harness/linkmodel"
	"github.com/galewright/galewright/internal/harness/virtualtime"
)

func TestPolicerPassesItsBurstAndThenItsRate(t *testing.T) {
	scheduler, arrivedSize := virtualtime.NewScheduler(1), 0
	policer := linkmodel.Policer{Rate: 400_000, BurstBytes: 20_000}
	link := linkmodel.NewLink(scheduler, linkmodel.Properties{Rate: 10_000_000, QueueBytes: 100_000, Policer: policer})
	scheduler.ScheduleEvery(5*time.Millisecond, func() { link.SendPacket(1000, func() { arrivedSize += 1000 }) })
	scheduler.RunFor(10 * time.Second)
	require.InDelta(t, 20_000+10*50_000, arrivedSize, 2000)
}

func TestCoDelShortensTheQueueOfASenderThatIsTooFast(t *testing.T) {
	scheduler := virtualtime.NewScheduler(1)
	link := linkmodel.NewLink(scheduler, linkmodel.Properties{Rate: 7_600_000, QueueBytes: 1_000_000, UsesCoDel: true})
	scheduler.ScheduleEvery(time.Millisecond, func() { link.SendPacket(1000, func() {}) })
	scheduler.RunFor(20 * time.Second)
	require.Less(t, link.GetQueueDelay(), 40*time.Millisecond)
	require.InDelta(t, 1000, link.GetCounters().OverflowCount, 50)
}

func TestFlowQueuesIsolateASlowFlow(t *testing.T) {
	scheduler := virtualtime.NewScheduler(1)
	queues := linkmodel.NewFlowQueues(linkmodel.NewLink(scheduler, linkmodel.Properties{Rate: 1_000_000, QueueBytes: 100_000}))
	var fastCount, timelyCount int
	scheduler.ScheduleEvery(time.Millisecond, func() {
		queues.SendInFlow("fast", linkmodel.AllClasses, 1000, func() { fastCount++ })
	})
	scheduler.ScheduleEvery(100*time.Millisecond, func() {
		sentAt := scheduler.Now()
		queues.SendInFlow("slow", linkmodel.AllClasses, 1000, func() {
			if scheduler.Now()-sentAt < 30*time.Millisecond {
				timelyCount++
			}
		})
	})
	scheduler.RunFor(10*time.Second + 50*time.Millisecond)
	require.Equal(t, 100, timelyCount)
	require.InDelta(t, 1150, fastCount, 10)
}
