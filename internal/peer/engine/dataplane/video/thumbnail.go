package video

import "time"

// thumbnailTiming decides when thumbnails leave. journal/thumbnail.md has the measurements behind its values.
type thumbnailTiming struct {
	// They begin once the pictures of delay have all failed to leave in the main encoding,
	// or once one of its frames is undelivered for that long beyond the time of its report.
	delay    time.Duration
	interval time.Duration
}

var (
	// urgentTiming keeps video moving, and causes no stall if one thumbnail is lost.
	urgentTiming = thumbnailTiming{delay: 350 * time.Millisecond, interval: 320 * time.Millisecond}
	// sparingTiming only prevents a stall, because the thumbnails compete with the main encoding for a full link.
	sparingTiming = thumbnailTiming{delay: 600 * time.Millisecond, interval: 650 * time.Millisecond}
)

const (
	// thumbnailKeyframeInterval bounds the effect of a loss, since no thumbnail is repaired and no keyframe is requested.
	thumbnailKeyframeInterval = 900 * time.Millisecond
	// maxThumbnailTime bounds the thumbnails while the main encoding delivers nothing. The picture
	// then stalls, so that the ladder replaces a path which carries only small packets or only one direction.
	maxThumbnailTime = 30 * time.Second
	// maxCaptureGap is the time without a capture after which the earlier state of the main encoding is outdated.
	maxCaptureGap = 1500 * time.Millisecond
	// From maxReportGap without a report, the direction of the reports may have failed.
	maxReportGap = 250 * time.Millisecond
	// Continuous thumbnails are continuousInterval apart on average, which is more than half the frame rate up to 20 frames a second.
	continuousInterval = 95 * time.Millisecond
	// Below minContinuousRate, the main encoding is small enough for any viewer, and needs the whole link.
	minContinuousRate = 200_000
)

// ThumbnailRoute describes the route of the next thumbnail.
type ThumbnailRoute struct {
	// ReportTime is how long after its departure a packet is normally reported.
	ReportTime time.Duration
	// UnreportedTime is how long the state of the route has been unknown.
	UnreportedTime time.Duration
	// IsIntermittent is true for a link that delivers irregularly, and holds its packets instead of losing them.
	IsIntermittent bool
	// IsBacklogged is true if the newest report has shown a queue in which a thumbnail becomes late.
	IsBacklogged bool
	// IsRequired asks for continuous thumbnails, while the route has room for them.
	IsRequired bool
}

// ThumbnailPlanner decides which pictures are also sent as thumbnails, from the
// progress of the main encoding. The zero value is usable.
type ThumbnailPlanner struct {
	// Pictures have been offered without interruption from activeSince until offeredAt, which is 0 before the first.
	activeSince, offeredAt time.Duration
	// plannedAt is when the newest thumbnail was planned or, if continuous, due, and keyframeAt that of the newest keyframe.
	plannedAt, keyframeAt time.Duration
	isContinuous          bool
}

// PlanThumbnail reports whether the picture that was just offered to main needs a thumbnail.
func (p *ThumbnailPlanner) PlanThumbnail(now time.Duration, main *Planner, route ThumbnailRoute) (isDue, keyframe bool) {
	previousAt := p.offeredAt
	if !p.IsActive(now) {
		p.activeSince, previousAt = now, now
	}
	p.offeredAt = now
	timing, isUnreported := sparingTiming, route.UnreportedTime >= maxReportGap
	if (isUnreported || route.IsIntermittent) && !route.IsBacklogged {
		timing = urgentTiming
	}
	departedAt, undeliveredSince := main.sender.GetProgress()
	var undeliveredTime time.Duration
	if undeliveredSince != 0 {
		undeliveredTime = now - max(undeliveredSince, p.activeSince)
	}
	isUnsent := main.plannedAt <= previousAt && previousAt-max(departedAt, p.activeSince) >= timing.delay
	isUndelivered := undeliveredTime >= route.ReportTime+timing.delay
	p.isContinuous = route.IsRequired && !isUnsent && !isUndelivered && !isUnreported && main.rate >= minContinuousRate
	if p.isContinuous {
		timing.interval = continuousInterval
	}
	if !p.isContinuous && !isUnsent && !isUndelivered || undeliveredTime >= maxThumbnailTime || now-p.plannedAt < timing.interval {
		return false, false
	}
	// A rate that is no multiple of the camera's needs intervals of different lengths.
	if dueAt := p.plannedAt + timing.interval; p.isContinuous && now-dueAt < timing.interval {
		p.plannedAt = dueAt
	} else {
		p.plannedAt = now
	}
	keyframe = p.keyframeAt == 0 || now-p.keyframeAt >= thumbnailKeyframeInterval || isUnreported && !route.IsIntermittent
	if keyframe {
		p.keyframeAt = now
	}
	return true, keyframe
}

// IsActive reports whether the application offers its pictures for thumbnails.
func (p *ThumbnailPlanner) IsActive(now time.Duration) bool {
	return p.offeredAt != 0 && now-p.offeredAt < maxCaptureGap
}

// IsContinuous reports whether thumbnails accompany a working main encoding, as of the newest picture.
func (p *ThumbnailPlanner) IsContinuous() bool { return p.isContinuous }
