package dataplane

import (
	"time"

	"github.com/galewright/galewright/internal/wire"
)

// Goodput is averaged over goodputBucketCount whole buckets: two seconds.
const (
	goodputBucketDuration = 250 * time.Millisecond
	goodputBucketCount    = 8
)

// goodputMeter turns a rising byte count into a rate, without a timer.
type goodputMeter struct {
	// startTotals holds the count at the start of each recent bucket, the current one last.
	startTotals [goodputBucketCount + 1]uint64
	bucketIndex int64
	total       uint64
}

// setTotal must follow every change of the count.
func (m *goodputMeter) setTotal(now time.Duration, total uint64) {
	index := int64(now / goodputBucketDuration)
	for range min(index-m.bucketIndex, goodputBucketCount+1) {
		copy(m.startTotals[:], m.startTotals[1:])
		m.startTotals[goodputBucketCount] = m.total
	}
	m.bucketIndex, m.total = index, total
}

func (m *goodputMeter) getRate(now time.Duration) wire.Bitrate {
	m.setTotal(now, m.total)
	size := m.startTotals[goodputBucketCount] - m.startTotals[0]
	return wire.Bitrate(float64(size) * 8 / (goodputBucketCount * goodputBucketDuration).Seconds())
}
