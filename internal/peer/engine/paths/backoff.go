package paths

import (
	"math/rand/v2"
	"time"
)

const (
	// freeCreationCount lets a join, a second standby and one replacement follow each other at once.
	freeCreationCount = 3
	// The delay then doubles with each creation from minBackoff to maxBackoff.
	minBackoff, maxBackoff = 2 * time.Second, 32 * time.Second
)

// Backoff limits how often a session asks for new paths, whatever the request and whether or not the paths worked.
type Backoff struct {
	random *rand.Rand
	// creationCount falls by one for each maxBackoff that passes after allowedAt.
	creationCount int
	allowedAt     time.Duration
}

// NewBackoff returns a Backoff that draws its jitter from random.
func NewBackoff(random *rand.Rand) *Backoff { return &Backoff{random: random} }

// RecordCreation records a grant with new paths.
func (b *Backoff) RecordCreation(now time.Duration) {
	b.creationCount = max(b.creationCount-int(max(now-b.allowedAt, 0)/maxBackoff), 0) + 1
	b.allowedAt = now
	if excessCount := b.creationCount - freeCreationCount; excessCount > 0 {
		limit := minBackoff << (excessCount - 1)
		if limit == maxBackoff {
			b.creationCount--
		}
		b.allowedAt += limit/2 + time.Duration(b.random.Int64N(int64(limit/2)))
	}
}

// Reset forgets the creations so far.
func (b *Backoff) Reset() { *b = Backoff{random: b.random} }

// AllowsCreation reports whether a request that creates a path may be sent.
func (b *Backoff) AllowsCreation(now time.Duration) bool { return now >= b.allowedAt }
