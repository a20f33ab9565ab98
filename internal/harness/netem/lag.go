package netem

import "time"

// Lag says how late a shaper forwarded packets and applied events. Lag that is
// large beside the links' delays means that the process is overloaded.
type Lag struct{ P50, P99, Max time.Duration }

const (
	lagBucketWidth = 250 * time.Microsecond
	// lagBucketCount covers one second. Beyond it, a percentile is reported as the maximum.
	lagBucketCount = 4000
)

type lagHistogram struct {
	buckets                [lagBucketCount]int64
	sampleCount            int64
	maximum, recentMaximum time.Duration
}

func (h *lagHistogram) recordSample(lag time.Duration) {
	if index := lag / lagBucketWidth; index < lagBucketCount {
		h.buckets[index]++
	}
	h.sampleCount++
	h.maximum, h.recentMaximum = max(h.maximum, lag), max(h.recentMaximum, lag)
}

func (h *lagHistogram) summarize() Lag {
	return Lag{P50: h.computePercentile(50), P99: h.computePercentile(99), Max: h.maximum}
}

// computePercentile rounds up to the end of a bucket.
func (h *lagHistogram) computePercentile(percent int64) time.Duration {
	var count int64
	for index := range h.buckets {
		if count += h.buckets[index]; count*100 >= h.sampleCount*percent {
			return min(h.maximum, time.Duration(index+1)*lagBucketWidth)
		}
	}
	return h.maximum
}
