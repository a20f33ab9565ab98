package media

import (
	"time"

	"github.com/galewright/galewright/internal/wire"
)

// deliverFrames advances the head up to the first missing packet that can still be repaired.
func (r *Receiver) deliverFrames(now time.Duration) {
	for r.head < len(r.slots) {
		if first := &r.slots[r.head]; first.present && !first.First {
			// Anything but padding is the rest of a frame that was given up.
			r.needsKeyframe = r.needsKeyframe || first.getNominalSize() > 0
			r.head++
			continue
		}
		end, complete := r.scanFrame(r.head)
		switch {
		case complete:
			r.deliverFrame(now, r.slots[r.head:end])
		case end == len(r.slots):
			return
		case r.slots[end].present:
			// The sender abandoned this frame for a keyframe, which starts at end.
			r.needsKeyframe = true
		case now < r.getExpiry(&r.slots[end]):
			return
		default:
			r.requestKeyframe(now)
			end++
		}
		r.head = end
	}
}

// scanFrame returns the index after the last packet of the frame that starts at
// index start. If the frame is incomplete, end is the index where it is interrupted.
func (r *Receiver) scanFrame(start int) (end int, complete bool) {
	for index := start; index < len(r.slots); index++ {
		current := &r.slots[index]
		if !current.present || current.First && index > start {
			return index, false
		}
		if current.Last {
			return index + 1, true
		}
	}
	return len(r.slots), false
}

func (r *Receiver) deliverFrame(now time.Duration, parts []slot) {
	frame, err := joinFrame(parts)
	if err != nil || r.needsKeyframe && !frame.Keyframe {
		r.requestKeyframe(now)
		return
	}
	if frame.Keyframe {
		r.needsKeyframe, r.keyframeRequest = false, keyframeRequest{}
	}
	r.sink.FrameReceived(frame)
}

func (r *Receiver) requestKeyframe(now time.Duration) {
	r.needsKeyframe = true
	r.keyframeRequest.raise(now, r.roundTrip)
}

// skipToKeyframe moves the head past missing packets to a complete keyframe, if there is one.
func (r *Receiver) skipToKeyframe() bool {
	for start := r.head + 1; start < len(r.slots); start++ {
		if !r.slots[start].First {
			continue
		}
		end, complete := r.scanFrame(start)
		if !complete {
			continue
		}
		// The frame header is within the last two packets.
		if tail, err := joinFrame(r.slots[max(start, end-2):end]); err == nil && tail.Keyframe {
			r.head = start
			return true
		}
	}
	return false
}

func joinFrame(parts []slot) (wire.Frame, error) {
	var realSize, elidedSize int
	for index := range parts {
		realSize += len(parts[index].Payload)
		elidedSize += parts[index].ElidedSize
	}
	if realSize+elidedSize > wire.MaxFrameSize+wire.FrameHeaderSize {
		return wire.Frame{}, wire.ErrMalformed
	}
	encoded := make([]byte, 0, realSize)
	for index := range parts {
		encoded = append(encoded, parts[index].Payload...)
	}
	frame, err := wire.ParseFrame(encoded)
	frame.ElidedSize = elidedSize
	return frame, err
}
