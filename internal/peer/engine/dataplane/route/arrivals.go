package route

import (
	"slices"
	"time"

	"github.com/galewright/galewright/internal/peer/engine/bandwidth"
	"github.com/galewright/galewright/internal/peer/engine/dataplane/packet"
	"github.com/galewright/galewright/internal/platform/clock"
)

const (
	// A packet that arrives reportInterval after an unreported one causes a report, so a steady flow needs no timer.
	reportInterval = 50 * time.Millisecond
	// maxReportDelay is the longest that an arrival waits for its report.
	maxReportDelay = 70 * time.Millisecond
	// minRequestInterval grants the request of each frame up to 24 frames a second.
	minRequestInterval = 40 * time.Millisecond
	// maxReportSpacing keeps reports on a congested route more frequent than overdueTimeout.
	maxReportSpacing = 100 * time.Millisecond
	// repeatCount is the number of reports that cover each packet. At 30% loss, 0.2% then go unreported.
	repeatCount = 5
	// The highest range is discarded after staleRangeGain times as many consecutive packets have arrived below it.
	staleRangeGain = 3
)

// Arrivals records the packets of one of the other peer's routes.
type Arrivals struct {
	Joiner packet.Joiner
	// route is the local route of the newest packet.
	route  *Route
	report packet.Report
	// lowestNumbers holds the lowest number that arrived before each recent report, the next one first.
	lowestNumbers [repeatCount]uint64
	// dueAt is the time of the next report, or clock.Never.
	dueAt time.Duration
	// reportedAt is the time of the newest report, and answeredAt that of the newest answer to a probe.
	reportedAt, answeredAt time.Duration
	// Before nextRequestAt, packet.ReportNow is granted only if hasGap: a packet is missing since the newest report.
	nextRequestAt time.Duration
	hasGap        bool
	// lowerCount is the number of packets since the last one above all ranges.
	lowerCount uint64
	// arrivedAt is the time of the newest packet, and activeUntil the end of the time in which more payload is likely.
	arrivedAt, activeUntil time.Duration
}

// Contains reports whether packet number is known to have arrived.
func (a *Arrivals) Contains(number uint64) bool {
	position := a.findPosition(number)
	return position > 0 && a.report.Ranges[position-1].End > number
}

// findPosition returns the index of the first range that starts above number.
func (a *Arrivals) findPosition(number uint64) int {
	position := len(a.report.Ranges)
	for position > 0 && a.report.Ranges[position-1].Start > number {
		position--
	}
	return position
}

// AddPacket records the arrival of a packet with a sequence number.
func (a *Arrivals) AddPacket(now time.Duration, header packet.Header, isRejected bool) {
	number, report := header.Sequence, &a.report
	a.discardStaleRanges(number)
	if a.dueAt == clock.Never {
		// Until now, each repetition of the last report has carried its arrival times.
		report.Arrivals = report.Arrivals[:0]
		copy(a.lowestNumbers[1:], a.lowestNumbers[:])
		a.lowestNumbers[0] = number
	}
	if len(report.Ranges) > 0 && number >= report.GetEnd() && now-a.arrivedAt < outageTimeout {
		a.route.uplink.trial.countIncomingLoss(now, int(min(number-report.GetEnd(), bandwidth.MaxLossRunCount)))
	}
	a.hasGap = a.hasGap || len(report.Ranges) > 0 && number > report.GetEnd()
	if len(report.Ranges) == 0 || number >= report.GetEnd() {
		if len(report.Arrivals) > 0 && number-report.GetEnd() >= uint64(packet.MaxArrivalCount-len(report.Arrivals)) {
			report.Arrivals = report.Arrivals[:0]
		}
		for missing := number; len(report.Arrivals) > 0 && missing > report.GetEnd(); missing-- {
			report.Arrivals = append(report.Arrivals, packet.NoArrival)
		}
		report.Arrivals = append(report.Arrivals, max(now, a.arrivedAt))
	}
	a.addNumber(number)
	if isRejected {
		report.RejectedEnd = max(report.RejectedEnd, number+1)
	}
	a.arrivedAt = max(now, a.arrivedAt)
	a.scheduleReport(now, header.Mode)
}

// discardStaleRanges forgets the ranges above number if the sequence continues below them. The sender
// rejects every report that lists a packet which it has not sent, so one wrong number would silence the route.
func (a *Arrivals) discardStaleRanges(number uint64) {
	report := &a.report
	if len(report.Ranges) == 0 || number >= report.GetEnd() {
		a.lowerCount = 0
		return
	}
	a.lowerCount++
	position, highest := a.findPosition(number), report.Ranges[len(report.Ranges)-1]
	if position < len(report.Ranges) && a.lowerCount >= staleRangeGain*(highest.End-highest.Start) {
		report.Ranges, report.Arrivals = report.Ranges[:position], report.Arrivals[:0]
		report.RejectedEnd, a.lowerCount = min(report.RejectedEnd, number), 0
	}
}

// scheduleReport follows each arrival. Reports do not become more frequent
// with the frame rate, and become less frequent on a route that they congest.
func (a *Arrivals) scheduleReport(now time.Duration, mode packet.Mode) {
	isRequested := mode == packet.ReportNow && (a.hasGap || now >= a.nextRequestAt)
	if isRequested {
		a.nextRequestAt = now + minRequestInterval
	}
	if isRequested || mode == packet.Probe || len(a.report.Arrivals) >= packet.MaxArrivalCount/2 ||
		a.dueAt-now <= maxReportDelay-reportInterval {
		a.dueAt = now
	}
	spacing := max(min(a.route.getReportSpacing(), maxReportSpacing), a.route.uplink.budget.reportSpacing)
	a.dueAt = max(min(a.dueAt, now+maxReportDelay), a.reportedAt+spacing)
}

func (a *Arrivals) addNumber(number uint64) {
	ranges, position := a.report.Ranges, a.findPosition(number)
	if position > 0 && ranges[position-1].End >= number {
		position--
	} else {
		ranges = slices.Insert(ranges, position, packet.Range{Start: number})
	}
	ranges[position].End = max(ranges[position].End, number+1)
	if next := position + 1; next < len(ranges) && ranges[next].Start == ranges[position].End {
		ranges[position].End = ranges[next].End
		ranges = slices.Delete(ranges, next, next+1)
	}
	a.report.Ranges = slices.Delete(ranges, 0, max(len(ranges)-packet.MaxRangeCount, 0))
	a.lowestNumbers[0] = min(a.lowestNumbers[0], number)
}

func (a *Arrivals) appendReport(buffer []byte, now time.Duration) []byte {
	// The range before the oldest recent packet stays, because it bounds the loss between them.
	oldest := max(a.findPosition(slices.Min(a.lowestNumbers[:]))-2, 0)
	a.report.Ranges = slices.Delete(a.report.Ranges, 0, oldest)
	a.report.SentAt = max(now, a.arrivedAt)
	return a.report.AppendTo(buffer)
}
