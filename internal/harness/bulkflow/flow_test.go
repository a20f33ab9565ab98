package bulkflow_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/galewright/galewright/internal/harness/bulkflow"
	"github.com/galewright/galewright/internal/harness/linkmodel"
	"github.com/galewright/galewright/internal/harness/virtualtime"
)

const (
	ms       = time.Millisecond
	linkRate = 5_000_000
)

// outcome holds the first flow's share of the link, and the mean queue.
type outcome struct {
	sharePercent int
	queue        time.Duration
}

// contest is a set of flows on one link. kernelOutcome was measured by TestModelsMatchTheKernel.
type contest struct {
	algorithms           []bulkflow.Algorithm
	roundTrip, queueTime time.Duration
	kernelOutcome        outcome
}

type algorithms = []bulkflow.Algorithm

var contests = []contest{
	{algorithms{bulkflow.Reno}, 60 * ms, 200 * ms, outcome{97, 138 * ms}},
	{algorithms{bulkflow.CUBIC}, 60 * ms, 200 * ms, outcome{97, 160 * ms}},
	{algorithms{bulkflow.CUBIC}, 300 * ms, 50 * ms, outcome{89, 12 * ms}},
	{algorithms{bulkflow.BBR}, 60 * ms, 200 * ms, outcome{94, 75 * ms}},
	{algorithms{bulkflow.BBR}, 300 * ms, 600 * ms, outcome{92, 28 * ms}},
	{algorithms{bulkflow.CUBIC, bulkflow.Reno}, 60 * ms, 100 * ms, outcome{49, 73 * ms}},
	{algorithms{bulkflow.BBR, bulkflow.CUBIC}, 60 * ms, 40 * ms, outcome{89, 28 * ms}},
	{algorithms{bulkflow.BBR, bulkflow.CUBIC}, 60 * ms, 500 * ms, outcome{47, 417 * ms}},
	{algorithms{bulkflow.BBR, bulkflow.CUBIC}, 300 * ms, 300 * ms, outcome{66, 205 * ms}},
}

func (c contest) buildLinks(scheduler *virtualtime.Scheduler) (up, down *linkmodel.Link) {
	properties := linkmodel.Properties{
		Rate: linkRate, QueueBytes: int(linkRate / 8 * c.queueTime.Seconds()), Delay: c.roundTrip / 2, Jitter: 2 * ms,
	}
	return linkmodel.NewLink(scheduler, properties), linkmodel.NewLink(scheduler, properties)
}

// measureOutcome measures a minute, after 15 s.
func measureOutcome(getSizes []func() int, wait func(time.Duration), getQueue func() time.Duration) outcome {
	const sampleCount = 600
	wait(15 * time.Second)
	size, queueSum := -getSizes[0](), time.Duration(0)
	for range sampleCount {
		wait(time.Minute / sampleCount)
		queueSum += getQueue()
	}
	size += getSizes[0]()
	return outcome{100 * size * 8 / 60 / linkRate, (queueSum / sampleCount).Round(ms)}
}

func measureModel(test contest) outcome {
	scheduler := virtualtime.NewScheduler(1)
	up, down := test.buildLinks(scheduler)
	var getSizes []func() int
	for _, algorithm := range test.algorithms {
		getSizes = append(getSizes, bulkflow.Start(scheduler, algorithm, up.SendPacket, down.SendPacket).GetDeliveredSize)
	}
	return measureOutcome(getSizes, scheduler.RunFor, up.GetQueueDelay)
}

func requireSimilarOutcome(t *testing.T, test contest, measured, modelled outcome) {
	t.Helper()
	assert.InDelta(t, measured.sharePercent, modelled.sharePercent, 15, "share in %+v", test)
	assert.InDelta(t, measured.queue, modelled.queue, float64(10*ms+test.queueTime/8), "queue in %+v", test)
}

func TestModelsMatchRecordedKernelResults(t *testing.T) {
	for _, test := range contests {
		requireSimilarOutcome(t, test, test.kernelOutcome, measureModel(test))
	}
}
