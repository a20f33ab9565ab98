package history

import (
	"time"

	"github.com/galewright/galewright/internal/wire"
)

// DecodedFrame is capture time (ms), decode time (ms), nominal bytes and epoch.
// As an array it takes 16 bytes in memory and about 20 in JSON.
type DecodedFrame [4]int32

// NewDecodedFrame rounds both instants down to milliseconds.
func NewDecodedFrame(capturedAt, decodedAt time.Duration, nominalBytes int, epoch wire.Epoch) DecodedFrame {
	return DecodedFrame{FloorMilliseconds(capturedAt), FloorMilliseconds(decodedAt), int32(nominalBytes), int32(epoch)}
}

// GetCaptureTime returns when the field peer captured the frame.
func (f DecodedFrame) GetCaptureTime() time.Duration { return time.Duration(f[0]) * time.Millisecond }

// GetDecodeTime returns when the expert decoded the frame, up to 2 ms early.
func (f DecodedFrame) GetDecodeTime() time.Duration { return time.Duration(f[1]) * time.Millisecond }

// GetSize returns the nominal size in bytes.
func (f DecodedFrame) GetSize() int { return int(f[2]) }

// GetEpoch returns the epoch in the frame's header.
func (f DecodedFrame) GetEpoch() wire.Epoch { return wire.Epoch(f[3]) }

// FloorMilliseconds converts an instant to the unit of frames and words.
func FloorMilliseconds(instant time.Duration) int32 {
	if instant < 0 {
		instant -= time.Millisecond - 1
	}
	return int32(instant / time.Millisecond)
}
