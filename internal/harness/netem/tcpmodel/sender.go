package tcpmodel

import (
	"bytes"
	"math"
	"slices"
	"syscall"
	"time"

	"github.com/galewright/galewright/internal/platform/clock"
)

// The values of RFC 6298, RFC 6928 and the defaults of Linux.
const (
	// initialTimeout is the retransmission timeout before the first RTT sample.
	initialTimeout = time.Second
	// minTimeoutMargin is the least by which the timeout exceeds the smoothed RTT.
	minTimeoutMargin = 200 * time.Millisecond
	// maxTimeout caps the exponential backoff.
	maxTimeout = 120 * time.Second
	// A connection fails after this many retransmissions: 127 s and about 15 minutes.
	maxSYNRetryCount  = 6
	maxDataRetryCount = 15

	initialWindow = 10
	// windowDecrease is CUBIC's factor for the congestion window after a loss.
	windowDecrease = 0.7
	// A segment is lost once a transmission this many later is acknowledged.
	reorderThreshold = 3

	// From this consecutive timeout on, each one halves a segment size above the MTU.
	blackHoleTimeoutCount = 3
	minSegmentSize        = 48
)

// outstandingSpan was sent and is not cumulatively acknowledged.
type outstandingSpan struct {
	span
	latest transmission
	// At most one of the two is set.
	selectivelyAcked, lost bool
}

// sender is the sending half of an [Endpoint].
type sender struct {
	unsent            bytes.Buffer
	outstanding       []outstandingSpan // ascending by sequence
	nextSequence      int64
	transmissionCount int64
	segmentSize       int
	closed, sentFIN   bool

	// The congestion window and the threshold count segments.
	congestionWindow, slowStartThreshold float64
	// Losses below recoveryEnd belong to a window that has been reduced already.
	recoveryEnd int64

	smoothedRTT, rttVariation time.Duration
	timeoutCount              int
	deadline                  time.Duration
}

func newSender(packetSize int) sender {
	return sender{
		segmentSize:        packetSize - HeaderSize,
		congestionWindow:   initialWindow,
		slowStartThreshold: math.Inf(1),
		deadline:           clock.Never,
	}
}

func (s *sender) isOpen() bool { return s.nextSequence > 0 }

// GetDeadline returns when to call HandleTimeout, or [clock.Never].
func (e *Endpoint) GetDeadline() time.Duration { return e.deadline }

// Flush sends lost segments, then new ones, as far as the windows allow.
func (e *Endpoint) Flush(now time.Duration) {
	if e.err != nil || !e.isOpen() {
		return
	}
	budget := int(e.congestionWindow) - e.countInFlight()
	for index := range e.outstanding {
		if e.outstanding[index].lost && budget > 0 {
			e.transmitSpan(now, &e.outstanding[index])
			budget--
		}
	}
	windowEnd := e.remote.expectedSequence + int64(receiveWindowSize-e.remote.unread.Len())
	for ; budget > 0 && e.unsent.Len() > 0 && e.nextSequence < windowEnd; budget-- {
		e.sendNewSpan(now, kindData, bytes.Clone(e.unsent.Next(e.segmentSize)))
	}
	if e.closed && !e.sentFIN && e.unsent.Len() == 0 && budget > 0 {
		e.sentFIN = true
		e.sendNewSpan(now, kindFIN, nil)
	}
}

func (s *sender) countInFlight() (count int) {
	for index := range s.outstanding {
		if sent := &s.outstanding[index]; !sent.selectivelyAcked && !sent.lost {
			count++
		}
	}
	return count
}

func (e *Endpoint) sendNewSpan(now time.Duration, kind segmentKind, data []byte) {
	next := span{kind: kind, sequence: e.nextSequence, data: data}
	e.nextSequence = next.getEnd()
	e.outstanding = append(e.outstanding, outstandingSpan{span: next})
	e.transmitSpan(now, &e.outstanding[len(e.outstanding)-1])
}

func (e *Endpoint) transmitSpan(now time.Duration, sent *outstandingSpan) {
	e.transmissionCount++
	sent.latest, sent.lost = transmission{number: e.transmissionCount, sentAt: now}, false
	if e.deadline == clock.Never {
		e.restartTimer(now)
	}
	e.wire.SendSegment(now, &Segment{span: sent.span, transmission: sent.latest, cumulativeAck: e.expectedSequence})
}

