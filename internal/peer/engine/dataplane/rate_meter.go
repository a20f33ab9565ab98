package dataplane

import (
	"time"

	"github.com/galewright/galewright/internal/wire"
)

// A rate is averaged over meterBucketCount whole buckets: two seconds.
const (
	meterBucketDuration = 250 * time.Millisecond
	meterBucketCount    = 8
)

// rateMeter turns a rising byte count into a rate, without a timer.
type rateMeter struct {
	// startTotals holds the count at the start of each recent bucket, the current one last.
	startTotals [meterBucketCount + 1]uint64
	bucketIndex int64
	total       uint64
}

// setTotal must follow every change of the count.
func (m *rateMeter) setTotal(now time.Duration, total uint64) {
	index := int64(now / meterBucketDuration)
	for range min(index-m.bucketIndex, meterBucketCount+1) {
		copy(m.startTotals[:], m.startTotals[1:])
		m.startTotals[meterBucketCount] = m.total
	}
	m.bucketIndex, m.total = index, total
}

// getRate advances a copy of the meter.
func (m rateMeter) getRate(now time.Duration) wire.Bitrate {
	m.setTotal(now, m.total)
	size := m.startTotals[meterBucketCount] - m.startTotals[0]
	return wire.Bitrate(float64(size) * 8 / (meterBucketCount * meterBucketDuration).Seconds())
}
