package video_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/galewright/galewright/internal/peer/engine/video"
	"github.com/galewright/galewright/internal/wire"
)

func TestSelectorPrefersSharpPicturesAndNeverGoesBack(t *testing.T) {
	var selector video.Selector
	for index, step := range []struct {
		arrivedMs, capturedMs int
		encoding              wire.Encoding
		isHidden, isRepeated  bool
	}{
		{100, 50, wire.EncodingMain, false, false},
		{150, 100, wire.EncodingThumbnail, true, false},
		{600, 550, wire.EncodingThumbnail, false, false},
		{650, 300, wire.EncodingMain, true, false},
		{660, 550, wire.EncodingMain, false, true},
		{700, 650, wire.EncodingMain, false, false},
		// A wrong capture time hides the main encoding for less than a stall.
		{800, 900_000, wire.EncodingThumbnail, false, false},
		{900, 850, wire.EncodingMain, true, false},
		{1800, 1750, wire.EncodingMain, false, false},
		// An older picture does not end a stall.
		{3000, 2900, wire.EncodingThumbnail, false, false},
		{4500, 1900, wire.EncodingMain, true, false},
		{4600, 3000, wire.EncodingMain, false, false},
	} {
		frame := wire.FrameHeader{CapturedAt: time.Duration(step.capturedMs) * time.Millisecond}
		frame.Encoding = step.encoding
		selector.SelectFrame(time.Duration(step.arrivedMs)*time.Millisecond, time.Duration(step.arrivedMs-step.capturedMs)*time.Millisecond, &frame)
		assert.Equal(t, step.isHidden, frame.Hidden, "step %d", index)
		assert.Equal(t, step.isRepeated, frame.Repeated, "step %d", index)
	}
}
