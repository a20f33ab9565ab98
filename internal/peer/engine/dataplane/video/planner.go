package video

import (
	"time"

	"github.com/galewright/galewright/internal/peer/engine/bandwidth"
	"github.com/galewright/galewright/internal/wire"
)

const (
	// keyframeInterval is the least time between two keyframe plans. It lets an encoder
	// answer the first, and bounds what a failing decoder can request.
	keyframeInterval = 300 * time.Millisecond
	// maxBacklog is the sending time of earlier frames above which a frame is skipped.
	maxBacklog = 150 * time.Millisecond
	// backlogHorizon is the time in which smaller frames make up for a smaller backlog.
	backlogHorizon = 500 * time.Millisecond
	// maxRepairDelay is the age at which resent frames may arrive. Beyond it, a smaller keyframe replaces them.
	maxRepairDelay = 800 * time.Millisecond
	// After reportTimeout without a report, either direction may have paused. The frame interval then grows to
	// maxUnreportedInterval, which adds little to a paused queue and still counts as moving video.
	reportTimeout         = 600 * time.Millisecond
	maxUnreportedInterval = 380 * time.Millisecond
	// A link with fastRateGain times the minimum bitrate drains such a queue quickly, and has twice the timeout.
	fastRateGain = 3
)

// Budget is what the routes offer to video now.
type Budget struct {
	// Rate is the part of their estimates that remains for the encoder, in bits per second.
	// It is 0 while a new frame would be late on every route.
	Rate float64
	// IsConfirmed is false while reports are overdue, and until the first one after an outage.
	IsConfirmed bool
	// ExceedsWindow is true if more is in flight than Rate explains, which is the first sign of a fade.
	ExceedsWindow bool
	// UnreportedTime is how long the state of the best route has been unknown.
	UnreportedTime time.Duration
	// PrecedesBlindSending is true if blind keyframes would join the unreported frames in the queue of a paused link.
	PrecedesBlindSending bool
}

// Bitrates bound the plans.
type Bitrates struct {
	// Min is that of keyframes, unless the budget is lower.
	Min, Max wire.Bitrate
	// Frames are skipped instead of shrinking below DeltaFloor, and keyframes keep KeyframeFloor.
	DeltaFloor, KeyframeFloor wire.Bitrate
}

// Planner decides the size and the type of each frame before it is encoded,
// so that a slow link leaves no backlog and no broken reference chain.
type Planner struct {
	sender   *Sender
	bitrates Bitrates
	// rate is that of the newest budget above 0.
	rate float64
	// sent drains the sizes of the frames at the budget's rate.
	sent bandwidth.Bucket
	// chainIntact is false from a discard until the next keyframe.
	chainIntact    bool
	nextKeyframeAt time.Duration
	// plannedAt is the time of the newest frame that was not skipped.
	plannedAt time.Duration
	// keyframeSize is the size of the newest keyframe, and keyframeEnd the index behind its last fragment.
	keyframeSize int
	keyframeEnd  uint64
	// The receiver has needed the fragment neededIndex, which the sender does not hold, since neededSince.
	neededIndex uint64
	neededSince time.Duration
}

// NewPlanner returns the Planner of the frames of sender.
func NewPlanner(sender *Sender, bitrates Bitrates) *Planner {
	return &Planner{sender: sender, bitrates: bitrates, rate: float64(bitrates.Min)}
}

// getSafeBitrate returns the bitrate of keyframes, and of the frames for a route whose state is unknown.
func (p *Planner) getSafeBitrate() wire.Bitrate {
	// A keyframe is as large as several frames, so on a narrow link it must shrink faster than they do.
	share := min(p.rate/float64(p.bitrates.Min), 1)
	return max(wire.Bitrate(float64(p.bitrates.Min)*share*share), p.bitrates.KeyframeFloor)
}

// PlanFrame returns how to encode a captured frame. A bitrate of 0 skips it.
func (p *Planner) PlanFrame(now time.Duration, budget Budget) (bitrate wire.Bitrate, keyframe bool) {
	if budget.Rate <= 0 {
		return 0, false
	}
	p.rate = budget.Rate
	queuedSize, _ := p.sender.GetBacklog(now)
	backlog := bandwidth.GetSendDuration(max(p.sent.Drain(now, budget.Rate, 0), float64(queuedSize)), budget.Rate)
	if backlog > maxBacklog || now-p.plannedAt < p.getMinFrameInterval(budget) {
		return 0, false
	}
	switch p.plannedAt = now; {
	case !p.chainIntact && now >= p.nextKeyframeAt:
		p.nextKeyframeAt = now + keyframeInterval
		return p.getSafeBitrate(), true
	case !budget.IsConfirmed:
		return p.getSafeBitrate(), false
	}
	bitrate = wire.Bitrate(budget.Rate * (1 - backlog.Seconds()/backlogHorizon.Seconds()))
	if budget.ExceedsWindow {
		bitrate = min(bitrate, p.bitrates.Min)
	}
	return min(max(bitrate, p.bitrates.DeltaFloor), p.bitrates.Max), false
}

