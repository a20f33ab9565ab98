package peer

import (
	"io"
	"time"

	"github.com/galewright/galewright/client"
	"github.com/galewright/galewright/internal/harness/loadtest/scenario"
)

// This file exports the models to tests that drive a client themselves.

// NewEncoder returns the model encoder at full bytes.
func NewEncoder(video scenario.Video) func(client.FramePlan) client.EncodedFrame {
	model := &encoder{device: new(mediaDevice), video: video, byteScale: 1}
	return func(plan client.FramePlan) client.EncodedFrame { return model.encodeFrame(plan.CapturedAt, plan) }
}

// NewDecoder returns the model decoder, which fails on a delta frame whose predecessor it has not decoded.
func NewDecoder() client.Decoder {
	return &decoder{device: new(mediaDevice), frameDecoded: func(time.Duration, client.Frame) {}}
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
