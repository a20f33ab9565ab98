package route

import (
	"time"

	"github.com/galewright/galewright/internal/peer/engine/bandwidth"
)

// ReservedFileRate completes a chunk in about 3 s. Video above its minimum bitrate leaves it to files.
const ReservedFileRate = 180_000

// minRateMargin covers headers, repair and speech.
const minRateMargin = 1.15

// The longest queue that each kind of traffic accepts for a higher rate.
const (
	maxFileQueue  = 500 * time.Millisecond
	maxMediaQueue = 35 * time.Millisecond
	// A file keeps the queue at its limit all the time, and each repair of a frame waits in it again.
	maxMediaQueueWithFile = 18 * time.Millisecond
	maxMessageQueue       = 12 * time.Millisecond
)

// HasMedia reports whether the best route has recently carried speech or video.
func (t *Table) HasMedia(now time.Duration) bool { return t.best != nil && now < t.best.mediaUntil }

// SetMediaElsewhere states whether another leg of the call sends media on the same uplinks.
func (t *Table) SetMediaElsewhere(hasMedia bool) { t.hasMediaElsewhere = hasMedia }

// getDemand returns what the traffic that route has recently carried needs.
func (t *Table) getDemand(now time.Duration, route *Route) bandwidth.Demand {
	demand := bandwidth.Demand{MaxQueue: maxFileQueue, EssentialRate: t.essentialRate}
	// Media would wait behind the files of any route that takes them over.
	if now < route.mediaUntil || t.HasMedia(now) || t.hasMediaElsewhere {
		demand.MaxQueue = maxMediaQueue
	}
	if now < min(route.mediaUntil, route.filesUntil) {
		// Beside other flows, a shorter queue would only lower this one's share.
		if !route.Estimator.IsShared() {
			// A narrow link would be idle between packets unless two of them fit.
			demand.MaxQueue = min(max(maxMediaQueueWithFile, 2*route.Estimator.GetPacketTime()), maxMediaQueue)
		}
		demand.MinRate = (t.config.MinVideoRate + ReservedFileRate) * minRateMargin
	}
	if now < route.messagesUntil {
		demand.MaxQueue = maxMessageQueue
	}
	return demand
}