func (p *Planner) getMinFrameInterval(budget Budget) time.Duration {
	timeout := reportTimeout
	if budget.Rate >= fastRateGain*float64(p.bitrates.Min) && !budget.PrecedesBlindSending {
		timeout *= 2
	}
	return min(budget.UnreportedTime-timeout, maxUnreportedInterval)
}

// PlanStandbyKeyframe replaces PlanFrame while no route answers. It keeps a recent keyframe
// queued, so that the end of the outage waits for neither the camera nor the encoder.
func (p *Planner) PlanStandbyKeyframe(now, roundTrip time.Duration) (bitrate wire.Bitrate, keyframe bool) {
	if keyframe = now >= p.nextKeyframeAt; keyframe {
		p.Restart()
		// On a long route, the keyframe would be late after a shorter wait.
		interval := min(max((maxRepairDelay-roundTrip)/2, keyframeInterval/3), keyframeInterval)
		bitrate, p.nextKeyframeAt, p.sent = p.getSafeBitrate(), now+interval, bandwidth.Bucket{}
	}
	// The keyframe counts against the rate when it leaves, not while it waits.
	p.sent.Drain(now, 0, 0)
	return bitrate, keyframe
}

// SendFrame queues frame in records of at most maxRecordSize bytes. It reports
// false if the frame is too large or depends on a discarded one.
func (p *Planner) SendFrame(now time.Duration, frame wire.Frame, maxRecordSize int) bool {
	size := len(frame.Payload) + frame.ElidedSize
	if queuedSize, _ := p.sender.GetBacklog(now); max(size, queuedSize) > wire.MaxFrameSize {
		p.Restart()
		return false
	}
	if p.chainIntact = p.chainIntact || frame.Keyframe; !p.chainIntact {
		if frame.CapturedAt > p.nextKeyframeAt-keyframeInterval {
			// The encoder has dropped the frame that was planned as a keyframe.
			p.nextKeyframeAt = now
		}
		return false
	}
	p.sender.AddFrame(now, frame, maxRecordSize)
	p.sent.AddSize(size)
	if frame.Keyframe {
		p.keyframeSize, p.keyframeEnd = size, p.sender.GetEnd()
	}
	return true
}

// DiscardStale restarts if the queued fragments would be late on a route with
// that delay and pacingRate, and a keyframe would be quicker.
func (p *Planner) DiscardStale(now, delay time.Duration, pacingRate float64) {
	queuedSize, age := p.sender.GetBacklog(now)
	isLarger := queuedSize > 2*p.keyframeSize || queuedSize > p.keyframeSize && p.sender.GetStart() >= p.keyframeEnd
	if isLarger && age+delay+bandwidth.GetSendDuration(float64(queuedSize), pacingRate) > maxRepairDelay {
		p.Restart()
		p.sent = bandwidth.Bucket{}
	}
}

// Restart discards all undelivered frames, and makes a keyframe due.
func (p *Planner) Restart() {
	p.sender.DiscardBefore(p.sender.GetEnd())
	p.chainIntact = false
}

// HandleStatus takes the lowest fragment that the receiver needs, and whether it is discarding delta frames.
func (p *Planner) HandleStatus(now time.Duration, nextIndex uint64, needsKeyframe bool) {
	// A receiver cannot continue if it waits for a fragment that is gone, or has skipped past those that exist.
	isAhead := nextIndex > p.sender.GetEnd()
	if nextIndex != p.neededIndex || !isAhead && nextIndex >= p.sender.GetStart() {
		p.neededIndex, p.neededSince = nextIndex, now
	}
	isBlocked := now-p.neededSince >= keyframeInterval
	if !isAhead {
		p.sender.ConfirmBefore(nextIndex)
	} else if isBlocked && nextIndex < maxSkippedIndex {
		p.Restart()
		p.sender.fragments.DropBefore(nextIndex)
	}
	isKeyframeInFlight := p.sender.GetStart() < p.keyframeEnd
	if (needsKeyframe || isBlocked) && !isKeyframeInFlight {
		p.Restart()
		p.neededSince = now
	}
}
