package dataplane

import (
	"time"

	"github.com/galewright/galewright/internal/peer/engine/bandwidth"
	"github.com/galewright/galewright/internal/peer/engine/dataplane/packet"
	"github.com/galewright/galewright/internal/peer/engine/dataplane/route"
	"github.com/galewright/galewright/internal/wire"
)

// A sender learns that an outage has ended only when an answer has crossed the route. On a long route, the
// field peer therefore keeps sending small keyframes "blind", and one of them is the first packet to arrive.
// journal/blind-sending.md has the measurements behind these values.

const (
	// minBlindRoundTrip is the round trip from which the gain is worth the bytes.
	minBlindRoundTrip = 250 * time.Millisecond
	// blindInterval is the least time between blind keyframes. They are planned at 1/blindBitrateDivisor of the minimum bitrate.
	blindInterval       = 250 * time.Millisecond
	blindBitrateDivisor = 8
	// maxBlindRate, in bits per second, and blindRateShare of the route's rate bound
	// what they add to the queue of a link that holds its packets, whatever the encoder makes of the plan.
	maxBlindRate   = 64_000
	blindRateShare = 0.25
	// maxBlindSize bounds the bytes of one outage, which is about a minute, and maxMeteredBlindSize those on a metered route.
	maxBlindSize        = 500_000
	maxMeteredBlindSize = 100_000
)

type blindState struct {
	// nextAt is when the next keyframe may leave, and sentEnd follows the last fragment that was considered.
	nextAt  time.Duration
	sentEnd uint64
	// sentSize counts the bytes of the present outage.
	sentSize int
}

// UsesBlindSending reports whether the field peer sends video during an outage, under the epoch that it knows.
func (p *Plane) UsesBlindSending() bool {
	best := p.routes.GetBest()
	if best == nil || !p.remoteFeatures.Has(wire.FeatureBlindSending) {
		return false
	}
	roundTrip, _ := best.GetDelays()
	return roundTrip >= minBlindRoundTrip
}

// findBlindRoute returns the route of the next blind keyframe, or nil if the outage gets none.
func (p *Plane) findBlindRoute() *route.Route {
	if p.canSend() || !p.UsesBlindSending() {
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
	bitrate, keyframe = p.planner.PlanStandbyKeyframe(p.now, best.Estimator.GetRoundTrip())
	if p.findBlindRoute() != nil {
		bitrate = min(bitrate, p.config.MinVideoBitrate/blindBitrateDivisor)
	}
	return bitrate, keyframe
}

// sendBlindKeyframe sends a copy of a new standby keyframe. The original stays queued for the end of the outage.
func (p *Plane) sendBlindKeyframe() {
	blind, sender, selected := &p.blind, &p.videoSender, p.findBlindRoute()
	start := max(blind.sentEnd, sender.GetStart())
	if blind.sentEnd = sender.GetEnd(); p.canSend() {
		blind.sentSize = 0
	}
	p.routes.SetSendingBlind(selected != nil && blind.sentSize > 0)
	if selected == nil || start == blind.sentEnd || p.now < blind.nextAt || !sender.StartsKeyframe(start) {
		return
	}
	// A relay forwards nothing from a new address before a check.
	p.writer.ensureTransmission(selected.Key).Check = true
	sentBytes := selected.GetSentBytes()
	for index := start; index < blind.sentEnd; index++ {
		record, elidedSize := sender.AppendCopy(p.writer.startRecord(packet.KindFragment), index)
		p.sendRecord(selected, selectMode(index+1 < blind.sentEnd), record, elidedSize, route.Payload{})
	}
	size, rate := selected.GetSentBytes()-sentBytes, min(blindRateShare*p.routes.GetBest().Estimator.GetRate(), maxBlindRate)
	blind.sentSize += int(size)
	blind.nextAt = p.now + max(blindInterval, bandwidth.GetSendDuration(float64(size), rate))
}
