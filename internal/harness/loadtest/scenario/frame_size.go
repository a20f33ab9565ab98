package scenario

import "github.com/galewright/galewright/internal/wire"

// The sizes of VP8 thumbnails of the browser benchmark's scene in Chromium, a third of a second apart.
const thumbnailKeyframeSize, thumbnailDeltaSize = 750, 400

// GetFrameSize returns the bytes that the model encoder makes of the plan with header and bitrate.
func (v Video) GetFrameSize(header wire.FrameHeader, bitrate wire.Bitrate) float64 {
	size := float64(bitrate) / v.FPS / 8
	switch {
	case header.Encoding == wire.EncodingThumbnail && header.Keyframe:
		return thumbnailKeyframeSize
	case header.Encoding == wire.EncodingThumbnail:
		return thumbnailDeltaSize
	case header.Keyframe:
		return size * v.KeyframeRatio
	default:
		return size
	}
}
