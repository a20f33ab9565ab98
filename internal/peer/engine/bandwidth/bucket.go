package bandwidth

import "time"

// Bucket is a leaky bucket of bytes whose rate may change at any time. The zero value is empty.
type Bucket struct {
	size      float64
	drainedAt time.Duration
}

// Drain applies rate to the time since the last call, and returns the size that remains.
// The bucket saves up at most maxCredit of unused time, as a negative size.
func (b *Bucket) Drain(now time.Duration, rate float64, maxCredit time.Duration) float64 {
	b.size = max(b.size-GetSendSize(now-b.drainedAt, rate), -GetSendSize(maxCredit, rate))
	b.drainedAt = now
	return b.size
}

// AddSize adds size bytes at the time of the last Drain.
func (b *Bucket) AddSize(size int) { b.size += float64(size) }

// LimitSize forgets what exceeds maxSize.
func (b *Bucket) LimitSize(maxSize float64) { b.size = min(b.size, maxSize) }

// GetSize returns the size as of the last Drain.
func (b *Bucket) GetSize() float64 { return b.size }

// GetEmptyTime returns when the bucket is empty at rate. Rounding cannot make that too early.
func (b *Bucket) GetEmptyTime(rate float64) time.Duration {
	return b.drainedAt + GetSendDuration(max(b.size, 0), rate) + time.Microsecond
}

// GetSendDuration returns how long size bytes take at rate bits per second.
func GetSendDuration(size, rate float64) time.Duration {
	return time.Duration(size * 8 * float64(time.Second) / rate)
}

// GetSendSize returns how many bytes pass in duration at rate bits per second.
func GetSendSize(duration time.Duration, rate float64) float64 {
	return float64(duration) * rate * (1 / (8 * float64(time.Second)))
}

func scaleDuration(duration time.Duration, factor float64) time.Duration {
	return time.Duration(float64(duration) * factor)
}

func divideDurations(dividend, divisor time.Duration) float64 {
	return float64(dividend) / float64(divisor)
}
