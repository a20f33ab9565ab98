package linkmodel

import (
	"math"
	"time"

	"github.com/galewright/galewright/internal/wire"
)

// The defaults of RFC 8289. A queue of at most codelMinBacklog bytes is never too long.
const (
	codelTarget     = 5 * time.Millisecond
	codelInterval   = 100 * time.Millisecond
	codelMinBacklog = 1500
)

// Policer drops, without a queue, what exceeds a token bucket. The zero value drops nothing.
type Policer struct {
	Rate       wire.Bitrate
	BurstBytes int
}

// policerState holds the bytes that are missing from a full token bucket.
type policerState struct {
	usedBytes float64
	updatedAt time.Duration
}

func (s *policerState) admitPacket(now time.Duration, size int, policer Policer) bool {
	if policer.Rate == 0 {
		return true
	}
	s.usedBytes, s.updatedAt = max(s.usedBytes-(now-s.updatedAt).Seconds()*float64(policer.Rate)/8, 0), now
	if s.usedBytes > 0 && s.usedBytes+float64(size) > float64(policer.BurstBytes) {
		return false
	}
	s.usedBytes += float64(size)
	return true
}

// codelState is the control law of RFC 8289.
type codelState struct {
	// dropAllowedAt is 0 while the wait is below the target.
	dropAllowedAt, nextDropAt time.Duration
	dropCount, previousCount  int
	isDropping                bool
}

// shouldDrop takes a packet that reaches the head of the queue at instant, after waitTime.
func (s *codelState) shouldDrop(instant, waitTime time.Duration, backlogBytes int) bool {
	switch {
	case waitTime < codelTarget || backlogBytes <= codelMinBacklog:
		s.dropAllowedAt, s.isDropping = 0, false
		return false
	case s.dropAllowedAt == 0:
		s.dropAllowedAt = instant + codelInterval
		return false
	case instant < s.dropAllowedAt || s.isDropping && instant < s.nextDropAt:
		return false
	case s.isDropping:
		s.dropCount++
	default:
		addedCount := s.dropCount - s.previousCount
		if s.dropCount = 1; addedCount > 1 && instant-s.nextDropAt < 16*codelInterval {
			s.dropCount = addedCount
		}
		s.isDropping, s.previousCount, s.nextDropAt = true, s.dropCount, instant
	}
	s.nextDropAt += time.Duration(float64(codelInterval) / math.Sqrt(float64(s.dropCount)))
	return true
}
