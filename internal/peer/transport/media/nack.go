package media

import (
	"time"

	"github.com/galewright/galewright/internal/platform/clock"
)

const (
	// maxReorderDelay bounds the adaptive wait for a reordered packet.
	maxReorderDelay = 60 * time.Millisecond
	// reorderDecayDivisor shrinks that wait with each packet that was really lost.
	reorderDecayDivisor = 16
	// tailTimeout is the silence inside a frame after which its remaining packets
	// are presumed lost. At 10 frames a second or more, the next frame shows the gap first.
	tailTimeout = 120 * time.Millisecond
	// requestMargin is added to the round trip before a request is repeated. It covers jitter.
	requestMargin = 30 * time.Millisecond
	// earlyRepeatInterval bounds the wait before the second request. A long path
	// has time for only one round trip, so it must not depend on a single packet.
	earlyRepeatInterval = 150 * time.Millisecond
	// maxRequestsPerPacket bounds the feedback on a path that drops all large packets.
	maxRequestsPerPacket = 10
)

// collectRequests returns the missing packets whose request is due, and sets the next deadline.
func (r *Receiver) collectRequests(now time.Duration) []uint16 {
	r.deadline = clock.Never
	r.detectTailLoss(now)
	var requests []uint16
	for index := r.head; index < len(r.slots); index++ {
		missing := &r.slots[index]
		if missing.present || now >= r.getExpiry(missing) {
			continue
		}
		if now >= r.getRequestTime(missing) {
			missing.requestedAt = now
			missing.requestCount++
			if len(requests) < MaxRequestCount {
				requests = append(requests, uint16(r.base+int64(index)))
			}
		}
		r.deadline = min(r.deadline, r.getRequestTime(missing), r.getExpiry(missing))
	}
	return requests
}

// detectTailLoss presumes the next packet lost if the newest frame stays unfinished.
func (r *Receiver) detectTailLoss(now time.Duration) {
	if r.head == len(r.slots) {
		return
	}
	if newest := &r.slots[len(r.slots)-1]; newest.Last || newest.getNominalSize() == 0 {
		return
	}
	if timeoutAt := r.lastPacketAt + tailTimeout; now < timeoutAt {
		r.deadline = timeoutAt
		return
	}
	r.slots = append(r.slots, slot{missingSince: now, presumed: true})
}

func (r *Receiver) getRequestTime(missing *slot) time.Duration {
	interval := r.roundTrip + r.roundTrip/8 + requestMargin
	switch missing.requestCount {
	case 0:
		return missing.missingSince + r.reorderDelay
	case 1:
		return missing.requestedAt + min(interval, earlyRepeatInterval)
	case maxRequestsPerPacket:
		return clock.Never
	default:
		return missing.requestedAt + interval
	}
}

func (r *Receiver) getExpiry(missing *slot) time.Duration {
	return missing.missingSince + getRepairWindow(r.roundTrip)
}
