package dataplane

import (
	"slices"
	"time"

	"github.com/galewright/galewright/internal/peer/engine/bandwidth"
	"github.com/galewright/galewright/internal/peer/engine/transfer"
	"github.com/galewright/galewright/internal/peer/transport"
	"github.com/galewright/galewright/internal/platform/clock"
	"github.com/galewright/galewright/internal/wire"
)

const (
	// An arrival this long after the last acknowledgement causes the next one, so
	// a steady flow needs no timer. At 15 frames a second, every second frame does.
	packetAcknowledgementInterval = 70 * time.Millisecond
	frameAcknowledgementInterval  = 105 * time.Millisecond
	// maxUnacknowledgedCount causes an earlier acknowledgement above about 30 Mbit/s.
	maxUnacknowledgedCount = 256
	// arrivalSampleInterval is the least time between the reported arrivals of packets.
	arrivalSampleInterval = 8 * time.Millisecond
	// maxArrivalCount bounds each list of arrivals, and maxRangeCount the
	// remembered ranges, so that an acknowledgement fits a datagram.
	maxArrivalCount = 12
	maxRangeCount   = 256
	// repeatCount is the number of acknowledgements that cover each packet. At 30%
	// loss, 0.2% of the packets then go unacknowledged.
	repeatCount = 5
)

// packetRange holds the packet numbers from start to end, exclusive.
type packetRange struct {
	start, end uint64
	// remainingCount is the number of acknowledgements that still have to include the range.
	remainingCount int
}

type arrival struct {
	number    uint64
	arrivedAt time.Duration
}

// acknowledger records what arrives under one epoch and builds the acknowledgements.
type acknowledger struct {
	// path is where the newest frame or packet arrived. Arrival times cover only that path.
	path wire.PathID
	// ranges is sorted, disjoint and not adjacent. It covers all paths.
	ranges                                 []packetRange
	packetArrivals, frameArrivals          []arrival
	videoPacketCount, lostVideoPacketCount int
	unacknowledgedCount                    int
	advertisedWindow                       int
	sentAt, deadline                       time.Duration
	message                                Acknowledgement
}

func newAcknowledger() acknowledger {
	return acknowledger{deadline: clock.Never, advertisedWindow: transfer.MaxWindowSize}
}

func (a *acknowledger) frameArrived(now time.Duration, path wire.PathID, frame transport.VideoArrival) {
	a.scheduleAcknowledgement(now, path, frameAcknowledgementInterval)
	a.frameArrivals = appendArrival(a.frameArrivals, arrival{uint64(frame.Number), now})
	a.videoPacketCount += frame.PacketCount
	a.lostVideoPacketCount += frame.LostPacketCount
}

func (a *acknowledger) packetArrived(now time.Duration, path wire.PathID, number uint64) {
	a.scheduleAcknowledgement(now, path, packetAcknowledgementInterval)
	a.addNumber(number)
	a.packetArrivals = appendArrival(a.packetArrivals, arrival{number, now})
	if a.unacknowledgedCount++; a.unacknowledgedCount >= maxUnacknowledgedCount {
		a.deadline = now
	}
}

// pingArrived acknowledges every remembered range at once, because the sender may have missed them.
func (a *acknowledger) pingArrived(now time.Duration, path wire.PathID, number uint64) {
	a.packetArrived(now, path, number)
	a.ranges[0].remainingCount = max(a.ranges[0].remainingCount, 1)
	a.deadline = now
}

// windowChanged acknowledges at once if the sender may be waiting for a window that has opened.
func (a *acknowledger) windowChanged(now time.Duration, window int) {
	if len(a.ranges) > 0 && window > 2*a.advertisedWindow {
		a.ranges[len(a.ranges)-1].remainingCount = repeatCount
		a.deadline = now
	}
}

func (a *acknowledger) scheduleAcknowledgement(now time.Duration, path wire.PathID, interval time.Duration) {
	if path != a.path || now-a.sentAt >= interval {
		a.deadline = now
	}
	if path != a.path {
		a.path = path
		a.clearArrivals()
	}
	a.deadline = min(a.deadline, a.sentAt+bandwidth.MaxReportInterval)
}

func (a *acknowledger) clearArrivals() {
	a.packetArrivals, a.frameArrivals = a.packetArrivals[:0], a.frameArrivals[:0]
	a.videoPacketCount, a.lostVideoPacketCount = 0, 0
}

func (a *acknowledger) addNumber(number uint64) {
	position := len(a.ranges)
	for position > 0 && a.ranges[position-1].start > number {
		position--
	}
	if position > 0 && a.ranges[position-1].end >= number {
		position--
	} else {
		a.ranges = slices.Insert(a.ranges, position, packetRange{start: number})
	}
	span := &a.ranges[position]
	span.end, span.remainingCount = max(span.end, number+1), repeatCount
	if next := position + 1; next < len(a.ranges) && a.ranges[next].start == span.end {
		span.end = a.ranges[next].end
		a.ranges = slices.Delete(a.ranges, next, next+1)
	}
	// No sender has packets this far apart in flight, and the bound keeps run lengths short.
	for len(a.ranges) > maxRangeCount || a.ranges[len(a.ranges)-1].start > a.ranges[0].end+maxInFlightCount {
		a.ranges = a.ranges[1:]
	}
}

// buildAcknowledgement returns a message that is valid until the next call.
func (a *acknowledger) buildAcknowledgement(now time.Duration, window int) *Acknowledgement {
	message := &a.message
	message.clearFields()
	message.SentAtUs = uint64(now.Microseconds())
	message.PacketArrivals = encodeArrivals(message.PacketArrivals, now, a.packetArrivals)
	message.FrameArrivals = encodeArrivals(message.FrameArrivals, now, a.frameArrivals)
	message.VideoPacketCount, message.LostVideoPacketCount = uint32(a.videoPacketCount), uint32(a.lostVideoPacketCount)
	if oldest := slices.IndexFunc(a.ranges, func(span packetRange) bool { return span.remainingCount > 0 }); oldest >= 0 {
		message.PacketEnd, message.WindowSize, a.advertisedWindow = a.ranges[len(a.ranges)-1].end, uint32(window), window
		for i := len(a.ranges) - 1; i >= oldest; i-- {
			span := &a.ranges[i]
			span.remainingCount--
			message.RunLengths = append(message.RunLengths, span.end-span.start)
			if i > oldest {
				message.RunLengths = append(message.RunLengths, span.start-a.ranges[i-1].end)
			}
		}
	}
	a.clearArrivals()
	a.sentAt, a.deadline, a.unacknowledgedCount = now, clock.Never, 0
	return message
}

// appendArrival keeps the newest arrival, and earlier ones arrivalSampleInterval
// apart. That includes the first of each burst, which has the least queueing delay.
func appendArrival(arrivals []arrival, newest arrival) []arrival {
	count := len(arrivals)
	if count == maxArrivalCount || count >= 2 && arrivals[count-1].arrivedAt-arrivals[count-2].arrivedAt < arrivalSampleInterval {
		arrivals = arrivals[:count-1]
	}
	return append(arrivals, newest)
}

func encodeArrivals(pairs []uint64, now time.Duration, arrivals []arrival) []uint64 {
	for _, entry := range arrivals {
		pairs = append(pairs, entry.number, uint64((now - entry.arrivedAt).Microseconds()))
	}
	return pairs
}

// clearFields empties the message and keeps the capacity of its lists.
func (m *Acknowledgement) clearFields() {
	*m = Acknowledgement{RunLengths: m.RunLengths[:0], PacketArrivals: m.PacketArrivals[:0], FrameArrivals: m.FrameArrivals[:0]}
}
