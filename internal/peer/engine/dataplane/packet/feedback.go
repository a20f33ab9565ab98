package packet

import (
	"encoding/binary"
	"math"
	"time"

	"github.com/galewright/galewright/internal/wire"
)

// Limits that let a Report pass an MTU of 576 bytes.
const (
	MaxRangeCount   = 32
	MaxArrivalCount = 128
)

// NoArrival is the arrival time of a packet that is missing, or came after its successor.
const NoArrival = time.Duration(-1)

// Range holds the sequence numbers from Start to End, exclusive.
type Range struct{ Start, End uint64 }

// Report lists the arrivals on one route. It may travel on any route. Times are on the receiver's clock.
type Report struct {
	// Path and Route name the route as its sender does.
	Path   wire.PathID
	Route  uint32
	SentAt time.Duration
	// RejectedEnd is one more than the highest sequence number whose payload the receiver
	// has rejected. The sender treats the payload of all lower, unresolved packets as lost.
	RejectedEnd uint64
	// Ranges holds the newest packets that have arrived. It is not empty, sorted, disjoint and not adjacent.
	Ranges []Range
	// Arrivals holds the times of the consecutive packets that end at GetEnd. They do not decrease.
	Arrivals []time.Duration
}

// GetEnd returns one more than the highest sequence number that has arrived.
func (r *Report) GetEnd() uint64 { return r.Ranges[len(r.Ranges)-1].End }

// GetHoldTime returns the time from the arrival of packet number to the report, or a lower bound if it is not listed.
func (r *Report) GetHoldTime(number uint64) time.Duration {
	for _, arrivedAt := range r.Arrivals[max(len(r.Arrivals)-int(r.GetEnd()-number), 0):] {
		if arrivedAt != NoArrival {
			return r.SentAt - arrivedAt
		}
	}
	return 0
}

// AppendTo appends the encoded report to buffer. Both lists are encoded as differences, newest first.
func (r *Report) AppendTo(buffer []byte) []byte {
	previousStart, previousTime := r.GetEnd(), r.SentAt/timeUnit
	buffer = AppendNumbers(buffer, uint64(r.Path), uint64(r.Route), uint64(previousTime), previousStart, r.RejectedEnd,
		uint64(len(r.Ranges)-1))
	for i := len(r.Ranges) - 1; i >= 0; i-- {
		buffer = AppendNumbers(buffer, previousStart-r.Ranges[i].End, r.Ranges[i].End-r.Ranges[i].Start)
		previousStart = r.Ranges[i].Start
	}
	for i := len(r.Arrivals) - 1; i >= 0; i-- {
		if r.Arrivals[i] == NoArrival {
			buffer = append(buffer, 0)
			continue
		}
		buffer = binary.AppendUvarint(buffer, uint64(previousTime-r.Arrivals[i]/timeUnit)+1)
		previousTime = r.Arrivals[i] / timeUnit
	}
	return buffer
}

// Parse replaces the report by the one in body, and reuses the memory of its lists.
func (r *Report) Parse(body []byte) error {
	reader := Reader{Rest: body}
	r.Path = wire.PathID(reader.ReadBounded(math.MaxUint32))
	r.Route = uint32(reader.ReadBounded(math.MaxUint32))
	previousTime := reader.ReadNumber()
	previousStart := reader.ReadNumber()
	r.SentAt = time.Duration(previousTime) * timeUnit
	r.RejectedEnd = reader.ReadNumber()
	r.Ranges = append(r.Ranges[:0], make([]Range, reader.ReadBounded(MaxRangeCount-1)+1)...)
	for i := len(r.Ranges) - 1; i >= 0; i-- {
		end := previousStart - reader.ReadBounded(previousStart)
		previousStart = end - reader.ReadBounded(end)
		r.Ranges[i] = Range{previousStart, end}
	}
	var arrivals [MaxArrivalCount]time.Duration
	first := len(arrivals)
	for ; len(reader.Rest) > 0 && first > 0; first-- {
		arrivals[first-1] = NoArrival
		if difference := reader.ReadBounded(previousTime + 1); difference > 0 {
			previousTime -= difference - 1
			arrivals[first-1] = time.Duration(previousTime) * timeUnit
		}
	}
	r.Arrivals = append(r.Arrivals[:0], arrivals[first:]...)
	return reader.GetError("report")
}

// Status is the state of the receiver of video and files. It accompanies reports.
type Status struct {
	// Number rises with each status, so that the sender can ignore a late one.
	Number uint64
	// NextFragment is the lowest video fragment that the receiver still needs.
	NextFragment  uint64
	NeedsKeyframe bool
	// FileWindow is how many bytes of segments may be in flight.
	FileWindow int
	// WaitReason is the backpressure that keeps the receiver from finishing a transfer.
	WaitReason wire.Reason
	// Tracks holds an encoded TrackStatus for each track that has had a subscription.
	Tracks []byte
}

// AppendTo appends the encoded status to buffer.
func (s Status) AppendTo(buffer []byte) []byte {
	flags := uint64(s.WaitReason) << 1
	if s.NeedsKeyframe {
		flags |= 1
	}
	return append(AppendNumbers(buffer, s.Number, s.NextFragment, uint64(s.FileWindow), flags), s.Tracks...)
}

// ParseStatus reverses Status.AppendTo.
func ParseStatus(body []byte) (Status, error) {
	reader := Reader{Rest: body}
	status := Status{Number: reader.ReadNumber(), NextFragment: reader.ReadNumber()}
	status.FileWindow = int(reader.ReadBounded(math.MaxInt32))
	flags := reader.ReadBounded(math.MaxInt32)
	status.NeedsKeyframe, status.WaitReason = flags&1 != 0, wire.Reason(flags>>1)
	if len(reader.Rest) > 0 {
		status.Tracks = reader.Rest
	}
	return status, reader.GetError("status")
}
