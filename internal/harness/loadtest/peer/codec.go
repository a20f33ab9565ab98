package peer

import (
	"encoding/binary"
	"errors"
	"math"
	"sync/atomic"
	"time"

	"github.com/galewright/galewright/internal/harness/loadtest/scenario"
	"github.com/galewright/galewright/internal/peer/engine"
	"github.com/galewright/galewright/internal/wire"
)

// A model frame starts with this header, and the rest is zeros. The generator
// measures with these fields, not with the product's frame header.
const (
	// tagOffset holds keyframeTag or deltaTag.
	tagOffset = 0
	// capturedAtOffset holds the capture time, which identifies the frame.
	capturedAtOffset = 1
	// referenceOffset holds the capture time of the previous encoded frame.
	referenceOffset = 9
	// sizeOffset holds the nominal size in bytes.
	sizeOffset      = 17
	frameHeaderSize = 21
)

// The first byte of a VP8 frame that is shown.
const keyframeTag, deltaTag = 0x10, 0x11

var (
	errDecoderFailed    = errors.New("peer: the decoder does not work")
	errFrameCorrupt     = errors.New("peer: the frame does not have its encoded size")
	errReferenceMissing = errors.New("peer: the previous encoded frame was not decoded")
)

// mediaDevice is the camera of a field peer or the decoding hardware of an expert.
type mediaDevice struct {
	// transitionCount is odd while the device does not work.
	transitionCount atomic.Int64
}

// setWorking reports whether the state has changed. Calls must not overlap.
func (d *mediaDevice) setWorking(working bool) bool {
	changed := working != d.isWorking()
	if changed {
		d.transitionCount.Add(1)
	}
	return changed
}

func (d *mediaDevice) isWorking() bool { return d.transitionCount.Load()%2 == 0 }

// referenceFrame is the last frame that a codec has processed. An interruption of the device discards it.
type referenceFrame struct {
	capturedAt      time.Duration
	transitionCount int64
}

func (d *mediaDevice) newReference(capturedAt time.Duration) referenceFrame {
	return referenceFrame{capturedAt, d.transitionCount.Load()}
}

// resolveReference returns the capture time of reference, or 0 if there is none.
func (d *mediaDevice) resolveReference(reference referenceFrame) time.Duration {
	if reference.transitionCount != d.transitionCount.Load() {
		return 0
	}
	return reference.capturedAt
}

// encoder produces frames of exactly the planned size.
type encoder struct {
	device    *mediaDevice
	video     scenario.Video
	byteScale float64
	reference referenceFrame
}

func (e *encoder) encodeFrame(capturedAt time.Duration, plan engine.FramePlan) wire.Frame {
	size, tag := e.video.GetFrameSize(plan.FrameHeader, plan.Bitrate), byte(deltaTag)
	if plan.Keyframe {
		tag = keyframeTag
	}
	nominalSize := max(frameHeaderSize, int(math.Round(size)))
	payload := make([]byte, max(frameHeaderSize, int(math.Round(size*e.byteScale))))
	payload[tagOffset] = tag
	binary.BigEndian.PutUint64(payload[capturedAtOffset:], uint64(capturedAt))
	binary.BigEndian.PutUint64(payload[referenceOffset:], uint64(e.device.resolveReference(e.reference)))
	binary.BigEndian.PutUint32(payload[sizeOffset:], uint32(nominalSize))
	e.reference = e.device.newReference(capturedAt)
	return wire.Frame{FrameHeader: plan.FrameHeader, Payload: payload, ElidedSize: nominalSize - len(payload)}
}

// decoder implements [native.Decoder] with keyframe dependence.
type decoder struct {
	device       *mediaDevice
	frameDecoded func(capturedAt time.Duration, frame wire.Frame)
	reference    referenceFrame
}

func (d *decoder) Decode(frame wire.Frame) error {
	payload, reference := frame.Payload, d.device.resolveReference(d.reference)
	switch {
	case !d.device.isWorking():
		return errDecoderFailed
	case len(payload) < frameHeaderSize ||
		int(binary.BigEndian.Uint32(payload[sizeOffset:])) != len(payload)+frame.ElidedSize:
		return errFrameCorrupt
	case payload[tagOffset] == deltaTag &&
		(reference == 0 || uint64(reference) != binary.BigEndian.Uint64(payload[referenceOffset:])):
		return errReferenceMissing
	}
	d.reference = d.device.newReference(time.Duration(binary.BigEndian.Uint64(payload[capturedAtOffset:])))
	d.frameDecoded(d.reference.capturedAt, frame)
	return nil
}

func (d *decoder) Reset() { d.reference = referenceFrame{} }
