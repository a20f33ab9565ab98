package peer

import (
	"time"

	"github.com/galewright/galewright/internal/peer/native"
	"github.com/galewright/galewright/internal/platform/clock"
)

// camera captures and encodes the frames of one field instance, until it stops.
type camera struct {
	instance                                    *instance
	encoder, thumbnailEncoder, recordingEncoder encoder
	timer                                       clock.Timer
	interval                                    time.Duration
	// startedAt is the phase of the captures, which a late timer does not shift.
	startedAt time.Duration
}

func startCamera(i *instance) {
	s := i.peer.session
	video := s.environment.Plan.Scenario.Video
	c := &camera{
		instance: i, interval: time.Duration(float64(time.Second) / video.FPS), startedAt: i.clock.Now(),
		encoder: encoder{device: &i.peer.media, video: video, byteScale: s.profile.ByteScale},
	}
	c.thumbnailEncoder, c.recordingEncoder = c.encoder, c.encoder
	c.timer = i.clock.AfterFunc(clock.Never, c.captureFrame)
	c.timer.Reset(0)
}

func (c *camera) captureFrame() {
	i := c.instance
	if i.ctx.Err() != nil {
		return
	}
	if i.peer.media.isWorking() {
		capturedAt := i.clock.Now()
		if i.isNewest() {
			i.record.RecordCapture(capturedAt)
		}
		if plan, encode := i.getClient().PlanFrame(native.Capture{Fingerprint: uint64(capturedAt)}); encode {
			i.getClient().SendFrame(c.encoder.encodeFrame(capturedAt, plan))
		}
		if plan, encode := i.getClient().PlanThumbnail(); encode {
			i.getClient().SendFrame(c.thumbnailEncoder.encodeFrame(capturedAt, plan))
		}
		if i.peer.session.planned.IsRecorded {
			c.encodeRecordingFrame(capturedAt)
		}
	}
	c.timer.Reset(c.interval - (i.clock.Now()-c.startedAt)%c.interval)
}
