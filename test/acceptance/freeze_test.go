package acceptance

import (
	"flag"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/galewright/galewright/client"
	"github.com/galewright/galewright/internal/harness/loadtest/scenario"
	"github.com/galewright/galewright/internal/wire"
)

var outages = flag.String("outages", "3s,10s", "`durations` of the outages in TestFreezeReportsMatchDecodedFrames")

// waitForFreezeAt returns the recorded freeze that includes instant.
func (c *call) waitForFreezeAt(instant time.Time) (found *wire.Freeze) {
	waitUntil(c.t, "the registry has the freeze", func() bool {
		for _, freeze := range c.inspectSession().State.ListFreezes(wire.MaxFreezeCount) {
			if freeze.StartedAtMs <= instant.UnixMilli() && instant.UnixMilli() <= freeze.GetEndedAtMs() {
				require.Nil(c.t, found, "two freezes overlap")
				found = freeze
			}
		}
		return found != nil
	})
	return found
}

// findFrameGap returns the times of the decoded frames before and after instant.
func (c *call) findFrameGap(instant time.Time) (start, end time.Time) {
	for _, frame := range c.expert.decoded.listEntries(c.startedAt) {
		if frame.at.After(instant) {
			return start, frame.at
		}
		start = frame.at
	}
	return start, time.Now()
}

func TestFreezeReportsMatchDecodedFrames(t *testing.T) {
	t.Parallel()
	for text := range strings.SplitSeq(*outages, ",") {
		t.Run(text, func(t *testing.T) {
			t.Parallel()
			outage, err := time.ParseDuration(text)
			require.NoError(t, err)
			c := startCall(t, callOptions{})
			blockExpert := func(paths scenario.Path) {
				c.expert.host.ChangeLinks(
					func(link *scenario.LinkState) { link.Blocked = [2]scenario.Path{paths, paths} },
				)
			}
			middle := time.Now().Add(outage / 2)
			c.blockPaths(scenario.PathAll)
			blockExpert(scenario.PathAll)
			time.Sleep(outage)
			// The expert's signaling returns 5 s after the picture does.
			c.blockPaths(0)
			blockExpert(scenario.PathControl)
			c.waitForFrames(75)
			blockExpert(0)

			freeze := c.waitForFreezeAt(middle)
			start, end := c.findFrameGap(middle)
			t.Logf("decoder: %d ms from %d; report: %v", end.Sub(start).Milliseconds(), start.UnixMilli(), freeze)
			require.InDelta(t, start.UnixMilli(), freeze.StartedAtMs, 1000)
			require.InDelta(t, end.Sub(start).Milliseconds(), freeze.DurationMs, 1000)
			require.Equal(t, wire.Reason_VIDEO_STALLED, freeze.Cause)
			require.False(t, freeze.Estimated || freeze.Unfinished)
			require.NotEmpty(t, freeze.RouteBefore.FieldUplink)
			require.NotEmpty(t, freeze.RouteAfter.ExpertUplink)
		})
	}
}

func TestFreezeIsRecordedWhenExpertLeavesDuringIt(t *testing.T) {
	t.Parallel()
	c := startCall(t, callOptions{})
	c.startBlackout()
	frozenAt := time.Now()
	time.Sleep(2 * time.Second)
	require.NoError(t, c.expert.Leave())
	freeze := c.waitForFreezeAt(frozenAt)
	require.True(t, freeze.Unfinished && !freeze.Estimated, "%v", freeze)
}

func TestFreezeIsRecordedAcrossExpertRestart(t *testing.T) {
	t.Parallel()
	c := startCall(t, callOptions{})
	blockedAt := time.Now()
	c.startBlackout()
	c.expert.crash()
	c.expert.startInstance()
	time.Sleep(5 * time.Second)
	c.blockPaths(0)
	freeze := c.waitForFreezeAt(blockedAt.Add(3 * time.Second))
	_, end := c.findFrameGap(blockedAt)
	t.Logf("actual: %d ms from %d; estimate: %v", end.Sub(blockedAt).Milliseconds(), blockedAt.UnixMilli(), freeze)
	require.True(t, freeze.Estimated && !freeze.Unfinished)
	require.InDelta(t, end.Sub(blockedAt).Milliseconds(), freeze.DurationMs, 2500)
}

func TestFreezeThatNoNodeHasTakenSurvivesExpertCrash(t *testing.T) {
	t.Parallel()
	c := startCall(t, callOptions{})
	c.expert.requestFilter.setRule(func(request *wire.Request) bool { return request.GetRecordFreezes() != nil })
	middle := time.Now().Add(1500 * time.Millisecond)
	c.startBlackout()
	time.Sleep(2 * time.Second)
	c.blockPaths(0)
	c.waitForStatus(client.Healthy)
	c.waitForFrames(45)
	// This returns once the state, with the freeze of 3 s ago, is on the disk.
	require.NoError(t, c.expert.SetMuted(true))
	start, end := c.findFrameGap(middle)
	c.expert.restart()

	freeze := c.waitForFreezeAt(middle)
	require.False(t, freeze.Estimated)
	require.InDelta(t, start.UnixMilli(), freeze.StartedAtMs, 1000)
	require.InDelta(t, end.Sub(start).Milliseconds(), freeze.DurationMs, 1000)
}
