package simulation

import (
	"time"

	"github.com/galewright/galewright/internal/wire"
)

// fixedEncoder models a camera that encodes by itself, and follows no plan.
type fixedEncoder struct {
	// keyframeInterval is in frames, and the sizes are in bytes.
	keyframeInterval        int
	keyframeSize, deltaSize int
	frameCount              int
}

func (i *instance) forwardFrame(now time.Duration, encoder *fixedEncoder, content framePayload) {
	header, size := wire.FrameHeader{CapturedAt: now}, encoder.deltaSize
	if header.Keyframe = encoder.frameCount%encoder.keyframeInterval == 0; header.Keyframe {
		size = encoder.keyframeSize
	}
	encoder.frameCount++
	i.engine.ForwardFrame(now, i.buildFrame(header, size, content))
}
