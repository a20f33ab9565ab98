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
	isRepeated bool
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
	sim := i.simulator
	plan, isPlanned := i.engine.HandleCapture(now, capture)
	if !isPlanned {
		return
	}
	i.encodedAt = max(i.encodedAt, sim.Now()+i.peer.encodeDelay)
	i.scheduleEvent(i.encodedAt-sim.Now(), func(now time.Duration) { i.encodeFrame(now, plan, content) })
}

func (i *instance) encodeFrame(now time.Duration, plan engine.FramePlan, content framePayload) {
	video := i.simulator.config.video
	size := float64(plan.Bitrate) / video.FPS / 8
	if content.Reference = i.referenceFrame; plan.Keyframe {
		size, content.Reference = size*video.KeyframeRatio, 0
	}
	i.referenceFrame = content.CapturedAt
	payload, err := binary.Append(nil, binary.BigEndian, content)
	checkError(err)
	elidedSize := max(int(size)-len(payload), 0)
	i.engine.HandleEncodedFrame(now, wire.Frame{FrameHeader: plan.FrameHeader, Payload: payload, ElidedSize: elidedSize})
}

func (i *instance) DecodeFrame(id wire.PathID, frame wire.Frame) {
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
			i.engine.HandleDecodeFailure(now)
			return
		}
		lacksReference := content.Reference != 0 && content.Reference != i.referenceFrame
		// As in package native, a newer epoch discards the frames that wait behind another.
		if i.peer.hasMediaFailed || lacksReference || !isAccepted && uint64(frame.Epoch) != i.grant.GetEpoch() {
			i.engine.HandleDecodeFailure(now)
			return
		}
		i.referenceFrame = content.CapturedAt
		// An older instance shows the picture until a newer one has taken over.
		if i.number >= i.peer.connectedNumber {
			i.peer.session.recordRoundTrip(i, arrival)
			shown := decodedPicture{content.PictureAt, i.simulator.Now(), content.PictureAt != content.CapturedAt}
			if !i.isStopped {
				i.peer.session.pictures = append(i.peer.session.pictures, shown)
			}
			i.record.RecordDecode(content.PictureAt, len(frame.Payload)+frame.ElidedSize, frame.Epoch)
		}
		i.engine.HandleDecodedFrame(now, id, frame.FrameHeader)
	})
}

func (i *instance) ResetDecoder() { i.scheduleTask(decodeDelay, func() { i.referenceFrame = 0 }) }
