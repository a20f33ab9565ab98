package dataplane

import (
	"slices"
	"time"

	"github.com/galewright/galewright/internal/peer/engine/dataplane/packet"
	"github.com/galewright/galewright/internal/peer/engine/dataplane/route"
	"github.com/galewright/galewright/internal/peer/engine/dataplane/video"
	"github.com/galewright/galewright/internal/wire"
)

const (
	// Video leaves fileShare of the rate to waiting files, unless it would fall below its minimum bitrate.
	// It takes the last fileShare of its maximum bitrate only when the files get as much as it does.
	fileShare = 0.3
	// videoShare of the rate leaves room for a fall of the capacity, unless other flows would take that room.
	// The minimum bitrate may take all of it.
	videoShare = 0.8
	// maxPriorityShare bounds what speech, messages and feedback take from the video's budget.
	maxPriorityShare = 0.9
	// From parityRoundTrip on, a resent fragment leaves a visible gap, so parity accompanies video.
	parityRoundTrip = 250 * time.Millisecond
	// From stallingRoundTrip on, a resent fragment that is lost too stalls the picture.
	stallingRoundTrip = 2 * parityRoundTrip
	// Each fragment with parity earns parityLossGain times the loss ratio of it, within these bounds.
	parityLossGain = 5
	minParityRatio = 0.05
	maxParityRatio = 0.9
	// Heavy loss comes in longer runs, so the gain grows in proportion above a mean of heavyLossRatio.
	// A shorter peak is one run or an overflow, and more parity would only displace frames.
	heavyLossRatio = 0.075
	// urgentParityRatio protects the fragments that end a freeze, on any route that may lose them.
	urgentParityRatio = 0.25
	// lowRatePeriod is how long the rate must stay below the minimum bitrate to be reported.
	lowRatePeriod = time.Second
)

// ThumbnailBitrate still gives a moving picture of about 160 by 90 pixels.
const ThumbnailBitrate wire.Bitrate = 40_000

func (c *Config) getBitrates() video.Bitrates {
	bitrates := video.Bitrates{
		Min: c.MinVideoBitrate, Max: c.MaxVideoBitrate, DeltaFloor: c.MinVideoBitrate, KeyframeFloor: c.MinVideoBitrate,
	}
	if c.PreferSharpness {
		bitrates.DeltaFloor = c.MaxVideoBitrate
	} else if c.AllowThumbnail {
		bitrates.DeltaFloor = min(ThumbnailBitrate, c.MinVideoBitrate)
		bitrates.KeyframeFloor = bitrates.DeltaFloor
	}
	return bitrates
}

// PlanFrame returns how to encode a captured frame. A bitrate of 0 skips it. Several plans may be outstanding.
func (p *Plane) PlanFrame(now time.Duration) (bitrate wire.Bitrate, keyframe bool) {
	p.rankRoutes(now)
	if now-p.plannedAt > 2*lowRatePeriod {
		p.sufficientRateAt = now
	}
	if p.continuesThumbnail() {
		return p.planner.PlanFrame(now, video.Budget{
			Rate: float64(ThumbnailBitrate), UnreportedTime: p.routes.GetBest().GetUnreportedTime(now),
		})
	}
	if !p.canSend() {
		// An intermittent link has probably only paused, and then the frames in flight may need no replacement.
		if best := p.routes.GetBest(); p.epoch != 0 && best != nil && !best.Estimator.IsIntermittent() {
			return p.planStandbyKeyframe(best)
		}
		return 0, false
	}
	best, minRate := p.routes.GetBest(), float64(p.config.MinVideoBitrate)
	rate := p.routes.GetVideoRate()
	rate -= min(float64(p.priorityRate.getRate(now)), rate*maxPriorityShare)
	rate *= best.GetPayloadShare() * (1 - best.GetLossRatio()) / (1 + getProtection(best).Delta)
	if p.plannedAt = now; rate >= minRate {
		p.sufficientRateAt = now
	}
	if p.transfers.Sender.GetHealth().Expected && slices.Contains(p.routes.GetFileRoutes(), best) {
		priorityRate := min(rate, float64(p.config.MaxVideoBitrate)) * (1 - fileShare)
		priorityRate = min(priorityRate, rate-route.ReservedFileRate)
		rate = max(priorityRate, rate/2, min(minRate, rate*(1-route.MinFileShare)))
	} else if !best.Estimator.IsShared() {
		rate = max(rate*videoShare, min(minRate, rate))
	}
	rate = min(rate, p.getUrgentVideoLimit(best))
	// A link stays irregular after a pause. Skipping frames for each rise of its predicted queue would prolong the stall.
	rate = max(rate, min(minRate, best.GetResumedRate(now)*best.GetPayloadShare()-float64(p.priorityRate.getRate(now))))
	if now < p.speech.videoResumesAt {
		rate = 0
	}
	p.planner.DiscardStale(now, best.Estimator.GetRoundTrip()/2, best.GetPacingRate(route.Video))
	return p.planner.PlanFrame(now, video.Budget{
		Rate: rate, IsConfirmed: best.IsConfirmed(), UnreportedTime: best.GetUnreportedTime(now),
		PrecedesBlindSending: p.UsesBlindSending(), ExceedsWindow: p.routes.ExceedsWindow(),
	})
}

