package dataplane_test

import (
	"time"

	"github.com/galewright/galewright/internal/peer/transport"
	"github.com/galewright/galewright/internal/peer/transport/media"
	"github.com/galewright/galewright/internal/platform/clock"
	"github.com/galewright/galewright/internal/wire"
)

const (
	frameRate     = 15
	keyframeRatio = 6
)

type videoTotals struct {
	capturedCount, freshCount, freshSize int
	// stallCount counts the intervals between fresh frames that exceed 1 s.
	stallCount int
	// delays holds each decoded frame's age, less the one-way delay of the link.
	delays []time.Duration
}

// camera sends a session's video through the real packetizer and repair.
type camera struct {
	videoTotals
	session        *session
	stream         *videoStream
	epoch          wire.Epoch
	number         uint32
	keyframeNeeded bool
	freshFrameAt   time.Duration
	// sceneBitrate is the most that the encoder produces, whatever the plan.
	sceneBitrate wire.Bitrate
}

// videoStream is the video of one path.
type videoStream struct {
	camera                         *camera
	path                           wire.PathID
	sender                         *media.Sender
	receiver                       *media.Receiver
	senderTimerAt, receiverTimerAt time.Duration
}

func (s *session) startCamera() *camera {
	camera := &camera{session: s, sceneBitrate: maxVideoBitrate}
	s.scheduleAt(s.now+s.drawDuration(time.Second/frameRate), func() { s.scheduleEvery(time.Second/frameRate, camera.captureFrame) })
	return camera
}

func (c *camera) captureFrame() {
	field, now := c.session.field, c.session.field.getTime()
	if path := wire.PathID(len(c.session.routes)); c.stream == nil || c.stream.path != path {
		c.stream = &videoStream{camera: c, path: path, sender: media.NewSender()}
		c.stream.receiver = media.NewReceiver(c.stream)
		c.stream.receiver.SetRoundTrip(2 * field.getLink(path).delay)
	}
	c.capturedCount++
	c.keyframeNeeded = c.stream.sender.TakeKeyframeRequest() || c.keyframeNeeded || c.epoch != c.session.epoch
	size := int(min(field.plane.PlanFrame(now, c.keyframeNeeded), c.sceneBitrate)) / 8 / frameRate
	if size == 0 {
		return
	}
	if c.keyframeNeeded {
		size *= keyframeRatio
	}
	header := wire.FrameHeader{Epoch: c.session.epoch, Number: c.number, CapturedAt: now, Keyframe: c.keyframeNeeded}
	c.epoch, c.number, c.keyframeNeeded = header.Epoch, c.number+1, false
	field.plane.FrameSent(now, header, size)
	c.stream.sender.SetConditions(c.session.now, field.plane.GetConditions())
	c.stream.sender.EnqueueFrame(c.session.now, wire.Frame{FrameHeader: header, ElidedSize: size})
	c.stream.sendPackets()
	field.pollPlane()
}

func (v *videoStream) sendPackets() {
	session := v.camera.session
	for _, packet := range v.sender.AppendDuePackets(nil, session.now) {
		session.field.getLink(v.path).sendPacket(len(packet.Payload)+packet.ElidedSize, func() {
			v.receiver.PacketReceived(session.now, packet)
			v.advanceReceiver()
		})
	}
	v.armTimer(&v.senderTimerAt, v.sender.GetDeadline(), v.sendPackets)
}

func (v *videoStream) advanceReceiver() {
	session := v.camera.session
	if feedback := v.receiver.Advance(session.now); feedback.PictureLost || len(feedback.Missing) > 0 {
		session.expert.getLink(v.path).sendPacket(2*len(feedback.Missing), func() {
			v.sender.FeedbackReceived(session.now, feedback)
			v.sendPackets()
		})
	}
	v.armTimer(&v.receiverTimerAt, v.receiver.GetDeadline(), v.advanceReceiver)
}

func (v *videoStream) armTimer(timerAt *time.Duration, deadline time.Duration, callback func()) {
	if deadline != *timerAt && deadline != clock.Never {
		v.camera.session.scheduleAt(deadline, callback)
	}
	*timerAt = deadline
}

func (v *videoStream) FrameReceived(frame wire.Frame) {
	camera, field := v.camera, v.camera.session.field
	delay := field.getTime() - frame.CapturedAt - field.getLink(v.path).delay
	camera.delays = append(camera.delays, delay)
	if delay <= time.Second {
		if camera.freshCount > 0 && camera.session.now-camera.freshFrameAt > time.Second {
			camera.stallCount++
		}
		camera.freshFrameAt = camera.session.now
		camera.freshCount++
		camera.freshSize += frame.ElidedSize
	}
}

func (v *videoStream) VideoPacketsReceived(arrival transport.VideoArrival) {
	if session := v.camera.session; arrival.Epoch == session.epoch {
		session.expert.plane.VideoArrived(session.expert.getTime(), v.path, arrival)
		session.expert.pollPlane()
	}
}
