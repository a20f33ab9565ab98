package route

import (
	"fmt"
	"time"

	"github.com/galewright/galewright/internal/peer/engine/bandwidth"
	"github.com/galewright/galewright/internal/peer/engine/dataplane/packet"
	"github.com/galewright/galewright/internal/peer/engine/dataplane/ring"
	"github.com/galewright/galewright/internal/peer/engine/transfer"
	"github.com/galewright/galewright/internal/wire"
)

const (
	// maxFlightTime is the time after which an unreported packet is lost. It bounds the memory of a silent route.
	maxFlightTime = 15 * time.Second
	// A packet is lost once one that was sent a reorder window later has arrived. The window starts at 0,
	// and grows by reorderStep, up to maxReportDelay, whenever a packet that was declared lost arrives.
	reorderStep = 10 * time.Millisecond
	// maxUnreportedSize omits the reports of a long pause in the payload, which have left any queue.
	maxUnreportedSize = 500
	// maxClockError covers the resolution of both clocks and of the times in a report.
	maxClockError = 20 * time.Millisecond
)

// Payload identifies what a packet carried. Its Kind is 0 for a packet without payload.
type Payload struct {
	Kind packet.Kind
	// IsPartial marks a piece of a record other than the last, or a copy. Neither resolves the payload.
	IsPartial bool
	// IsReceipt marks a message record for which no user waits.
	IsReceipt bool
	// Track is that of a video fragment.
	Track wire.TrackIndex
	// ID is the index of a video fragment, or the ID of a message record.
	ID      uint64
	Segment transfer.Segment
}

// Resolver learns once whether a payload was delivered on path. Only a video fragment may be delivered after its loss.
// holdTime is the least time for which the receiver had held a delivered payload when it sent the report.
type Resolver func(payload Payload, path wire.PathID, isDelivered bool, holdTime time.Duration)

// Scope is a set of kinds of payload.
type Scope uint8

// Urgent is everything but file segments.
const (
	Urgent Scope = 1 << iota
	Segments
	AllPayloads = Urgent | Segments
)

type sentPacket struct {
	payload Payload
	sentAt  time.Duration
	// unreportedSize bytes without a sequence number have preceded the packet. They count as in flight with it.
	size, unreportedSize int32
	// isMarkedLost is true if the payload was resolved as lost while the packet was in flight.
	isResolved, isMarkedLost bool
}

// sendHistory remembers the packets of one route until they have arrived or are lost.
type sendHistory struct {
	path    wire.PathID
	resolve Resolver
	packets ring.Ring[sentPacket]
	// The packets from flightStart on are in flight. They have inFlightSize bytes, and the first left at inFlightSince.
	flightStart    uint64
	inFlightSize   int
	inFlightSince  time.Duration
	unreportedSize int
	// otherLegSize bytes of another leg have left since the newest packet. They count as its unreportedSize.
	otherLegSize int
	// No packet before outageEnd counts toward the loss ratio.
	outageEnd uint64
	// markedLostEnds holds, by Scope, the number before which all payloads have been marked as lost.
	markedLostEnds [AllPayloads]uint64
	// lostEnd is one more than the number of the last packet declared lost, or 0. It ended a run of lossRunCount.
	lostEnd       uint64
	lossRunCount  int
	reorderWindow time.Duration
	// arrivalRunCount packets have arrived since the last loss.
	arrivalRunCount int
	// arrivedSentAt is the departure of the newest packet that has arrived, and arrivedEnd follows its number.
	arrivedSentAt time.Duration
	arrivedEnd    uint64
	summary       bandwidth.Report
}

func (h *sendHistory) addPacket(now time.Duration, size int, payload Payload) {
	for oldest := h.packets.FindOldest(); oldest != nil && now-oldest.sentAt > maxFlightTime; {
		h.markPayloadLost(oldest)
		h.packets.DropOldest()
		oldest = h.packets.FindOldest()
	}
	if h.inFlightSize == 0 {
		h.inFlightSince = now
	}
	h.unreportedSize, h.otherLegSize = h.unreportedSize+h.otherLegSize, 0
	h.inFlightSize += size + h.unreportedSize
	h.packets.PushEntry(sentPacket{payload: payload, sentAt: now, size: int32(size), unreportedSize: int32(h.unreportedSize)})
	h.unreportedSize = 0
}

