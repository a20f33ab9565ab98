package dataplane

import (
	"time"

	"github.com/galewright/galewright/internal/peer/engine/bandwidth"
	"github.com/galewright/galewright/internal/peer/engine/dataplane/route"
)

const (
	// Video that sends less than limitedVideoShare of its route's rate is limited by its content, and
	// video above fullVideoShare of its maximum bitrate by that maximum. Neither limits the files.
	limitedVideoShare = 0.5
	fullVideoShare    = 0.85
	// maxFileCredit is the unused time that limited files may send at once.
	maxFileCredit = 20 * time.Millisecond
	// backgroundHoldTime is for how long the link must not have limited the video before background transfers move.
	backgroundHoldTime = 3 * time.Second
)

// legFiles divides one uplink between a device's files and its video while they use different legs of a call. Each
// leg has its own rate controller, and that of the files would win. The zero value is that of a single leg.
type legFiles struct {
	// maxRate limits the segments of this plane unless it is 0.
	maxRate float64
	bucket  bandwidth.Bucket
	// hasUrgentFileElsewhere is true while another leg sends an urgent file.
	hasUrgentFileElsewhere bool
	// backgroundHeldUntil stops the segments of background transfers, also with a single leg.
	backgroundHeldUntil time.Duration
}

// ShareUplink makes the files of p and the video of media divide their rate as those of one plane do. media may be p.
func (p *Plane) ShareUplink(now time.Duration, media *Plane) {
	sender := &p.transfers.Sender
	isSharing := media != p && (sender.GetHealth().Expected || sender.HasBackgroundChunk())
	p.routes.SetMediaElsewhere(isSharing && media.routes.HasMedia(now))
	media.legFiles.hasUrgentFileElsewhere = isSharing && sender.HasUrgentChunk()
	if p.legFiles.maxRate = 0; isSharing && !sender.HasUrgentChunk() {
		p.legFiles.maxRate = media.findFileRateBesideVideo(now)
	}
	if sender.HasBackgroundChunk() && media.limitsVideo(now) {
		p.legFiles.backgroundHeldUntil = now + backgroundHoldTime
	}
}

// limitsVideo reports whether the link is down, or carries less video than the tracks could send.
func (p *Plane) limitsVideo(now time.Duration) bool {
	hasVideo := now-p.tracks.getMain().plannedAt < backgroundHoldTime
	return !p.canSend() || hasVideo && p.routes.GetVideoRate()*videoShare < p.tracks.sumMaxBitrates() || p.findFileRateBesideVideo(now) != 0
}

// findFileRateBesideVideo inverts the division of planFrame. It returns 0 unless the link limits the video.
func (p *Plane) findFileRateBesideVideo(now time.Duration) float64 {
	var videoRate float64
	for _, track := range p.tracks.sent {
		videoRate += float64(track.sentRate.getRate(now))
	}
	switch maxRate := p.tracks.sumMaxBitrates(); {
	case !p.canSend() || videoRate < limitedVideoShare*p.routes.GetVideoRate() || videoRate >= fullVideoShare*maxRate:
		return 0
	case videoRate >= (1-fileShare)*maxRate:
		return videoRate
	case videoRate >= float64(p.tracks.getMain().limits.MinBitrate):
		return max(videoRate*fileShare/(1-fileShare), route.ReservedFileRate)
	default:
		return max(videoRate*route.MinFileShare/(1-route.MinFileShare), float64(ThumbnailBitrate))
	}
}

// isFileRateReached schedules the next burst if maxRate is the cause.
func (p *Plane) isFileRateReached() bool {
	limit := &p.legFiles
	if p.now < limit.backgroundHeldUntil && p.transfers.Sender.HasBackgroundChunk() {
		return true
	}
	if limit.maxRate == 0 || limit.bucket.Drain(p.now, limit.maxRate, maxFileCredit) <= 0 {
		return false
	}
	p.nextBurstAt = min(p.nextBurstAt, limit.bucket.GetEmptyTime(limit.maxRate))
	return true
}

func (l *legFiles) recordSegment(size int) {
	if l.maxRate != 0 {
		l.bucket.AddSize(size)
	}
}
