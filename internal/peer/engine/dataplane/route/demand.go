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
	maxFileQueue    = 500 * time.Millisecond
	maxMediaQueue   = 35 * time.Millisecond
	maxMessageQueue = 12 * time.Millisecond
)

// getDemand returns what the traffic that the route has recently carried needs.
func (r *Route) getDemand(now time.Duration, minVideoRate float64) bandwidth.Demand {
	demand := bandwidth.Demand{MaxQueue: maxFileQueue}
	if now < r.mediaUntil {
		demand.MaxQueue = maxMediaQueue
		if now < r.filesUntil {
			demand.MinRate = (minVideoRate + ReservedFileRate) * minRateMargin
		}
	}
	if now < r.messagesUntil {
		demand.MaxQueue = maxMessageQueue
	}
	return demand
}