// addUnreported counts a packet without a sequence number. On a narrow link, reports take a large part of the capacity.
func (h *sendHistory) addUnreported(size int) {
	h.unreportedSize = min(h.unreportedSize+size, maxUnreportedSize)
}

// markPayloadsLost resolves the payloads of scope that are in flight as lost, so that they are sent again.
func (h *sendHistory) markPayloadsLost(scope Scope) {
	for _, part := range []Scope{Urgent, Segments} {
		if scope&part == 0 {
			continue
		}
		for number := max(h.markedLostEnds[part], h.packets.GetStart()); number < h.packets.GetEnd(); number++ {
			if sent := h.packets.FindEntry(number); (sent.payload.Kind == packet.KindSegment) == (part == Segments) {
				h.markPayloadLost(sent)
			}
		}
		h.markedLostEnds[part] = h.packets.GetEnd()
	}
}

func (h *sendHistory) markPayloadLost(sent *sentPacket) {
	if !sent.isResolved && !sent.isMarkedLost && !sent.payload.IsPartial {
		sent.isMarkedLost = true
		h.resolve(sent.payload, h.path, false, 0)
	}
}

// forgetFlight stops waiting for the packets in flight.
func (h *sendHistory) forgetFlight() {
	h.flightStart, h.outageEnd, h.inFlightSize = h.packets.GetEnd(), h.packets.GetEnd(), 0
}

// restoreFlight waits again for all remembered packets behind the newest that has arrived.
func (h *sendHistory) restoreFlight() {
	h.flightStart, h.inFlightSize = max(h.packets.GetStart(), h.arrivedEnd), 0
	for number := h.flightStart; number < h.packets.GetEnd(); number++ {
		sent := h.packets.FindEntry(number)
		h.inFlightSize += int(sent.size + sent.unreportedSize)
	}
}

// validateReport returns an error if report lists a packet that was not sent.
// It removes the arrival times if one of them precedes the departure of its packet.
func (h *sendHistory) validateReport(now time.Duration, report *packet.Report) error {
	end := report.GetEnd()
	if end > h.packets.GetEnd() {
		return fmt.Errorf("%w: report of packet %d after %d packets", wire.ErrMalformed, end-1, h.packets.GetEnd())
	}
	for index, arrivedAt := range report.Arrivals {
		number := end - uint64(len(report.Arrivals)-index)
		if number < h.flightStart || arrivedAt == packet.NoArrival {
			continue
		}
		if sent := h.packets.FindEntry(number); sent != nil && report.SentAt-arrivedAt > now-sent.sentAt+maxClockError {
			// The arrivals are still valid, but their times would lower the round trip.
			report.Arrivals = report.Arrivals[:0]
			break
		}
	}
	return nil
}

// applyReport resolves the packets of a valid report. The summary that it returns is valid until the next call.
func (h *sendHistory) applyReport(report *packet.Report, mtu *mtuSearch, hasQueue bool) *bandwidth.Report {
	end := report.GetEnd()
	h.summary = bandwidth.Report{SentAt: report.SentAt, Samples: h.summary.Samples[:0], Outcomes: h.summary.Outcomes[:0]}
	if newest := h.packets.FindEntry(end - 1); newest != nil {
		h.arrivedSentAt = newest.sentAt
		h.collectSamples(report)
		h.arrivedEnd = end
		h.resolveArrivals(report, mtu)
		h.detectLosses(report, mtu)
		if hasQueue {
			// A full queue also drops large packets while small ones pass.
			mtu.lostCount = 0
		}
		if mtu.detectBlackHole(h.packets.GetStart()) && !mtu.isBlocked {
			// Smaller packets remove this loss, so it must not lower the rate or add parity.
			h.summary.PacketCount, h.summary.LostCount = h.summary.PacketCount-h.summary.LostCount, 0
			h.summary.Outcomes = h.summary.Outcomes[:0]
		}
	}
	h.summary.InFlightSize, h.summary.InFlightSince = h.inFlightSize, h.inFlightSince
	return &h.summary
}

