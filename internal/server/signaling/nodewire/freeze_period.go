package nodewire

import "time"

const millisecondsPerMinute = 60_000

// NewFreezePeriod returns the minuteCount minutes that end with the one of now.
func NewFreezePeriod(now time.Time, minuteCount int) *FreezePeriod {
	last := now.UnixMilli() / millisecondsPerMinute
	return &FreezePeriod{FirstMinute: last - int64(minuteCount) + 1, LastMinute: last}
}

// GetStartMs returns the Unix time at which the period begins.
func (p *FreezePeriod) GetStartMs() int64 { return p.GetFirstMinute() * millisecondsPerMinute }

// FindMinute returns the minute of timeMs, or the last one for a later time. isFound is false for an earlier time.
func (p *FreezePeriod) FindMinute(timeMs int64) (minute int64, isFound bool) {
	return min(timeMs/millisecondsPerMinute, p.GetLastMinute()), timeMs >= p.GetStartMs()
}
