package netem

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/galewright/galewright/internal/platform/timerqueue"
)

// backloggedFactory has one socket, in which datagramCount datagrams wait.
type backloggedFactory struct {
	socketFactory
	datagramCount int
}

func (f *backloggedFactory) ReadSockets() bool {
	if f.datagramCount == 0 {
		return false
	}
	f.datagramCount--
	return true
}

func TestReadsKeepUpWithFullBatchesOfTimers(t *testing.T) {
	shaper, factory := newShaper(Config{}), new(backloggedFactory)
	shaper.factory = factory
	maxDatagramCount := 0
	for range 10 * maxBatchSize {
		shaper.scheduler.SetTimer(&timerqueue.Timer{Fire: func(time.Duration) {
			factory.datagramCount++
			maxDatagramCount = max(maxDatagramCount, factory.datagramCount)
		}}, 0)
	}
	shaper.scheduler.SetTimer(&timerqueue.Timer{Fire: func(time.Duration) { shaper.cancel() }}, 0)
	shaper.runTimers()
	require.Equal(t, maxBatchSize, maxDatagramCount)
}