// continuesThumbnail reports whether a few small frames leave although the best route is silent. They keep the
// picture moving if only the reports have paused, and add little to the queue if the frames have paused too.
func (p *Plane) continuesThumbnail() bool {
	best := p.routes.GetBest()
	return p.config.AllowThumbnail && !p.config.PreferSharpness && p.epoch != 0 && best != nil && best.MayLackOnlyReports()
}

// SendFrame queues the next encoded frame. If it reports false, the frame was not used and a keyframe is due.
func (p *Plane) SendFrame(now time.Duration, frame wire.Frame) bool {
	p.now = now
	maxSize := wire.MaxDatagramSize
	if best := p.routes.GetBest(); best != nil {
		maxSize = best.GetMaxSize()
	}
	return p.planner.SendFrame(now, frame, maxSize-packet.MaxHeaderSize)
}

// RestartVideo makes the sender drop its frames and plan a keyframe, and the receiver ask for one.
func (p *Plane) RestartVideo(now time.Duration) {
	p.now = now
	p.planner.Restart()
	p.videoReceiver.RequireKeyframe()
}

func (p *Plane) isBelowMinBitrate(now time.Duration) bool {
	return p.canSend() && p.plannedAt-p.sufficientRateAt >= lowRatePeriod && now-p.plannedAt <= 2*lowRatePeriod
}

// getProtection returns the parity that a fragment earns on via.
func getProtection(via *route.Route) (protection video.Protection) {
	if !via.MayLosePackets() && via.IsStream() {
		return protection
	}
	repairTime := via.Estimator.GetRoundTrip()
	if via.Estimator.GetStandingQueue() >= max(repairTime, parityRoundTrip) {
		// Such a queue is the likely cause of any loss, and parity would only add to it.
		return protection
	}
	if via.MayLosePackets() {
		repairTime += max(via.Estimator.GetReturnQueue(), 0)
	}
	if repairTime >= parityRoundTrip {
		gain := parityLossGain * max(via.GetMeanLossRatio()/heavyLossRatio, 1)
		protection.Delta = min(max(gain*via.GetExpectedLossRatio(), minParityRatio), maxParityRatio)
	}
	if roundTrip, _ := via.GetDelays(); roundTrip >= stallingRoundTrip && via.Estimator.SharesOverflowingQueue() {
		// Each overflow starts while the loss ratio is low, and would also drop some of the resent fragments.
		return video.Protection{Delta: max(protection.Delta, urgentParityRatio), Urgent: 1}
	}
	if via.MayLosePackets() || protection.Delta > 0 {
		protection.Urgent = max(min(2*protection.Delta, 1), urgentParityRatio)
	}
	if protection.Delta > 0 && via.IsRestarting() {
		// Frames have few fragments then, so the usual ratio would bring parity later than a resend.
		protection.Delta = protection.Urgent
	}
	return protection
}