func (s *sender) restartTimer(now time.Duration) {
	timeout := initialTimeout
	if s.smoothedRTT > 0 {
		timeout = s.smoothedRTT + max(minTimeoutMargin, 4*s.rttVariation)
	}
	s.deadline = now + min(maxTimeout, timeout<<s.timeoutCount)
	if len(s.outstanding) == 0 {
		s.deadline = clock.Never
	}
}

func (e *Endpoint) handleAcknowledgement(now time.Duration, segment *Segment) {
	ackedCount := 0
	for ackedCount < len(e.outstanding) && e.outstanding[ackedCount].getEnd() <= segment.cumulativeAck {
		ackedCount++
	}
	if segment.echo.number > 0 {
		e.recordRTT(now - segment.echo.sentAt)
	} else if segment.kind == kindSYN && ackedCount > 0 && e.timeoutCount == 0 {
		e.recordRTT(now - e.outstanding[0].latest.sentAt)
	}
	if ackedCount > 0 {
		e.growWindow(ackedCount)
		e.outstanding = slices.Delete(e.outstanding, 0, ackedCount)
		e.timeoutCount = 0
		e.restartTimer(now)
	}
	if segment.echo.number > 0 {
		e.detectLosses(now, segment.echo)
	}
}

func (s *sender) recordRTT(sample time.Duration) {
	if s.smoothedRTT == 0 {
		s.smoothedRTT, s.rttVariation = max(sample, time.Microsecond), sample/2
		return
	}
	s.rttVariation += ((s.smoothedRTT - sample).Abs() - s.rttVariation) / 4
	s.smoothedRTT += (sample - s.smoothedRTT) / 8
}

func (s *sender) growWindow(ackedCount int) {
	switch {
	case s.congestionWindow > float64(2*len(s.outstanding)):
		// The application, not the window, limits the rate.
	case s.congestionWindow < s.slowStartThreshold:
		s.congestionWindow = min(s.slowStartThreshold, s.congestionWindow+float64(ackedCount))
	default:
		s.congestionWindow += float64(ackedCount) / s.congestionWindow
	}
}

// detectLosses marks the spans that were sent well before the acknowledged
// transmission, by count or (RFC 8985) by time, and does the fast retransmit.
func (e *Endpoint) detectLosses(now time.Duration, acked transmission) {
	for index := range e.outstanding {
		sent := &e.outstanding[index]
		switch {
		case sent.selectivelyAcked || sent.latest.number == acked.number:
			sent.selectivelyAcked, sent.lost = true, false
		case sent.latest.number+reorderThreshold <= acked.number || sent.latest.sentAt+e.smoothedRTT/4 < acked.sentAt:
			sent.lost = true
			if sent.sequence >= e.recoveryEnd {
				e.reduceWindow()
				e.transmitSpan(now, sent)
				e.restartTimer(now)
			}
		}
	}
}

func (s *sender) reduceWindow() {
	s.slowStartThreshold = max(2, s.congestionWindow*windowDecrease)
	s.congestionWindow = s.slowStartThreshold
	s.recoveryEnd = s.nextSequence
}

// HandleTimeout retransmits the oldest segment and doubles the timeout, or fails
// the endpoint after the last retry.
func (e *Endpoint) HandleTimeout(now time.Duration) {
	oldest := e.outstanding[0]
	e.timeoutCount++
	if e.timeoutCount > maxDataRetryCount || (oldest.kind == kindSYN && e.timeoutCount > maxSYNRetryCount) {
		e.Abort(syscall.ETIMEDOUT)
		return
	}
	if e.timeoutCount == 1 {
		e.reduceWindow()
	}
	e.congestionWindow = 1
	// A real stack also shrinks segments in an outage, and then probes upward
	// again. Testing the MTU gives the same result without the probing.
	if e.timeoutCount >= blackHoleTimeoutCount && HeaderSize+len(oldest.data) > e.wire.GetMTU() {
		e.splitSpans(max(minSegmentSize, len(oldest.data)/2))
	}
	for index := range e.outstanding {
		e.outstanding[index].lost = !e.outstanding[index].selectivelyAcked
	}
	e.restartTimer(now)
	e.Flush(now)
}

func (s *sender) splitSpans(segmentSize int) {
	s.segmentSize = segmentSize
	var parts []outstandingSpan
	for _, rest := range s.outstanding {
		for len(rest.data) > segmentSize {
			part := rest
			part.data = rest.data[:segmentSize]
			parts = append(parts, part)
			rest.data, rest.sequence = rest.data[segmentSize:], part.getEnd()
		}
		parts = append(parts, rest)
	}
	s.outstanding = parts
}
