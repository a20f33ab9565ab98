package acceptance

import (
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/galewright/galewright/client"
	models "github.com/galewright/galewright/internal/harness/loadtest/peer"
	"github.com/galewright/galewright/internal/wire"
)

func TestFirstFrameBeforeSignalingReply(t *testing.T) {
	runOnTransports(t, func(t *testing.T, options callOptions) {
		c := startCall(t, options)
		epoch, stalledAt := c.getEpoch(), time.Now()
		isReply := func(message *wire.ServerMessage) bool { return message.Reply != nil || message.Update != nil }
		c.expert.messageFilter.setRule(isReply)
		c.expert.arrivalFilter.setRule(func(a arrival) bool { return a.hasVideo() && a.epoch == epoch })
		waitUntil(
			t, "a frame of the next epoch is decoded",
			func() bool { return uint64(c.expert.decoded.getLast().Epoch) > epoch },
		)

		c.expert.messageFilter.clearRule()
		for _, message := range c.expert.messages.listSince(stalledAt) {
			if isReply(message) {
				c.expert.sockets.getLast().deliverMessage(message)
			}
		}
		require.Equal(t, []wire.Step{wire.Step_WAIT}, c.waitForRecovery(epoch))
		c.waitForStatus(client.Healthy)
		c.waitForFrames(30)
		require.Len(t, c.listAttemptsAfter(epoch), 1)
	})
}

func TestFirstKeyframeAndItsRequestLost(t *testing.T) {
	runOnTransports(t, func(t *testing.T, options callOptions) {
		c := startCall(t, options)
		// A new epoch needs no keyframe, so the decoder fails instead. Requests, and then keyframes, are lost for a
		// time.
		const lossDuration = 200 * time.Millisecond
		epoch, failedAt := c.getEpoch(), time.Now()
		getRequestTime, getKeyframeTime := sync.OnceValue(time.Now), sync.OnceValue(time.Now)
		c.field.arrivalFilter.setRule(func(a arrival) bool {
			return a.requestsKeyframe() && time.Since(getRequestTime()) < lossDuration
		})
		c.expert.arrivalFilter.setRule(func(a arrival) bool {
			return a.hasKeyframe() && time.Since(getKeyframeTime()) < lossDuration
		})
		c.expert.decoderFailure.Store(true)
		waitUntil(t, "a keyframe is decoded", func() bool {
			return c.expert.decoded.contains(failedAt, func(frame client.FrameHeader) bool { return frame.Keyframe })
		})
		require.True(t, c.field.arrivals.contains(failedAt, arrival.requestsKeyframe))
		c.waitForFrames(15)
		c.waitForStatus(client.Healthy)
		c.requireAtMostWait(epoch)
	})
}

func TestThumbnailsReplaceFramesThatDoNotArrive(t *testing.T) {
	runOnTransports(t, func(t *testing.T, options callOptions) {
		options.prepareInstance = func(i *instance, config *client.Config) {
			config.ThumbnailDecoder = decoderTap{models.NewDecoder(), i}
		}
		c := startCall(t, options)
		for _, isDropping := range []bool{true, false} {
			c.expert.arrivalFilter.setRule(func(a arrival) bool { return isDropping && a.hasVideo() })
			waitUntil(t, "the picture and both statuses follow", func() bool {
				return c.expert.decoded.getLast().Thumbnail == isDropping &&
					c.expert.GetStatus().Thumbnail == isDropping && c.field.GetStatus().Thumbnail == isDropping
			})
		}
		c.waitForStatus(client.Healthy)
	})
}

func TestFileAcknowledgementsStarveWhileVideoFlows(t *testing.T) {
	const starvation = 30 * time.Second
	runOnTransports(t, func(t *testing.T, options callOptions) {
		c := startCall(t, options)
		report := c.field.sendFile("report.bin", mediumFileSize)
		report.waitForSave()
		c.expert.arrivalFilter.setRule(arrival.hasSegment)
		starvedAt := time.Now()
		waitUntil(t, "the starvation has lasted", func() bool { return time.Since(starvedAt) >= starvation })

		for _, p := range c.listPeers() {
			p.requireStallShown(starvedAt)
		}
		c.requireMovingPicture(starvedAt)
		c.expert.arrivalFilter.clearRule()
		report.waitForCompletion()
		c.waitForStatus(client.Healthy)
	})
}

// requireMovingPicture fails if the picture has been frozen for a second since the given time.
func (c *call) requireMovingPicture(since time.Time) {
	c.t.Helper()
	c.waitForFrames(1)
	previous := since
	for _, frame := range c.expert.decoded.listEntries(since) {
		require.Less(
			c.t, frame.at.Sub(previous), time.Second, "gap between decoded frames at %s", previous.Sub(c.startedAt),
		)
		previous = frame.at
	}
}
