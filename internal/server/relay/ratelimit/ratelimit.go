// Package ratelimit implements lock-free rate limits for the per-packet path, by
// virtual scheduling (GCRA). Instants are durations on a monotonic clock.
package ratelimit

import (
	"hash/maphash"
	"net/netip"
	"sync/atomic"
	"time"
)

// Schedule models a link that serves one packet at a time. The zero value is idle.
type Schedule struct {
	idleAt atomic.Int64
}

// Reserve occupies the link for duration, and returns how long the packet waits
// for those before it. If that exceeds maxDelay, it reserves nothing and returns false.
func (s *Schedule) Reserve(now, duration, maxDelay time.Duration) (delay time.Duration, ok bool) {
	for {
		idleAt := s.idleAt.Load()
		start := max(now, time.Duration(idleAt))
		if start-now > maxDelay {
			return 0, false
		}
		if s.idleAt.CompareAndSwap(idleAt, int64(start+duration)) {
			return start - now, true
		}
	}
}

// Release returns the duration of a reservation whose packet has not been served.
func (s *Schedule) Release(duration time.Duration) { s.idleAt.Add(-int64(duration)) }

// GetIdleTime returns when all reserved packets have been served.
func (s *Schedule) GetIdleTime() time.Duration { return time.Duration(s.idleAt.Load()) }

// GetTransmissionTime returns the time that byteCount bytes take at bitsPerSecond.
func GetTransmissionTime(byteCount int, bitsPerSecond int64) time.Duration {
	return time.Duration(byteCount) * 8 * time.Second / time.Duration(bitsPerSecond)
}

// SourceLimiter limits events per IPv4 address or IPv6 /64. Sources hash to a fixed
// number of buckets, so spoofed addresses cannot make it grow.
type SourceLimiter struct {
	interval time.Duration
	seed     maphash.Seed
	buckets  [4096]Schedule
}

// NewSourceLimiter allows each source eventsPerSecond, in bursts of up to one second's worth.
func NewSourceLimiter(eventsPerSecond int) *SourceLimiter {
	return &SourceLimiter{interval: time.Second / time.Duration(eventsPerSecond), seed: maphash.MakeSeed()}
}

// Allow counts one event and reports whether it is within the limit.
func (l *SourceLimiter) Allow(now time.Duration, source netip.Addr) bool {
	key := source.As16()
	if source.Is6() {
		clear(key[8:])
	}
	bucket := &l.buckets[maphash.Bytes(l.seed, key[:])%uint64(len(l.buckets))]
	_, ok := bucket.Reserve(now, l.interval, time.Second-l.interval)
	return ok
}
