package dataplane_test

import (
	"time"

	"github.com/galewright/galewright/internal/harness/linkmodel"
	"github.com/galewright/galewright/internal/peer/engine/bandwidth"
	"github.com/galewright/galewright/internal/wire"
)

// drawCrowdedSite returns minCallCount to maxCallCount calls with speech, on a link that has minShare to maxShare for
// each. Half of the sites set a minimum bitrate, which their frames keep.
func (g *generator) drawCrowdedSite(minCallCount, maxCallCount int, minShare, maxShare wire.Bitrate) corpusCase {
	callCount := minCallCount + g.IntN(maxCallCount-minCallCount+1)
	drawn := g.drawCalls(callCount, wire.Bitrate(callCount)*g.drawRate(minShare, maxShare))
	drawn.hasSpeech, drawn.keepsMinBitrate, drawn.minBitrate = true, g.IntN(2) == 0, g.drawRate(60*kbps, minShare/2)
	link := &drawn.links[0]
	link.Delay, link.Jitter, link.Loss = g.drawTime(15*ms, 80*ms), min(link.Jitter, 25*ms), min(link.Loss, 0.01)
	return drawn
}

func (g *generator) drawQueueSize(rate wire.Bitrate, low, high time.Duration) int {
	return int(bandwidth.GetSendSize(g.drawTime(low, high), float64(rate)))
}

func (g *generator) drawCrowdedQueue(minQueue, maxQueue time.Duration) corpusCase {
	drawn := g.drawCrowdedSite(5, 14, 200*kbps, 500*kbps)
	drawn.links[0].QueueBytes = g.drawQueueSize(drawn.links[0].Rate, minQueue, maxQueue)
	return drawn
}

func (g *generator) drawCrowdedPolicer() corpusCase {
	drawn := g.drawCrowdedSite(5, 17, 250*kbps, mbps)
	link := &drawn.links[0]
	link.Policer = linkmodel.Policer{Rate: link.Rate, BurstBytes: g.drawQueueSize(link.Rate, 50*ms, time.Second)}
	link.Rate = g.drawRate(2*link.Rate, 10*link.Rate)
	link.QueueBytes = max(g.drawQueueSize(link.Rate, 50*ms, 300*ms), link.Policer.BurstBytes)
	return drawn
}

// drawNarrowBackup returns calls whose fast uplink fails, so that all move to a narrow one together.
func (g *generator) drawNarrowBackup() corpusCase {
	drawn := g.drawCrowdedSite(2, 10, 160*kbps, 600*kbps)
	backup, fast := drawn.links[0], drawn.links[0]
	backup.Delay, backup.QueueBytes = g.drawTime(40*ms, 350*ms), g.drawQueueSize(backup.Rate, 150*ms, 1500*ms)
	if g.IntN(2) == 0 {
		backup.Delay = g.drawTime(270*ms, 350*ms)
	}
	fast.Rate, fast.QueueBytes, fast.Delay = 12*backup.Rate, 500_000, g.drawTime(10*ms, 30*ms)
	drawn.links, drawn.hasBackup, drawn.injectFault = []properties{fast, backup}, true, injectBlock(linkmodel.AllClasses)
	return drawn
}

// drawCrowdedReturn returns calls whose fast uplink fails, and returns with a small part of its rate.
func (g *generator) drawCrowdedReturn() corpusCase {
	drawn := g.drawCrowdedSite(3, 10, 200*kbps, 700*kbps)
	link := &drawn.links[0]
	rate, duration := link.Rate, g.drawTime(time.Second, 8*time.Second)
	link.Rate, link.QueueBytes, link.Loss = 10*rate, g.drawQueueSize(rate, 200*ms, 2*time.Second), g.drawLogUniform(0.002, 0.03)
	drawn.outageTime, drawn.injectFault = duration, func(s *simulation, u *uplink) {
		u.setBlocked(linkmodel.AllClasses)
		u.setRate(rate)
		s.Schedule(duration, func() { u.setBlocked(0) })
	}
	return drawn
}
