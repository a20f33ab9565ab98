package dataplane

import (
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
	// videoShare of the rate leaves room for a fall of the capacity, unless other flows would take that room, or the
	// link is slow and steady. The minimum bitrate may take all of it, and so may forwarded frames, which cannot shrink.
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

// TrackLimits bound the plans of one track.
type TrackLimits struct {
	MinBitrate, MaxBitrate wire.Bitrate
	// AllowThumbnail lets PlanFrame go below MinBitrate, down to ThumbnailBitrate, on a link that carries no more.
	AllowThumbnail bool
	// PreferSharpness makes a slow link lower the frame rate before the size of a frame.
	PreferSharpness bool
}

func (l *TrackLimits) getBitrates() video.Bitrates {
	bitrates := video.Bitrates{Min: l.MinBitrate, Max: l.MaxBitrate, DeltaFloor: l.MinBitrate, KeyframeFloor: l.MinBitrate}
	if l.PreferSharpness {
		bitrates.DeltaFloor = l.MaxBitrate
	} else if l.AllowThumbnail {
		bitrates.DeltaFloor = min(ThumbnailBitrate, l.MinBitrate)
		bitrates.KeyframeFloor = bitrates.DeltaFloor
	}
	return bitrates
}

// PlanFrame returns how to encode a captured frame. A bitrate of 0 skips it. Several plans may be outstanding.
func (t *SendTrack) PlanFrame(now time.Duration) (bitrate wire.Bitrate, keyframe bool) {
	t.forwarder = nil
	return t.plane.planFrame(now, t)
}

// discardStaleFrames does nothing once a forwarded keyframe has left, because a restart would send it and all later frames again.
func (t *SendTrack) discardStaleFrames(now time.Duration, best *route.Route, pacingRate float64) {
	if t.forwarder == nil || t.forwarder.nextIndex == 0 {
		t.planner.DiscardStale(now, best.Estimator.GetRoundTrip()/2, pacingRate)
	}
}

func (p *Plane) planFrame(now time.Duration, track *SendTrack) (bitrate wire.Bitrate, keyframe bool) {
	p.rankRoutes(now)
	p.legFiles.recordPlan(now)
	if now-track.plannedAt > 2*lowRatePeriod {
		track.sufficientRateAt = now
	}
	// Only the main track is worth the bytes that may wait in a paused link.
	isMain := track == p.tracks.getMain()
	if isMain && p.continuesThumbnail() {
		return track.planner.PlanFrame(now, video.Budget{
			Rate: float64(ThumbnailBitrate), UnreportedTime: p.routes.GetBest().GetUnreportedTime(now),
		})
	}
	if !p.canSend() {
		// An intermittent link has probably only paused, and then the frames in flight may need no replacement.
		if best := p.routes.GetBest(); isMain && p.epoch != 0 && best != nil && !best.Estimator.IsIntermittent() {
			return p.planStandbyKeyframe(best)
		}
		return 0, false
	}
	best, minRate := p.routes.GetBest(), float64(track.limits.MinBitrate)
	rate := p.routes.GetVideoRate()
	rate -= min(float64(p.priorityRate.getRate(now)), rate*maxPriorityShare)
	rate *= best.GetPayloadShare() * (1 - best.GetLossRatio()) / (1 + getProtection(best).Delta)
	// The other tracks do not make the link slow for the main one.
	if track.plannedAt = now; isMain && rate >= minRate {
		track.sufficientRateAt = now
	}
	if p.findFileSender(best) != nil {
		priorityRate := min(rate, p.tracks.sumMaxBitrates()) * (1 - fileShare)
		priorityRate = min(priorityRate, rate-route.ReservedFileRate)
		rate = max(priorityRate, rate/2, min(minRate, rate*(1-route.MinFileShare)))
	} else if !best.Estimator.IsShared() && !best.Estimator.HasSteadySlowLink() && track.forwarder == nil {
		rate = max(rate*videoShare, min(minRate, rate))
	}
	rate = min(rate, p.getUrgentVideoLimit(best))
	// A link stays irregular after a pause. Skipping frames for each rise of its predicted queue would prolong the stall.
	rate = max(rate, min(minRate, best.GetResumedRate(now)*best.GetPayloadShare()-float64(p.priorityRate.getRate(now))))
	if p.yieldsToSpeech(best) {
		rate = 0
	}
	if rate = p.tracks.divideRate(now, p.adaptRateToFades(best, rate), track); !isMain && rate >= minRate {
		track.sufficientRateAt = now
	}
	track.discardStaleFrames(now, best, best.GetPacingRate(route.Video))
	return track.planner.PlanFrame(now, video.Budget{
		Rate: rate, IsConfirmed: best.IsConfirmed(), UnreportedTime: p.getUnknownTime(best),
		PrecedesBlindSending: p.SendsWithoutFeedback(), ExceedsWindow: p.routes.ExceedsWindow(),
	})
}

// continuesThumbnail reports whether a few small frames of the main track leave although the best route is silent. They keep the
// picture moving if only the reports have paused, and add little to the queue if the frames have paused too.
// They are in the main encoding, for an application or a receiver that has no other.
func (p *Plane) continuesThumbnail() bool {
	best, track := p.routes.GetBest(), p.tracks.getMain()
	return track.limits.AllowThumbnail && !track.limits.PreferSharpness && !track.thumbnail.planner.IsActive(p.now) &&
		p.epoch != 0 && best != nil && best.MayLackOnlyReports()
}

// SendFrame queues the next encoded frame. If it reports false, the frame was not used and a keyframe is due.
func (t *SendTrack) SendFrame(now time.Duration, frame wire.Frame) bool {
	t.plane.now, frame.LegSequence = now, t.plane.getLegSequence(frame)
	maxSize := t.plane.getMaxFragmentSize()
	if t.index != 0 {
		maxSize -= packet.StreamIDSize
	}
	isSent := t.planner.SendFrame(now, frame, maxSize)
	if isSent {
		t.plane.tracks.recordFrame(now, t, getFrameSize(frame))
	}
	return isSent
}

func (p *Plane) getMaxFragmentSize() int {
	maxSize := wire.MaxDatagramSize
	if best := p.routes.GetBest(); best != nil {
		maxSize = best.GetMaxSize()
	}
	return maxSize - packet.MaxHeaderSize
}

// RestartVideo restarts every track in both directions.
func (p *Plane) RestartVideo(now time.Duration) {
	p.now = now
	for _, track := range p.tracks.sent {
		track.Restart()
	}
	for _, track := range p.tracks.received {
		track.RequireKeyframe(wire.EncodingMain)
	}
}

// IsBelowMinBitrate reports whether the routes offer the track less than TrackLimits.MinBitrate.
func (t *SendTrack) IsBelowMinBitrate(now time.Duration) bool {
	return t.plane.canSend() && t.plannedAt-t.sufficientRateAt >= lowRatePeriod && now-t.plannedAt <= 2*lowRatePeriod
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
