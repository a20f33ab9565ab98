package simulation

import (
	"encoding/binary"
	"time"

	"github.com/galewright/galewright/internal/harness/loadtest/scenario"
	"github.com/galewright/galewright/internal/peer/engine"
	"github.com/galewright/galewright/internal/wire"
)

const decodeDelay = 5 * time.Millisecond

// smallVideo is smaller than in production, because the packet count sets the cost of a run.
var smallVideo = scenario.Video{FPS: 10, MinKbps: 80, MaxKbps: 160, KeyframeRatio: 4}

// framePayload is the content of a model frame. Its times are true ones.
type framePayload struct {
	// PictureAt precedes CapturedAt if the camera repeats a picture.
	PictureAt, CapturedAt time.Duration
	// Reference is CapturedAt of the previous encoded frame, or 0 for a keyframe.
	Reference time.Duration
}

// decodedPicture is a picture that the expert was shown. Its times are true ones.
type decodedPicture struct {
	takenAt, decodedAt time.Duration
	// isRepeated is true for the output of a camera that hangs.
	isRepeated  bool
	isThumbnail bool
}

func (i *instance) captureFrame(now time.Duration) {
	sim, video := i.simulator, i.simulator.config.video
	if i.isStopped {
		return
	}
	i.scheduleEvent(time.Duration(float64(time.Second)/video.FPS), i.captureFrame)
	if i.peer.hasMediaFailed {
		return
	}
	if !i.peer.isCameraHung || i.pictureAt == 0 {
		i.pictureAt = sim.Now()
	}
	if i == i.peer.getNewestInstance() {
		i.record.RecordCapture(sim.Now())
	}
	capture := engine.Capture{At: now, Fingerprint: uint64(i.pictureAt)}
	content := framePayload{PictureAt: i.pictureAt, CapturedAt: sim.Now()}
	if i.peer.captureDelay == 0 {
		i.planFrame(now, capture, content)
	} else {
		i.scheduleEvent(i.peer.captureDelay, func(now time.Duration) { i.planFrame(now, capture, content) })
	}
}

func (i *instance) planFrame(now time.Duration, capture engine.Capture, content framePayload) {
	if encoder := i.peer.session.config.fixedEncoder; encoder != nil {
		i.forwardFrame(now, encoder, content)
		return
	}
	if plan, isPlanned := i.engine.HandleCapture(now, capture); isPlanned {
		i.scheduleEncoding(plan, content)
	}
	if plan, isPlanned := i.engine.PlanThumbnail(now, capture.Track); isPlanned {
		i.scheduleEncoding(plan, content)
	}
	if plan, isPlanned := i.engine.PlanRecordingFrame(now, capture.Track); isPlanned {
		i.encodeRecordingFrame(now, plan, content)
	}
}

func (i *instance) scheduleEncoding(plan engine.FramePlan, content framePayload) {
	sim := i.simulator
	i.checkPictureIsAllowed()
	i.encodedAt = max(i.encodedAt, sim.Now()+i.peer.encodeDelay)
	i.scheduleEvent(i.encodedAt-sim.Now(), func(now time.Duration) { i.encodeFrame(now, plan, content) })
}

func (i *instance) encodeFrame(now time.Duration, plan engine.FramePlan, content framePayload) {
	size := i.simulator.config.video.GetFrameSize(plan.FrameHeader, plan.Bitrate)
	i.engine.HandleEncodedFrame(now, i.buildFrame(plan.FrameHeader, int(size), content))
}

func (i *instance) getReference(encoding wire.Encoding) *time.Duration {
	if encoding == wire.EncodingThumbnail {
		return &i.referenceThumbnail
	}
	return &i.referenceFrame
}

func (i *instance) buildFrame(header wire.FrameHeader, size int, content framePayload) wire.Frame {
	return buildModelFrame(header, size, content, i.getReference(header.Encoding))
}

// buildModelFrame updates reference, which is the state of the frame's encoder.
func buildModelFrame(header wire.FrameHeader, size int, content framePayload, reference *time.Duration) wire.Frame {
	if !header.Keyframe {
		content.Reference = *reference
	}
	*reference = content.CapturedAt
	payload, err := binary.Append(nil, binary.BigEndian, content)
	checkError(err)
	return wire.Frame{FrameHeader: header, Payload: payload, ElidedSize: max(size-len(payload), 0)}
}

func (i *instance) DecodeFrame(id wire.PathID, frame wire.Frame) {
	i.checkPictureIsAllowed()
	if frame.Track != wire.CameraTrack {
		i.decodeTrackFrame(id, frame)
		return
	}
	if i.peer.isDecoderBlocked {
		return
	}
	arrival := i.arrival
	isAccepted := i.simulator.Now() >= i.decodedAt && uint64(frame.Epoch) == i.grant.GetEpoch()
	i.decodedAt = i.simulator.Now() + decodeDelay
	i.scheduleEvent(decodeDelay, func(now time.Duration) {
		var content framePayload
		if _, err := binary.Decode(frame.Payload, binary.BigEndian, &content); err != nil {
			// Only a corrupt datagram may cause this. The call must then continue, as after a real decoder's error.
			i.simulator.reportf("%s received a truncated frame of %d bytes", i.name, len(frame.Payload))
			i.engine.HandleDecodeFailure(now, frame.StreamID)
			return
		}
		reference := i.getReference(frame.Encoding)
		lacksReference := content.Reference != 0 && content.Reference != *reference
		if lacksReference && frame.Encoding == wire.EncodingThumbnail {
			i.peer.undecodableThumbnailCount++
		}
		// As in package native, a newer epoch discards the frames that wait behind another.
		if i.peer.hasMediaFailed || lacksReference || !isAccepted && uint64(frame.Epoch) != i.grant.GetEpoch() {
			i.engine.HandleDecodeFailure(now, frame.StreamID)
			return
		}
		*reference = content.CapturedAt
		// An older instance shows the picture until a newer one has taken over.
		if i.number >= i.peer.connectedNumber {
			i.peer.session.recordRoundTrip(i, arrival)
			shown := decodedPicture{
				content.PictureAt, i.simulator.Now(), content.PictureAt != content.CapturedAt, frame.Encoding == wire.EncodingThumbnail,
			}
			if !i.isStopped && !frame.Hidden {
				i.peer.session.pictures = append(i.peer.session.pictures, shown)
			}
			i.recordMainFrame(content, frame)
		}
		i.engine.HandleDecodedFrame(now, id, frame.FrameHeader)
	})
}

func (i *instance) ResetDecoder() { i.scheduleTask(decodeDelay, func() { i.referenceFrame = 0 }) }
