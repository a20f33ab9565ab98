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
	// Files gets what the others leave, and MinFiles its minimum share whatever they take.
	Files
	MinFiles
	classCount
)

const (
	// burstInterval separates the bursts of a class, which saves timers and system calls.
	burstInterval = 30 * time.Millisecond
	// minVideoBurstSize lets a small keyframe, or two resent frames, leave at once on a new route.
	minVideoBurstSize = 33_000
	// maxSpeechWait is how long speech may have to wait in the link's queue for one burst of video.
	maxSpeechWait = 60 * time.Millisecond
	// Where one packet takes longer than that, video enters a queue of at most maxNarrowQueue.
	maxNarrowQueue = 150 * time.Millisecond
	// maxVideoLead is how far video, with its repairs, may run ahead of the route's rate beyond one such burst.
	maxVideoLead = 150 * time.Millisecond
	// minBurstSize makes a burst of two packets, whose spacing shows the rate of the link, and whose losses an overflow.
	minBurstSize = 1500
	// messageScale keeps a message within about 60 ms of the route's own delay.
	messageScale = 0.2
	// maxBurstSize fits a default socket buffer and one segmentation offload call.
	maxBurstSize = 56 << 10
	// timerSlack is how late the timer of a burst may fire without a loss of rate, as on a starved CPU.
	timerSlack = 50 * time.Millisecond
	// minWindowSize keeps a slow route measurable.
	minWindowSize = 3 * wire.MaxDatagramSize
)

// Multiples of the route's rate.
const (
	// messageGain leaves some of the rate to the other classes.
	messageGain = 0.7
	// MinFileShare completes a chunk in 6 s on a link of 0.5 Mbit/s.
	MinFileShare = 0.2
	// videoGain lets a frame take less than its interval. The planner bounds the mean.
	videoGain = 2.5
)

// pacer divides the packets of one route into bursts. Every packet
// counts against the files, which therefore get what the other classes leave.
type pacer struct {
	buckets [classCount]bandwidth.Bucket
	// videoLead drains the video at the route's rate.
	videoLead bandwidth.Bucket
	// burstLimits holds the size up to which each bucket may fill now; it is negative between bursts.
	burstLimits [classCount]float64
	// isFileWaiting is true if segments wait only for their time.
	isFileWaiting bool
}

func (p *pacer) addPacket(kind packet.Kind, size int) {
	p.buckets[Files].AddSize(size)
	switch kind {
	case packet.KindMessage:
		p.buckets[Messages].AddSize(size)
	case packet.KindFragment, packet.KindParity:
		p.buckets[Video].AddSize(size)
		p.videoLead.AddSize(size)
	case packet.KindSegment:
		p.buckets[MinFiles].AddSize(size)
	default:
	}
}

// getVideoBurstSize returns how much video may leave at once. Speech cannot overtake it in the link's queue.
func (r *Route) getVideoBurstSize() float64 {
	if r.speechUntil > r.sentAt {
		return min(minVideoBurstSize, bandwidth.GetSendSize(maxSpeechWait, r.Estimator.GetLinkRate()))
	}
	return minVideoBurstSize
}

// wouldDelaySpeech reports whether video must wait in the sender, where speech can still overtake it.
func (r *Route) wouldDelaySpeech() bool {
	estimator := r.Estimator
	return r.speechUntil > r.sentAt && estimator.GetPacketTime() > maxSpeechWait &&
		float64(r.history.inFlightSize) > bandwidth.GetSendSize(estimator.GetRoundTrip()+maxNarrowQueue, estimator.GetCapacity())
}

// getMessageScale returns the share of the usual burst size that a message should have to wait for.
func (r *Route) getMessageScale() float64 {
	if r.messagesUntil > r.sentAt && !r.Estimator.IsShared() {
		return messageScale
	}
	return 1
}

// GetPacingRate returns the rate at which class leaves.
func (r *Route) GetPacingRate(class Class) float64 {
	rate, scale := r.Estimator.GetRate(), min(r.Estimator.GetBurstScale(), r.getMessageScale())
	maxLead := r.getVideoBurstSize()*scale + bandwidth.GetSendSize(maxVideoLead, rate)
	switch {
	case class == Messages:
		return rate * messageGain
	case class == MinFiles:
		return rate * MinFileShare
	case class == Video && r.pacer.videoLead.GetSize() < maxLead:
		return rate * (1 + (videoGain-1)*scale)
	}
	return rate
}

// startBursts lets each class whose previous burst has drained send another.
func (r *Route) startBursts(now time.Duration) {
	r.pacer.videoLead.Drain(now, r.Estimator.GetRate(), 0)
	for class := range classCount {
		rate, slack := r.GetPacingRate(class), time.Duration(0)
		size := max(bandwidth.GetSendSize(burstInterval, rate), minBurstSize)
		switch {
		case class == MinFiles:
			size = 0
			r.pacer.buckets[class].LimitSize(wire.MaxDatagramSize + bandwidth.GetSendSize(overdueTimeout, rate))
		case class == Video:
			size = max(size, r.getVideoBurstSize()-r.pacer.videoLead.GetSize())
			// A burst that has arrived does not delay its repair.
			r.pacer.buckets[class].LimitSize(float64(r.history.inFlightSize))
		case class == Files && r.pacer.isFileWaiting:
			slack = timerSlack
		}
		size = max(min(size, maxBurstSize)*r.Estimator.GetBurstScale(), min(size, minBurstSize))
		r.pacer.burstLimits[class] = size * r.getMessageScale()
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

// HandleResentFrame ends a large burst, so that the first frames of other sessions on the uplink precede the next one.
func (r *Route) HandleResentFrame() {
	r.pacer.burstLimits[Video] = min(r.pacer.burstLimits[Video], minVideoBurstSize/4)
}

// SetFileWaiting states whether segments wait for the route's next burst.
func (r *Route) SetFileWaiting(isWaiting bool) {
	r.pacer.isFileWaiting = isWaiting && r.isWindowOpen(Files)
}

func (r *Route) isWindowOpen(class Class) bool {
	switch class {
	case Files:
		// Without media, the least window needs no confirmation, because no other packets would bring one.
		// Neither does a route whose uplink has just proved its rate.
		return r.mediaUntil <= r.payloadSentAt && !r.IsOverdue() && r.history.inFlightSize < minWindowSize ||
			(r.IsConfirmed() || r.Estimator.HasInheritedRate() && !r.IsOverdue()) && float64(r.history.inFlightSize) < r.getFileWindow()
	case MinFiles:
		return r.IsConfirmed() && r.delay < outageTimeout
	case Video:
		return (!r.IsSilent() || r.mayLackOnlyReports) && !r.wouldDelaySpeech()
	default:
		return !r.IsSilent()
	}
}