// collectSamples ends the flight of the packets up to the newest that has arrived.
func (h *sendHistory) collectSamples(report *packet.Report) {
	end, skippedSize := report.GetEnd(), 0
	if h.flightStart < h.packets.GetStart() {
		h.restoreFlight()
	}
	for ; h.flightStart < end; h.flightStart++ {
		sent := h.packets.FindEntry(h.flightStart)
		h.inFlightSize -= int(sent.size + sent.unreportedSize)
		index := len(report.Arrivals) - int(end-h.flightStart)
		if index < 0 || report.Arrivals[index] == packet.NoArrival {
			skippedSize += int(sent.size)
			continue
		}
		h.summary.Samples = append(h.summary.Samples, bandwidth.Sample{
			SentAt: sent.sentAt, ArrivedAt: report.Arrivals[index], Size: int(sent.size), SkippedSize: skippedSize,
			UnreportedSize: int(sent.unreportedSize),
		})
		skippedSize = 0
	}
	if first := h.packets.FindEntry(h.flightStart); first != nil {
		h.inFlightSince = first.sentAt
	}
}

func (h *sendHistory) resolveArrivals(report *packet.Report, mtu *mtuSearch) {
	for _, span := range report.Ranges {
		if span.Start < h.lostEnd && h.lostEnd <= span.End {
			h.reorderWindow, h.lostEnd = min(h.reorderWindow+reorderStep, maxReportDelay), 0
		}
		for number := max(span.Start, h.packets.GetStart()); number < span.End; number++ {
			sent := h.packets.FindEntry(number)
			switch {
			case sent.isResolved:
				continue
			case number < report.RejectedEnd:
				h.markPayloadLost(sent)
			case !sent.payload.IsPartial && (!sent.isMarkedLost || sent.payload.Kind == packet.KindFragment):
				h.resolve(sent.payload, h.path, true, report.GetHoldTime(number))
			}
			sent.isResolved = true
			h.summary.PacketCount++
			mtu.handleArrival(number, int(sent.size))
		}
	}
}

// detectLosses drops the oldest packets, as far as they are resolved or lost.
func (h *sendHistory) detectLosses(report *packet.Report, mtu *mtuSearch) {
	for number := h.packets.GetStart(); number < report.GetEnd(); number++ {
		sent := h.packets.FindEntry(number)
		switch {
		case sent.isResolved:
			h.lossRunCount = 0
			// Only losses of payload count, so the arrivals of other packets would make small packets seem immune to loss.
			if sent.payload.Kind != 0 && sent.payload.Kind != packet.KindPadding {
				h.summary.Outcomes = append(h.summary.Outcomes, bandwidth.Outcome{SentAt: sent.sentAt, Size: int(sent.size)})
			}
		case sent.sentAt > h.arrivedSentAt-h.reorderWindow:
			return
		case number >= h.outageEnd && sent.payload.Kind != packet.KindPadding:
			mtu.handleLoss(number, int(sent.size))
			// A packet before the first range may have arrived, and only its reports were lost.
			isCounted := number > report.Ranges[0].Start && sent.payload.Kind != 0 && mtu.allowsSize(int(sent.size))
			if isCounted && h.lossRunCount < 2*bandwidth.MaxLossRunCount {
				h.summary.Outcomes = append(h.summary.Outcomes, bandwidth.Outcome{SentAt: sent.sentAt, Size: int(sent.size), IsLost: true})
			}
			if h.lossRunCount++; h.lossRunCount <= bandwidth.MaxLossRunCount && isCounted {
				h.summary.PacketCount++
				h.summary.LostCount++
				h.lostEnd = number + 1
			}
		}
		if h.arrivalRunCount++; !sent.isResolved {
			h.arrivalRunCount = 0
		}
		h.markPayloadLost(sent)
		h.packets.DropOldest()
	}
}
