package route

import (
	"time"

	"github.com/galewright/galewright/internal/peer/engine/bandwidth"
	"github.com/galewright/galewright/internal/peer/engine/dataplane/packet"
	"github.com/galewright/galewright/internal/platform/clock"
	"github.com/galewright/galewright/internal/wire"
)

// Class is a kind of traffic that is paced.
type Class uint8

// Classes, in order of priority.
const (
	Messages Class = iota
	Video
	Files
	classCount
)

const (
	// burstInterval separates the bursts of a class, which saves timers and system calls.
	burstInterval = 30 * time.Millisecond
	// minVideoBurstSize lets a small keyframe leave at once on a new route, like the initial window of RFC 6928.
	minVideoBurstSize = 14_600
	// maxBurstSize fits a default socket buffer and one segmentation offload call.
	maxBurstSize = 56 << 10
	// timerSlack is how late the timer of a burst may fire without a loss of rate, as on a starved CPU.
	timerSlack = 50 * time.Millisecond
	// minWindowSize keeps a slow route measurable.
	minWindowSize = 3 * wire.MaxDatagramSize
)

// pacingGains holds the multiple of the route's rate at which each class leaves. Messages leave some
// of it to the others. A frame takes less than its interval, and its planner bounds the mean.
var pacingGains = [classCount]float64{Messages: 0.7, Video: 2.5, Files: 1}

// pacer divides the packets of one route into bursts. Every packet
// counts against the files, which therefore get what the other classes leave.
type pacer struct {
	buckets [classCount]bandwidth.Bucket
	// burstLimits holds the size up to which each bucket may fill now; it is negative between bursts.
	burstLimits [classCount]float64
	// isFileWaiting is true if segments wait only for their time.
	isFileWaiting bool
}

func (p *pacer) addPacket(kind packet.Kind, size int) {
	p.buckets[Files].AddSize(size)
	if kind == packet.KindMessage {
		p.buckets[Messages].AddSize(size)
	} else if kind == packet.KindFragment || kind == packet.KindParity {
		p.buckets[Video].AddSize(size)
	}
}

// GetPacingRate returns the rate at which class leaves.
func (r *Route) GetPacingRate(class Class) float64 { return r.Estimator.GetRate() * pacingGains[class] }

// startBursts lets each class whose previous burst has drained send another.
func (r *Route) startBursts(now time.Duration) {
	for class := range classCount {
		rate, slack := r.GetPacingRate(class), time.Duration(0)
		size := bandwidth.GetSendSize(burstInterval, rate)
		if class == Video {
			size = max(size, minVideoBurstSize)
		} else if class == Files && r.pacer.isFileWaiting {
			slack = timerSlack
		}
		r.pacer.burstLimits[class] = min(size, maxBurstSize) * r.Estimator.GetBurstScale()
		if r.pacer.buckets[class].Drain(now, rate, slack) > 0 {
			r.pacer.burstLimits[class] = -1
		}
	}
}

// CanSend reports whether a packet of class may leave at the time of the last ranking.
func (r *Route) CanSend(class Class) bool {
	return r.pacer.buckets[class].GetSize() <= r.pacer.burstLimits[class] && r.isWindowOpen(class)
}

// GetSendTime returns when the next burst of class may start, or clock.Never while that needs a report.
func (r *Route) GetSendTime(class Class) time.Duration {
	if !r.isWindowOpen(class) {
		return clock.Never
	}
	return r.pacer.buckets[class].GetEmptyTime(r.GetPacingRate(class))
}

// SetFileWaiting states whether segments wait for the route's next burst.
func (r *Route) SetFileWaiting(isWaiting bool) {
	r.pacer.isFileWaiting = isWaiting && r.isWindowOpen(Files)
}

func (r *Route) isWindowOpen(class Class) bool {
	if class != Files {
		return !r.IsSilent()
	}
	return r.IsConfirmed() && float64(r.history.inFlightSize) < max(r.Estimator.GetWindow(), minWindowSize)
}
