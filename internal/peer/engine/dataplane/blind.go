package dataplane

import (
	"time"

	"github.com/galewright/galewright/internal/peer/engine/bandwidth"
	"github.com/galewright/galewright/internal/peer/engine/dataplane/route"
	"github.com/galewright/galewright/internal/peer/engine/dataplane/video"
	"github.com/galewright/galewright/internal/wire"
)

// A sender learns that an outage has ended only when an answer has crossed the route. On a long route, the
// field peer therefore keeps sending small keyframes "blind", and one of them is the first packet to arrive.
// journal/blind-sending.md has the measurements behind these values.

const (
	// minBlindRoundTrip is the round trip from which the gain is worth the bytes.
	minBlindRoundTrip = 250 * time.Millisecond
	// blindInterval is the least time between blind keyframes.
	blindInterval = 250 * time.Millisecond
	// maxBlindKeyframeAge is how long one of them also serves as the standby keyframe.
	maxBlindKeyframeAge = 450 * time.Millisecond
	// They are planned at 1/blindBitrateDivisor of the minimum bitrate, and take at most maxBlindRate bits per second.
	blindBitrateDivisor = 8
	maxBlindRate        = 64_000
	// blindLinkShare of the link's rate bounds what they add to the queue of a link that holds its packets.
	blindLinkShare = 0.2
	// blindParityRatio keeps one lost packet from wasting a whole keyframe.
	blindParityRatio = 0.15
	// maxBlindSize bounds the bytes of one outage, which is about a minute, and maxMeteredBlindSize those on a metered route.
	maxBlindSize        = 500_000
	maxMeteredBlindSize = 100_000
)

type blindState struct {
	// The newest keyframe left at sentAt. Its fragments from start to end have not been queued again.
	start, end uint64
	sentAt     time.Duration
	// nextAt is when the next one may leave.
	nextAt time.Duration
	// sentSize counts the bytes of the present outage.
	sentSize int
}

// SendsWithoutFeedback reports whether the field peer sends video during an outage, under the epoch that it knows.
func (p *Plane) SendsWithoutFeedback() bool {
	best := p.routes.GetBest()
	if best == nil || !p.remoteFeatures.Has(wire.FeatureBlindSending) {
		return false
	}
	roundTrip, _ := best.GetDelays()
	return roundTrip >= minBlindRoundTrip
}

// findBlindRoute returns the route of the next blind keyframe, or nil if the outage gets none.
func (p *Plane) findBlindRoute() *route.Route {
	if p.canSend() || !p.SendsWithoutFeedback() {
		return nil
	}
	selected, maxSize := p.routes.FindRelayBeside(p.routes.GetBest()), maxBlindSize
	if selected.GetCost() == wire.CostMetered {
		maxSize = maxMeteredBlindSize
	}
	if p.blind.sentSize >= maxSize {
		return nil
	}
	return selected
}

// planStandbyKeyframe plans a frame while no route answers.
func (p *Plane) planStandbyKeyframe(best *route.Route) (bitrate wire.Bitrate, keyframe bool) {
	track := p.tracks.getMain()
	if p.findBlindRoute() == nil {
		return track.planner.PlanStandbyKeyframe(p.now, best.Estimator.GetRoundTrip())
	}
	if p.now < min(p.blind.nextAt, p.blind.sentAt+maxBlindKeyframeAge) {
		// Delta frames can follow the newest blind keyframe only while it is the encoder's reference.
		return 0, false
	}
	bitrate, keyframe = track.planner.PlanStandbyKeyframe(p.now, best.Estimator.GetRoundTrip())
	return min(bitrate, track.limits.MinBitrate/blindBitrateDivisor), keyframe
}

// getBlindRate returns the rate that blind keyframes may take, whatever the encoder makes of their plan.
func (p *Plane) getBlindRate() float64 {
	best := p.routes.GetBest()
	return min(best.Estimator.GetRate(), blindLinkShare*best.Estimator.GetLinkRate(), maxBlindRate)
}

// advanceBlindSending follows each ranking.
func (p *Plane) advanceBlindSending() {
	track := p.tracks.getMain()
	blind, sender, selected := &p.blind, &track.sender, p.findBlindRoute()
	if p.canSend() {
		blind.sentSize = 0
		p.requeueBlindKeyframe()
	}
	best := p.routes.GetBest()
	canSendBlind := p.SendsWithoutFeedback() && track.plannedAt > 0 && p.now-track.plannedAt < route.SilenceTimeout &&
		!best.Estimator.IsIntermittent() && !p.routes.HasHeldPackets(p.now, best)
	p.routes.SetBlindSending(canSendBlind, selected != nil && blind.sentSize > 0)
	start := sender.GetStart()
	if selected != nil && p.now >= blind.nextAt && blind.end <= start && start < sender.GetEnd() && sender.StartsKeyframe(start) {
		p.sendBlindKeyframe(selected)
	}
}

// requeueBlindKeyframe follows the end of an outage. Delta frames follow the newest blind keyframe, so it is sent again
// unless the receiver's status has confirmed it. The receiver ignores the fragments that it already has.
func (p *Plane) requeueBlindKeyframe() {
	for ; p.blind.start < p.blind.end; p.blind.start++ {
		p.tracks.getMain().sender.MarkLost(p.blind.start)
	}
}

// sendBlindKeyframe sends the queued standby keyframe in one burst. The route does not track its fragments.
func (p *Plane) sendBlindKeyframe(via *route.Route) {
	track := p.tracks.getMain()
	blind, sender := &p.blind, &track.sender
	// A relay forwards nothing from a new address before a check.
	p.writer.ensureTransmission(via.Key).Check = true
	sentBytes, priorityRate := via.GetSentBytes(), p.priorityRate
	for sender.HasRecord() {
		record, elidedSize, _ := track.appendRecord(video.Protection{Urgent: blindParityRatio})
		p.sendRecord(via, selectMode(sender.HasRecord()), record, elidedSize, route.Payload{})
	}
	// These packets take nothing from the budget of the video that follows the outage.
	p.priorityRate = priorityRate
	track.planner.HandleBlindKeyframe()
	size := via.GetSentBytes() - sentBytes
	blind.start, blind.end, blind.sentAt = sender.GetStart(), sender.GetEnd(), p.now
	blind.sentSize += int(size)
	blind.nextAt = p.now + max(blindInterval, bandwidth.GetSendDuration(float64(size), p.getBlindRate()))
}
