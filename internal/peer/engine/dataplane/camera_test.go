package dataplane_test

import (
	"bytes"
	"slices"
	"time"

	"github.com/galewright/galewright/internal/harness/loadtest/scenario"
	"github.com/galewright/galewright/internal/peer/engine/video"
	"github.com/galewright/galewright/internal/platform/percentile"
	"github.com/galewright/galewright/internal/wire"
)

const (
	frameRate     = 15
	frameInterval = time.Second / frameRate
	keyframeRatio = 8
	// stallTimeout is the time without a fresh frame that is a stall.
	stallTimeout = time.Second
)

type freshFrame struct {
	decodedAt, delay time.Duration
	size             int
	isThumbnail      bool
}

// camera models the field peer's encoder and the expert's decoder.
type camera struct {
	session *session
	// byteDivisor is the ratio of a frame's nominal size to its payload.
	byteDivisor int
	// getSize returns the size that the encoder makes of a planned size.
	getSize                     func(plannedSize int) int
	nextNumber, decodableNumber uint32
	keyframeCount               int
	fresh                       []freshFrame
	// hasThumbnails makes the camera supply thumbnails.
	hasThumbnails bool
	selector      video.Selector
}

func (s *session) startCamera() *camera {
	s.camera = &camera{session: s, byteDivisor: 100, getSize: func(plannedSize int) int { return plannedSize }}
	captureFrame := s.field.host.wrapHandler(s.camera.captureFrame)
	s.Schedule(s.DrawDuration(frameInterval), func() { s.ScheduleEvery(frameInterval, captureFrame) })
	return s.camera
}

// varyFrameSizes makes the encoder miss each planned size by up to 20%.
func (c *camera) varyFrameSizes() {
	c.getSize = func(plannedSize int) int { return int(float64(plannedSize) * (0.8 + 0.4*c.session.Random.Float64())) }
}

func buildPayload(number uint32, size int) []byte {
	payload := make([]byte, size)
	for i := range payload {
		payload[i] = byte((number + uint32(i)) * 2654435761 >> 24)
	}
	return payload
}

func (c *camera) captureFrame() {
	field := c.session.field
	defer field.pollPlane()
	bitrate, keyframe := field.plane.GetCamera().PlanFrame(field.getTime())
	if c.hasThumbnails {
		c.captureThumbnail()
	}
	if bitrate == 0 {
		return
	}
	size := int(bitrate) / 8 / frameRate
	if keyframe {
		size *= keyframeRatio
		c.keyframeCount++
	}
	size = c.getSize(size)
	header := wire.FrameHeader{Number: c.nextNumber, CapturedAt: field.getTime(), Keyframe: keyframe}
	payload := buildPayload(c.nextNumber, size/c.byteDivisor)
	c.nextNumber++
	field.plane.GetCamera().SendFrame(
		field.getTime(),
		wire.Frame{FrameHeader: header, Payload: payload, ElidedSize: size - len(payload)},
	)
}

func (c *camera) captureThumbnail() {
	field := c.session.field
	if isDue, keyframe := field.plane.GetCamera().PlanThumbnail(field.getTime()); isDue {
		header := wire.FrameHeader{CapturedAt: field.getTime(), Keyframe: keyframe}
		header.Encoding = wire.EncodingThumbnail
		size := scenario.Video{}.GetFrameSize(header, 0)
		field.plane.GetCamera().SendThumbnail(field.getTime(), wire.Frame{FrameHeader: header, ElidedSize: int(size)})
	}
}

// showPicture records frame if it is shown, and fresh.
func (c *camera) showPicture(frame wire.Frame) {
	s, isThumbnail := c.session, frame.Encoding == wire.EncodingThumbnail
	if c.selector.SelectFrame(s.Now(), s.field.getTime()-frame.CapturedAt, &frame.FrameHeader); frame.Hidden {
		return
	}
	if delay := s.field.getTime() - frame.CapturedAt - s.baseDelay; delay <= stallTimeout {
		c.fresh = append(c.fresh, freshFrame{s.Now(), delay, len(frame.Payload) + frame.ElidedSize, isThumbnail})
	}
}

// decodeFrame fails the test if frame is damaged or its reference is missing.
func (c *camera) decodeFrame(frame wire.Frame) {
	s := c.session
	if frame.Encoding == wire.EncodingThumbnail {
		c.showPicture(frame)
		return
	}
	if s.hasCorruption {
		isIntact := bytes.Equal(frame.Payload, buildPayload(frame.Number, (len(frame.Payload)+frame.ElidedSize)/c.byteDivisor))
		if !isIntact || !frame.Keyframe && frame.Number != c.decodableNumber {
			s.expert.plane.RestartVideo(s.expert.getTime())
			return
		}
		c.decodableNumber = frame.Number
	}
	if !frame.Keyframe && frame.Number != c.decodableNumber || frame.Number < c.decodableNumber {
		s.Fatalf("frame %d was released, expected frame %d or a later keyframe", frame.Number, c.decodableNumber)
	}
	if !bytes.Equal(frame.Payload, buildPayload(frame.Number, (len(frame.Payload)+frame.ElidedSize)/c.byteDivisor)) {
		s.Fatalf("frame %d has a wrong payload of %d bytes", frame.Number, len(frame.Payload))
	}
	c.decodableNumber = frame.Number + 1
	c.showPicture(frame)
}

// videoResult describes the fresh frames of one period.
type videoResult struct {
	// kbps, freshPercent, delay and size describe the main encoding. thumbnailTime is how long thumbnails were shown.
	kbps, freshPercent float64
	thumbnailTime      time.Duration
	// delay is the 95th percentile. gapTime sums the gaps over 300 ms.
	delay, stallTime, gapTime, longestGap time.Duration
	// resumedAt is the end of the last stall.
	resumedAt time.Duration
	size      int
}

// summarizeSince evaluates the frames from start until now, by the definitions of the scenario format.
func (c *camera) summarizeSince(start time.Duration) videoResult {
	var result videoResult
	delays, previous, now, isStalled := []time.Duration{0}, start, c.session.Now(), false
	frames := slices.Concat(c.fresh, []freshFrame{{decodedAt: now}})
	for index, frame := range frames {
		if frame.decodedAt < start {
			continue
		}
		gap := frame.decodedAt - previous
		if isStalled || gap >= stallTimeout {
			result.stallTime += gap
			result.resumedAt = frame.decodedAt
			isStalled = frames[min(index+frameRate, len(frames)-1)].decodedAt > frame.decodedAt+2*time.Second
		}
		if gap > 300*ms {
			result.gapTime += gap
		}
		result.longestGap = max(result.longestGap, gap)
		if previous = frame.decodedAt; frame.isThumbnail {
			result.thumbnailTime += min(frames[index+1].decodedAt-frame.decodedAt, stallTimeout)
			continue
		}
		result.size += frame.size
		delays = append(delays, frame.delay)
	}
	result.kbps, result.delay = computeRate(result.size, now-start)/1000, percentile.Compute(delays, 95)
	result.freshPercent = 100 * float64(len(delays)-2) / (now - start).Seconds() / frameRate
	return result
}
