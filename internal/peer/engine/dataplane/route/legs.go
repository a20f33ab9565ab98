package route

import (
	"time"

	"github.com/galewright/galewright/internal/peer/engine/dataplane/packet"
)

const (
	// MaxOtherLegGap is the time after a route's newest packet in which the segments of another leg count as its own.
	// After a longer gap they have left any short queue, so the route's next packet measures nothing about them.
	MaxOtherLegGap = 250 * time.Millisecond
	// maxLinkRateRatio is the most by which two measurements of one steady link differ.
	maxLinkRateRatio = 2
)

// KeepUplinkRates precedes the replacement of all routes by those to another server. The uplinks have not failed, so their rates still hold.
func (t *Table) KeepUplinkRates() {
	for _, leader := range t.leaders {
		if !leader.isIdle {
			leader.uplink.lastingRate, leader.uplink.lastingUntil = leader.Estimator.GetLastingRate(), leader.answeredAt+idleTimeout
		}
	}
}

// SharesBottleneck reports whether the packets of r delay those of video, which is a route of another leg of the device.
// They do not if video has a slower link beyond the uplink. The rate of an intermittent link is too uncertain to show that.
func (r *Route) SharesBottleneck(video *Route) bool {
	return r.uplink.name == video.uplink.name && !r.IsSilent() &&
		(r.Estimator.IsIntermittent() || r.Estimator.GetLinkRate() <= maxLinkRateRatio*video.Estimator.GetLinkRate())
}

// AddOtherLegSegment counts a file segment that another leg of the device has sent on the route's uplink. It is paced, in
// flight and measured with the route's own packets, so the estimator controls both as one flow. size includes all headers.
func (r *Route) AddOtherLegSegment(now time.Duration, size int) {
	r.filesUntil = now + idleTimeout
	if r.pacer.addPacket(packet.KindSegment, size); now-r.sentAt < MaxOtherLegGap {
		r.history.otherLegSize += size
	}
}
