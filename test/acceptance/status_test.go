package acceptance

import (
	"fmt"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/galewright/galewright/client"
	"github.com/galewright/galewright/internal/harness/loadtest/scenario"
)

// waitForDuration lets a fault last. A test that asserts an absence has no condition to wait for.
func (c *call) waitForDuration(since time.Time, duration time.Duration) {
	waitUntil(c.t, fmt.Sprint(duration, " have passed"), func() bool { return time.Since(since) >= duration })
}

func matchReason(expected client.Reason) func(client.Status) bool {
	return func(status client.Status) bool { return status.Reason == expected }
}

// requireReasonInTime fails unless the peer's callback reports expected within recoveryStartLimit.
func (p *peer) requireReasonInTime(faultAt time.Time, expected client.Reason) {
	t := p.call.t
	t.Helper()
	waitUntil(
		t, "the status has "+expected.String(),
		func() bool { return p.statuses.contains(faultAt, matchReason(expected)) },
	)
	reportedAt := p.statuses.findTime(faultAt, matchReason(expected))
	require.WithinDuration(t, faultAt, reportedAt, recoveryStartLimit, "%s at the %s peer", expected, p.side)
}

// requireCameraFault checks that a fault is named at both peers, is never healthy, and creates no path.
func (c *call) requireCameraFault(expected client.Reason, fault func()) {
	c.t.Helper()
	epoch, faultAt := c.getEpoch(), time.Now()
	fault()
	for _, p := range c.listPeers() {
		p.requireReasonInTime(faultAt, expected)
	}
	reportedAt := time.Now()
	c.waitForDuration(reportedAt, 8*time.Second)
	c.requireStatuses(reportedAt, client.Recovering, client.Degraded)
	c.requireAtMostWait(epoch)
	c.waitForReason(expected)
}

func TestHungCameraIsReportedUnlessContentIsStill(t *testing.T) {
	t.Parallel()
	c := startCall(t, callOptions{})
	c.requireCameraFault(client.ReasonCaptureFrozen, func() { c.field.devices.cameraHung.Store(true) })
	c.field.SetStillContent(true)
	c.waitForStatus(client.Healthy)
}

func TestFramesQueuedBeforeEncoderAreLate(t *testing.T) {
	t.Parallel()
	const queueDelay = 10 * time.Second
	c := startCall(t, callOptions{})
	c.requireCameraFault(client.ReasonVideoLate, func() { c.field.devices.queueDelay.Store(int64(queueDelay)) })
	c.requireMovingPicture(time.Now().Add(-5 * time.Second))
	for _, p := range c.listPeers() {
		require.InDelta(t, queueDelay, p.GetStatus().FrameAge, float64(time.Second), "age at the %s peer", p.side)
	}
	c.field.devices.queueDelay.Store(0)
	c.waitForStatus(client.Healthy)
}

func TestDelayedLinkGivesLatePicture(t *testing.T) {
	t.Parallel()
	c := startCall(t, callOptions{})
	epoch := c.getEpoch()
	c.field.host.ChangeLinks(func(state *scenario.LinkState) { state.RTT = 4 * time.Second })
	waitUntil(t, "the expert reports the age", func() bool { return c.expert.GetStatus().FrameAge >= 2*time.Second })
	reportedAt := time.Now()
	c.waitForFrames(90)
	c.requireStatuses(reportedAt, client.Recovering, client.Degraded)
	require.Equal(t, client.ReasonVideoLate, c.expert.GetStatus().Reason)
	c.requireAtMostWait(epoch)
}

func TestSlowCameraIsHealthy(t *testing.T) {
	t.Parallel()
	c := startCall(t, callOptions{prepareInstance: func(i *instance, _ *client.Config) {
		i.devices.frameInterval.Store(int64(time.Second / 6))
	}})
	healthyAt := time.Now()
	// The rate follows the last few frames, so a scheduling delay distorts a single sample.
	frameRates := make([]float64, 9)
	for index := range frameRates {
		c.waitForFrames(10)
		frameRates[index] = c.expert.GetStatistics().FrameRate
	}
	c.requireStatuses(healthyAt, client.Healthy)
	require.Len(t, c.listAttemptsAfter(0), 1, "only the join is an attempt")
	slices.Sort(frameRates)
	require.InDelta(t, 6, frameRates[len(frameRates)/2], 1)
}

