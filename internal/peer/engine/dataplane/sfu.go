package dataplane

import (
	"time"

	"github.com/galewright/galewright/internal/peer/engine/dataplane/packet"
	"github.com/galewright/galewright/internal/peer/engine/dataplane/route"
	"github.com/galewright/galewright/internal/wire"
)

// HasRoom reports whether track takes a frame now, for a caller that keeps the waiting frames itself.
func (f *Forwarder) HasRoom(now time.Duration, track *SendTrack) bool {
	plane := track.plane
	track.forwarder = f
	// While no route answers, a plan would replace the frames in flight, which may well arrive.
	plane.rankRoutes(now)
	if !plane.canSend() {
		return false
	}
	bitrate, _ := plane.planFrame(now, track)
	return bitrate > 0
}

// SetPadding replaces the bytes that follow the video, at its pace, so that the estimate can rise above the video's rate.
func (t *SendTrack) SetPadding(size int) { t.paddingSize = size }

func (p *Plane) sendPadding(best *route.Route, track *SendTrack) {
	for track.paddingSize > 0 && !p.tracks.hasRecord() && best.GetCost() != wire.CostMetered && p.acquirePacer(best, route.Video) {
		// Like parity, and unlike an MTU probe, it is never resent and its loss counts as congestion.
		p.writePacket(best, packet.ReportLater, packetContent{
			record: p.writer.startRecord(packet.KindPadding), paddedSize: best.GetMaxSize(), payload: route.Payload{Kind: packet.KindParity},
		})
		track.paddingSize -= best.GetMaxSize()
	}
}

// DivideEstimate returns the part of the link's estimate that the other tracks leave to this one.
func (t *SendTrack) DivideEstimate(now time.Duration, estimate wire.Bitrate) wire.Bitrate {
	return wire.Bitrate(t.plane.tracks.divideRate(now, float64(estimate), t))
}

// GetEstimate returns Statistics.Estimate.
func (p *Plane) GetEstimate() wire.Bitrate {
	if best := p.routes.GetBest(); best != nil {
		return wire.Bitrate(best.Estimator.GetRate())
	}
	return 0
}
