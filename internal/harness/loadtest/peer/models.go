package peer

import (
	"io"
	"time"

	"github.com/galewright/galewright/client"
	"github.com/galewright/galewright/internal/harness/loadtest/scenario"
	"github.com/galewright/galewright/internal/peer/engine"
	"github.com/galewright/galewright/internal/wire"
)

// This file exports the models to tests that drive a client themselves.

// NewEncoder returns the model encoder at full bytes.
func NewEncoder(video scenario.Video) func(client.FramePlan) client.EncodedFrame {
	model := &encoder{device: new(mediaDevice), video: video, byteScale: 1}
	return func(plan client.FramePlan) client.EncodedFrame {
		header := wire.FrameHeader{Keyframe: plan.Keyframe}
		if plan.Thumbnail {
			header.Encoding = wire.EncodingThumbnail
		}
		frame := model.encodeFrame(plan.CapturedAt, engine.FramePlan{
			FrameHeader: header, Bitrate: wire.Bitrate(plan.Bitrate),
		})
		return client.EncodedFrame{Payload: frame.Payload, Keyframe: plan.Keyframe}
	}
}

// NewDecoder returns the model decoder, which fails on a delta frame whose predecessor it has not decoded.
func NewDecoder() client.Decoder {
	return clientDecoder{&decoder{device: new(mediaDevice), frameDecoded: func(time.Duration, wire.Frame) {}}}
}

type clientDecoder struct{ *decoder }

func (d clientDecoder) Decode(frame client.Frame) error {
	return d.decoder.Decode(wire.Frame{Payload: frame.Payload})
}

// NewContent returns a pseudo-random file of size bytes that uses no memory.
func NewContent(seed string, size int64) *io.SectionReader {
	return io.NewSectionReader(newContent(seed, size), 0, size)
}

// NewPausableClock returns a clock whose timers wait while it is paused.
func NewPausableClock(source client.Clock) (pausable client.Clock, setPaused func(bool)) {
	model := &pausableClock{Clock: source}
	return model, model.setPaused
}
