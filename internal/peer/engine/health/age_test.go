package health_test

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/galewright/galewright/internal/peer/engine/health"
	"github.com/galewright/galewright/internal/peer/engine/probe"
	"github.com/galewright/galewright/internal/platform/clock"
)

// probedPath feeds an AgeMeter with one probe every 300 ms. The local clock less the remote one is start + offset.
type probedPath struct {
	meter              health.AgeMeter
	remoteTime, offset time.Duration
}

func (p *probedPath) measureRoundTrip(forwardDelay, returnDelay time.Duration) {
	p.remoteTime += 300 * ms
	p.meter.RecordRoundTrip(start+p.offset+p.remoteTime+forwardDelay,
		probe.Sample{SentAt: p.remoteTime, RoundTrip: forwardDelay + returnDelay})
}

func (p *probedPath) measureAge(trueAge time.Duration) time.Duration {
	return p.meter.MeasureAge(start+p.offset+p.remoteTime+trueAge, p.remoteTime)
}

func TestAgeIsUnboundedUntilRoundTripIsKnown(t *testing.T) {
	var path probedPath
	require.Equal(t, clock.Never, path.measureAge(0))
	path.measureRoundTrip(300*ms, 300*ms)
	require.Equal(t, 600*ms, path.measureAge(300*ms))
}

func TestAgeIsNeverUnderstatedWithAnyQueuesAndDrift(t *testing.T) {
	for seed := range uint64(200) {
		random := rand.New(rand.NewPCG(seed, 0))
		driftPerProbe := time.Duration(random.IntN(200)-100) * time.Microsecond
		var path probedPath
		forwardDelay, returnDelay := time.Duration(random.IntN(2000))*ms, time.Duration(random.IntN(2000))*ms
		for range 2000 {
			forwardDelay = max(forwardDelay+time.Duration(random.IntN(101)-50)*ms, 0)
			returnDelay = max(returnDelay+time.Duration(random.IntN(101)-50)*ms, 0)
			path.offset += driftPerProbe
			path.measureRoundTrip(forwardDelay, returnDelay)
			require.GreaterOrEqual(t, path.measureAge(forwardDelay), forwardDelay, "seed %d", seed)
		}
	}
}

func TestQueueThatPrecedesEveryProbeIsNotDistance(t *testing.T) {
	var path probedPath
	for path.remoteTime < time.Hour {
		path.measureRoundTrip(1100*ms, 30*ms)
	}
	require.Equal(t, 1130*ms, path.measureAge(1100*ms))
}

func TestQueueTowardSenderDoesNotAgeFrames(t *testing.T) {
	var path probedPath
	path.measureRoundTrip(30*ms, 30*ms)
	for path.remoteTime < 10*time.Minute {
		path.measureRoundTrip(30*ms, 3*time.Second)
	}
	require.Less(t, path.measureAge(100*ms), health.MaxFrameAge/2)
}

func TestAgeFollowsStoppedClocks(t *testing.T) {
	for _, offsetChange := range []time.Duration{10 * time.Minute, -10 * time.Minute} {
		var path probedPath
		path.measureRoundTrip(30*ms, 30*ms)
		path.remoteTime += 10 * time.Minute
		path.offset = offsetChange
		require.Greater(t, path.measureAge(5*time.Second), health.MaxFrameAge)
		path.measureRoundTrip(30*ms, 30*ms)
		require.Equal(t, 60*ms, path.measureAge(30*ms))
	}
}