func TestFieldPeerReturnsWithoutVideo(t *testing.T) {
	t.Parallel()
	c := startCall(t, callOptions{})
	c.prepareInstance = func(_ *instance, config *client.Config) { config.Video.Disabled = true }
	restartedAt := time.Now()
	c.field.restart()
	c.field.sendFile("report.bin", smallFileSize).waitForCompletion()
	c.waitForDuration(restartedAt, 5*time.Second)
	status := c.expert.GetStatus()
	require.Equal(t, []any{client.Paused, client.ReasonVideoDisabled}, []any{status.Status, status.Reason})
	require.False(t, c.expert.statuses.contains(restartedAt.Add(time.Second), matchStatus(client.Healthy)))
}

func TestMissingAudioIsReportedUnlessMuted(t *testing.T) {
	t.Parallel()
	c := startCall(t, callOptions{})
	silentAt := time.Now()
	c.field.devices.microphoneSilent.Store(true)
	for _, p := range c.listPeers() {
		p.requireReasonInTime(silentAt, client.ReasonAudioStalled)
	}
	require.NoError(t, c.field.SetMuted(true))
	c.waitForReason(client.ReasonFreshEvidence)

	before, resumedAt := c.expert.audio.getLast(), time.Now()
	require.NoError(t, c.field.SetMuted(false))
	c.field.devices.microphoneSilent.Store(false)
	gap := time.Since(silentAt)
	waitUntil(t, "audio resumes", func() bool { return len(c.expert.audio.listSince(resumedAt)) > 0 })
	after := c.expert.audio.listSince(resumedAt)[0]
	require.InDelta(
		t, gap, after.CapturedAt-before.CapturedAt, float64(500*time.Millisecond), "advance of the timestamps",
	)
}

func TestBlockedCallbacksDoNotDelayStatus(t *testing.T) {
	t.Parallel()
	var blockedCount atomic.Int32
	block := func() {
		blockedCount.Add(1)
		<-t.Context().Done()
	}
	c := startCall(t, callOptions{prepareInstance: func(i *instance, config *client.Config) {
		if i.side == scenario.Expert {
			config.Events.TransferProgressed = func(client.Progress) { block() }
			config.Events.AudioPacketReceived = func(client.AudioPacket) { block() }
			config.Events.MessageReceived = func(client.Message) { block() }
		}
	}})
	c.field.sendFile("report.bin", endlessFileSize)
	require.NoError(t, c.field.SendMessage(client.Message{Topic: "chat"}))
	waitUntil(t, "three callbacks are blocked", func() bool { return blockedCount.Load() == 3 })
	stalledAt := time.Now()
	c.expert.arrivalFilter.setRule(arrival.hasVideo)
	c.expert.requireReasonInTime(stalledAt, client.ReasonVideoStalled)
}

func TestPathThatFailsOnItsFirstFrameIsRateLimited(t *testing.T) {
	t.Parallel()
	// Without a limit, this fault created 288 relay paths in 30 s.
	const duration, maxPathCount = 30 * time.Second, 16
	c := startCall(t, callOptions{})
	failedAt := time.Now()
	c.field.failureFilter.setRule(datagram.hasVideo)
	c.waitForDuration(failedAt, duration)
	require.LessOrEqual(t, len(c.field.paths.listSince(failedAt)), maxPathCount)
	for _, p := range c.listPeers() {
		p.requireStallShown(failedAt)
	}
	require.Contains(t, c.field.GetStatus().Detail, errInjectedPathFailure.Error())
	c.field.failureFilter.clearRule()
	c.waitForStatus(client.Healthy)
}
