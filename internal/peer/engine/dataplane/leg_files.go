package dataplane

import (
	"cmp"
	"slices"
	"time"

	"github.com/galewright/galewright/internal/peer/engine/dataplane/route"
	"github.com/galewright/galewright/internal/peer/engine/transfer"
)

const (
	// Video that sends less than limitedVideoShare of its route's rate is limited by its content, and
	// video above fullVideoShare of its maximum bitrate by that maximum.
	limitedVideoShare = 0.5
	fullVideoShare    = 0.85
	// backgroundHoldTime is for how long the link must not have limited the video before background transfers move.
	backgroundHoldTime = 3 * time.Second
)

// legFiles gives a device's files and its video one rate plan while they use different legs of a call. The video's route
// counts the segments as its own packets, so its estimator controls both as one flow, and frames are planned as beside a file
// of their own plane. The estimator of the files' route only guards the rest of their path. The zero value is that of a single leg.
type legFiles struct {
	// files is set in the plane of the video, and media in the plane of the files.
	files, media *Plane
	// hasOtherLegs is set by SetOtherLegs.
	hasOtherLegs bool
	// plannedAt is the time of the newest plan of any track, and planInterval the time from the one before.
	plannedAt, planInterval time.Duration
	// backgroundHeldUntil stops the segments of background transfers, also with a single leg.
	backgroundHeldUntil time.Duration
}

func (l *legFiles) recordPlan(now time.Duration) {
	l.plannedAt, l.planInterval = now, now-l.plannedAt
}

// hasContinuousVideo reports whether frames are frequent enough for their route to measure the segments between them.
func (l *legFiles) hasContinuousVideo(now time.Duration) bool {
	return max(now-l.plannedAt, l.planInterval) < route.MaxOtherLegGap
}

// ShareUplink makes the files of p and the video of media divide their rate as those of one plane do. media may be p.
// Both planes must use the same clock.
func (p *Plane) ShareUplink(now time.Duration, media *Plane) {
	if previous := p.legFiles.media; previous != nil {
		previous.legFiles.files, p.legFiles.media = nil, nil
	}
	sender := &p.transfers.Sender
	isSharing := media != p && (sender.GetHealth().Expected || sender.HasBackgroundChunk())
	if p.routes.SetMediaElsewhere(isSharing && media.routes.HasMedia(now)); isSharing {
		media.legFiles.files, p.legFiles.media = p, media
	}
	if sender.HasBackgroundChunk() && media.limitsVideo(now) {
		p.legFiles.backgroundHeldUntil = now + backgroundHoldTime
	}
}

// SetOtherLegs states whether the plane is the primary one of several legs. Its routes to a new SFU then continue at a part of the old ones' rate.
func (p *Plane) SetOtherLegs(hasOtherLegs bool) { p.legFiles.hasOtherLegs = hasOtherLegs }

// getFilePlane returns the plane whose files share the uplinks with the video of p.
func (p *Plane) getFilePlane() *Plane { return cmp.Or(p.legFiles.files, p) }

// findFileSender returns the sender whose files wait for the bottleneck of best, or nil.
func (p *Plane) findFileSender(best *route.Route) *transfer.Sender {
	files := p.getFilePlane()
	sender := &files.transfers.Sender
	if sender.GetHealth().Expected && slices.ContainsFunc(files.routes.GetFileRoutes(), func(via *route.Route) bool {
		return via == best || files != p && via.SharesBottleneck(best)
	}) {
		return sender
	}
	return nil
}

// findVideoRoute returns the other leg's route whose pacer also binds the segments on via, or nil.
func (p *Plane) findVideoRoute(via *route.Route) *route.Route {
	media := p.legFiles.media
	if media == nil || !media.legFiles.hasContinuousVideo(p.now) {
		return nil
	}
	if media.rankRoutes(p.now); media.canSend() && via.SharesBottleneck(media.routes.GetBest()) {
		return media.routes.GetBest()
	}
	return nil
}

// limitsVideo reports whether the link is down, or carries less video than the tracks could send.
func (p *Plane) limitsVideo(now time.Duration) bool {
	var videoRate float64
	for _, track := range p.tracks.sent {
		videoRate += float64(track.sentRate.getRate(now))
	}
	hasVideo, rate, maxRate := now-p.tracks.getMain().plannedAt < backgroundHoldTime, p.routes.GetVideoRate(), p.tracks.sumMaxBitrates()
	return !p.canSend() || hasVideo && rate*videoShare < maxRate ||
		videoRate >= limitedVideoShare*rate && videoRate < fullVideoShare*maxRate
}

func (p *Plane) holdsBackground() bool {
	return p.now < p.legFiles.backgroundHeldUntil && p.transfers.Sender.HasBackgroundChunk()
}
