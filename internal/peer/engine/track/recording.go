package track

import (
	"time"

	"github.com/galewright/galewright/internal/wire"
)

// PlanRecordingFrame returns the full-quality plan of a picture, whatever the link delivers.
// It returns false if the picture may belong to a pause.
func (t *Send) PlanRecordingFrame(capturedAt time.Duration) (FramePlan, bool) {
	return FramePlan{FrameHeader: t.buildHeader(wire.EncodingMain, capturedAt), Bitrate: t.config.MaxBitrate}, t.source.IsPermitted(capturedAt)
}
