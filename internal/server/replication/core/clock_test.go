package core_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestIsolatedNodeKeepsTheClustersTime(t *testing.T) {
	f, offsets := newClockFixture(t)
	offsets[1] = -2 * time.Hour
	f.RunFor(2 * time.Second)
	f.isolateNodes(1)
	for _, offset := range []time.Duration{-2 * time.Hour, 0, time.Hour} {
		offsets[1] = offset
		f.RunFor(2 * time.Second)
		require.InDelta(t, offset, f.Node(1).Core.GetStatus().ClockError, float64(time.Second))
	}
}

func TestNodeThatStartsAloneUsesItsOwnClockAfterWaitingForOthers(t *testing.T) {
	f, _ := newClockFixture(t)
	crashNodes(f.Nodes)
	f.RunFor(time.Second)
	f.Node(1).Start()
	isCompared := func() bool { return f.Node(1).Core.GetStatus().IsClockCompared }
	require.False(t, f.RunUntil(2*time.Second, isCompared))
	require.True(t, f.RunUntil(2*time.Second, isCompared))
}
