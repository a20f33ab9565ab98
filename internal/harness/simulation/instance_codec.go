package simulation

import (
	"encoding/binary"
	"time"

	"github.com/galewright/galewright/internal/wire"
)

// The video is smaller than in production, because the packet count sets the cost of a run.
const (
	frameRate              = 10
	frameInterval          = time.Second / frameRate
	minBitrate, maxBitrate = 80_000, 160_000
	keyframeSizeRatio      = 4
	decodeDelay            = 5 * time.Millisecond
)

// captureFrame encodes a frame whose payload is its true capture time and that of
// its reference frame, or 0 for a keyframe.
func (i *instance) captureFrame(now time.Duration) {
	if i.isStopped {
		return
	}
	i.scheduleEvent(frameInterval, i.captureFrame)
	if i.peer.hasMediaFailed {
		return
	}
	plan, isPlanned := i.engine.FrameCaptured(now)
	if !isPlanned {
		return
	}
	size := int(plan.Bitrate) / frameRate / 8
	if plan.Keyframe {
		size, i.referenceFrame = size*keyframeSizeRatio, 0
	}
	payload := binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(nil, uint64(i.world.Now())), uint64(i.referenceFrame))
	i.referenceFrame, size = i.world.Now(), max(size, len(payload))
	if i.engine.FrameEncoded(now, plan, size) {
		i.paths[plan.Path].SendFrame(wire.Frame{FrameHeader: plan.FrameHeader, Payload: payload, ElidedSize: size - len(payload)})
	}
}

func (i *instance) decodeFrame(now time.Duration, id wire.PathID, frame wire.Frame) {
	// As in package client, a newer epoch discards the frames that wait for the decoder.
	if uint64(frame.Epoch) != i.grant.GetEpoch() {
		return
	}
	capturedAt, reference := time.Duration(binary.BigEndian.Uint64(frame.Payload)), time.Duration(binary.BigEndian.Uint64(frame.Payload[8:]))
	if i.peer.hasMediaFailed || reference != 0 && reference != i.referenceFrame {
		i.engine.KeyframeNeeded(now, id)
		return
	}
	i.referenceFrame = capturedAt
	// An older instance shows the picture until a newer one has taken over.
	if i.number >= i.peer.connectedNumber {
		i.peer.session.recordRoundTrip(i, id)
		i.record.RecordDecode(capturedAt, len(frame.Payload)+frame.ElidedSize, frame.Epoch)
	}
	i.engine.FrameDecoded(now, id, frame.FrameHeader)
}

func (i *instance) ResetDecoder() { i.scheduleTask(decodeDelay, func() { i.referenceFrame = 0 }) }
