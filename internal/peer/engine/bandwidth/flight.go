package bandwidth

import "time"

const (
	// defaultRoundTrip is assumed until the first sample if the caller has no hint.
	defaultRoundTrip = 300 * time.Millisecond
	// roundTripJitter is how far a round trip may exceed the minimum without any queue.
	roundTripJitter = 40 * time.Millisecond
)

// Departure records when a frame or datagram left. The caller keeps it for the Sample.
type Departure struct {
	SentAt time.Duration
	// endOffset is the number of bytes sent on the route up to and including this unit.
	endOffset int64
	// serialization is the time that a frame takes to pass a link of the estimated rate.
	serialization time.Duration
}

// Sample is the arrival of one frame or datagram.
type Sample struct {
	Departure
	// ArrivedAt is on the receiver's clock.
	ArrivedAt time.Duration
}

// getDelay returns the one-way delay plus the offset between the clocks.
func (s Sample) getDelay() time.Duration { return s.ArrivedAt - s.SentAt }

// Report is the content of one feedback datagram.
type Report struct {
	// SentAt is on the receiver's clock.
	SentAt  time.Duration
	Samples []Sample
	// PacketCount is the number of packets newly known to be received or lost.
	PacketCount, LostPacketCount int
}

// findNewestSample returns the sample that was sent last, or the zero Sample.
func (r Report) findNewestSample() Sample {
	var newest Sample
	for _, sample := range r.Samples {
		if sample.endOffset > newest.endOffset {
			newest = sample
		}
	}
	return newest
}

// flightTracker measures the round trip and what is sent but not yet reported.
type flightTracker struct {
	roundTrip time.Duration
	hasSample bool
	// isConfirmed is false until the first report of the route, and of an epoch that began in an outage.
	isConfirmed bool
	// probedRoundTrip is the minimum from before the first sample, or 0.
	probedRoundTrip time.Duration
	// sentOffset and reportedOffset count the bytes sent, and those up to the newest sample.
	sentOffset, reportedOffset int64
	reportedAt                 time.Duration
	// reportDueAt is when the next report is expected while bytes are in flight.
	reportDueAt time.Duration
}

func (t *flightTracker) recordSend(now time.Duration, size int) Departure {
	if t.getInFlightSize() == 0 {
		t.reportDueAt = now + t.getLoopDelay()
	}
	t.sentOffset += int64(size)
	return Departure{SentAt: now, endOffset: t.sentOffset}
}

// recordReport takes the newest sample of a report that left at reportSentAt on the receiver's clock.
func (t *flightTracker) recordReport(now, reportSentAt time.Duration, newest Sample) {
	roundTrip := max(now-newest.SentAt-(reportSentAt-newest.ArrivedAt), 0)
	if !t.hasSample {
		t.roundTrip, t.hasSample = roundTrip, true
	}
	t.isConfirmed = true
	t.roundTrip += (roundTrip - t.roundTrip) / 4
	t.reportedOffset, t.reportedAt, t.reportDueAt = newest.endOffset, now, now+MaxReportInterval
}

// estimateInitialQueue returns how long the first sample has queued behind other
// flows. A round trip of over twice the probed one is taken to be another route.
func (t *flightTracker) estimateInitialQueue() time.Duration {
	if t.roundTrip > 2*t.probedRoundTrip {
		return 0
	}
	return max(t.roundTrip-t.probedRoundTrip-roundTripJitter, 0)
}

func (t *flightTracker) getInFlightSize() int64 { return t.sentOffset - t.reportedOffset }

func (t *flightTracker) getLoopDelay() time.Duration { return t.roundTrip + MaxReportInterval }

// getSilence returns how long a report has been overdue.
func (t *flightTracker) getSilence(now time.Duration) time.Duration {
	if t.getInFlightSize() == 0 {
		return 0
	}
	return max(now-t.reportDueAt, 0)
}
