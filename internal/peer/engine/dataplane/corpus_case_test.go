package dataplane_test

import (
	"fmt"
	"math"
	"time"

	"github.com/galewright/galewright/internal/harness/bulkflow"
	"github.com/galewright/galewright/internal/harness/linkmodel"
	"github.com/galewright/galewright/internal/harness/loadtest/trace"
	"github.com/galewright/galewright/internal/peer/engine/bandwidth"
	"github.com/galewright/galewright/internal/wire"
)

const (
	// A case is measured for corpusDuration, from corpusWarmUpTime on. Its fault starts with the measurement.
	corpusWarmUpTime = 15 * time.Second
	corpusDuration   = 45 * time.Second
	// payloadShare is the part of a full packet that is not headers.
	payloadShare = 0.93
)

// corpusCase is a site: its uplinks, its sessions and one fault of the first uplink.
type corpusCase struct {
	links     []properties
	downTrace *trace.Trace
	// If isSymmetric is true, the first downlink has the rate and the queue of its uplink.
	isSymmetric   bool
	hasFlowQueues bool
	hasBatches    bool
	competitor    bulkflow.Algorithm
	// If competitorLeaves is true, the competitor stops when the measurement starts.
	competitorLeaves bool
	// The first callCount sessions have video, and the first fileCount upload a file.
	callCount, fileCount   int
	hasSpeech              bool
	minBitrate, maxBitrate wire.Bitrate
	injectFault            func(*simulation, *uplink)
	// outageTime is how long the fault blocks all packets.
	outageTime time.Duration
	hostLoad   hostLoad
	// sharesHost is true if all peers pause together. startsFilesLate starts each upload during the measurement.
	sharesHost, startsFilesLate bool
	// keepsMinBitrate is true if the applications have set minBitrate. hasBackup makes the second uplink a backup.
	keepsMinBitrate, hasBackup bool
	// lacksThumbnails is true for applications that supply none.
	lacksThumbnails bool
}

func (c corpusCase) String() string {
	link := c.links[0]
	return fmt.Sprintf("%d calls of %d-%d kbit/s, %d files, speech %t; %d kbit/s, round trip %d ms, queue %d kB, "+
		"jitter %d ms, loss %.3f in runs of %.1f, reordering %.3f, policer %v, CoDel %t, host %v %s",
		c.callCount, c.minBitrate/kbps, c.maxBitrate/kbps, c.fileCount, c.hasSpeech, link.Rate/kbps, 2*link.Delay/ms,
		link.QueueBytes/1000, link.Jitter/ms, link.Loss, link.LossBurst, link.Reorder, link.Policer, link.UsesCoDel,
		c.hostLoad, c.competitor)
}

func (c corpusCase) buildUplinks(s *simulation) (uplinks []*uplink) {
	for _, link := range c.links {
		uplinks = append(uplinks, s.newUplink(link))
	}
	if c.hasBackup {
		uplinks[1].cost = wire.CostBackup
	}
	if c.downTrace != nil {
		uplinks[0].down.ChangeProperties(func(p *properties) { p.Trace = c.downTrace })
	}
	if c.isSymmetric {
		uplinks[0].down.ChangeProperties(func(p *properties) { p.Rate, p.QueueBytes = c.links[0].Rate, c.links[0].QueueBytes })
	}
	if c.hasBatches {
		uplinks[0].batches = &batchModel{simulation: s}
	}
	if c.hasFlowQueues {
		uplinks[0].flowQueues = linkmodel.NewFlowQueues(uplinks[0].up)
	}
	return uplinks
}

func (c corpusCase) startSessions(s *simulation, uplinks []*uplink) []*session {
	// Calls with speech stand for people, whose applications leave the minimum bitrate at its default.
	s.minBitrate, s.maxBitrate, s.allowsThumbnail = c.minBitrate, c.maxBitrate, c.hasSpeech && !c.keepsMinBitrate
	sessions := make([]*session, max(c.callCount, c.fileCount))
	host := s.startBusyHost(c.hostLoad)
	for index := range sessions {
		s.RunFor(s.DrawDuration(6 * time.Second / time.Duration(len(sessions))))
		started := s.newSession(uplinks...)
		for _, peer := range started.listPeers() {
			if peer.host = host; !c.sharesHost {
				peer.host = s.startBusyHost(c.hostLoad)
			}
		}
		if sendFile := func() { started.sendFile(started.field, 1<<30, 4) }; index < c.fileCount && c.startsFilesLate {
			s.Schedule(corpusWarmUpTime+s.DrawDuration(corpusDuration/2), sendFile)
		} else if index < c.fileCount {
			sendFile()
		}
		if index < c.callCount {
			started.startCamera().varyFrameSizes()
			started.camera.hasThumbnails = !c.lacksThumbnails
		}
		if c.hasSpeech {
			started.startMicrophones()
		}
		started.startHeartbeats()
		sessions[index] = started
	}
	return sessions
}

// oracle knows the capacity of the uplinks. It sums what they can deliver, and the time in which they cannot.
type oracle struct {
	// linkSize is what the uplinks can carry, and usableSize the payload of it that the sessions have to send.
	linkSize, usableSize float64
	// stallTime sums the pauses of at least stallTimeout.
	stallTime, pauseTime time.Duration
}

func (c corpusCase) startOracle(s *simulation, uplinks []*uplink) *oracle {
	const step = 100 * ms
	result, demand := &oracle{}, bandwidth.GetSendSize(step, float64(c.callCount)*float64(c.maxBitrate))
	if c.fileCount > 0 {
		demand = math.Inf(1)
	}
	s.ScheduleEvery(step, func() {
		var size float64
		for _, used := range uplinks {
			size += getCapacity(used.up.GetProperties(), s.Now(), step)
		}
		payloadSize := size * payloadShare
		if c.hasSpeech {
			payloadSize -= bandwidth.GetSendSize(step, float64(c.callCount)*speechRate)
		}
		result.linkSize, result.usableSize = result.linkSize+size, result.usableSize+min(max(payloadSize, 0), demand)
		if result.pauseTime += step; size > 0 {
			if result.pauseTime > stallTimeout {
				result.stallTime += result.pauseTime
			}
			result.pauseTime = 0
		}
	})
	return result
}

// getCapacity returns the bytes that link can deliver in the duration before now.
func getCapacity(link properties, now, duration time.Duration) float64 {
	size := bandwidth.GetSendSize(duration, float64(link.Rate))
	switch position := now + link.TraceOffset; {
	case link.Blocked != 0:
		return 0
	case link.Trace != nil:
		size = float64(link.Trace.CountBefore(position)-link.Trace.CountBefore(position-duration)) * trace.OpportunityBytes
	}
	if link.Policer.Rate > 0 {
		size = min(size, bandwidth.GetSendSize(duration, float64(link.Policer.Rate)))
	}
	return size * (1 - link.Loss)
}

// measure returns the metrics that corpusMetrics describes.
func (c corpusCase) measure(s *simulation) metrics {
	uplinks := c.buildUplinks(s)
	getCompetitorSize := func() int { return 0 }
	if c.competitor != "" {
		s.Schedule(s.DrawDuration(6*time.Second), func() {
			flow := s.startBulkFlow(uplinks[0], c.competitor)
			if getCompetitorSize = flow.GetDeliveredSize; c.competitorLeaves {
				s.Schedule(corpusWarmUpTime-s.Now(), flow.Stop)
			}
		})
	}
	sessions := c.startSessions(s, uplinks)
	s.RunFor(corpusWarmUpTime - s.Now())
	start, before, competitorSize := s.Now(), uplinks[0].up.GetCounters(), -getCompetitorSize()
	sizes := make([]int, len(sessions))
	for index, session := range sessions {
		sizes[index] = -session.getReceivedSize()
	}
	if c.injectFault != nil {
		c.injectFault(s, uplinks[0])
	}
	best, getSaveGap := c.startOracle(s, uplinks), s.sampleSaveGap(sessions[:c.fileCount])
	s.RunFor(corpusDuration)

	after, usedSize := uplinks[0].up.GetCounters(), 0
	result := metrics{
		"%dropped": 100 * float64(after.OverflowCount-before.OverflowCount) / float64(after.PacketCount-before.PacketCount+1),
	}
	for index, session := range sessions {
		usedSize += sizes[index] + session.getReceivedSize()
		if index < c.callCount {
			video := session.camera.summarizeSince(start)
			usedSize += video.size
			result["%fresh"] += video.freshPercent / float64(c.callCount)
			result["thumbnail-s"] += video.thumbnailTime.Seconds() / float64(c.callCount)
			result["delay-ms"] += float64(video.delay/ms) / float64(c.callCount)
			result["stall-s"] = max(result["stall-s"], (video.stallTime - best.stallTime).Seconds())
			result["gap-s"] = max(result["gap-s"], (video.longestGap - c.outageTime).Seconds())
		}
		if c.hasSpeech {
			result["%speech"] += session.getTimelySpeechPercent(start) / float64(c.callCount)
		}
	}
	if c.callCount > 0 && c.fileCount > 0 && !c.startsFilesLate {
		result["save-gap-s"] = (getSaveGap() - c.outageTime).Seconds()
	}
	if c.competitor == "" || c.competitorLeaves {
		result["%use"] = min(100*float64(usedSize)/best.usableSize, 100)
		return result
	}
	// A share above half of the link is no gain.
	result["%left"] = min(100*float64(competitorSize+getCompetitorSize())/best.linkSize, 50)
	result["%kept"] = min(100*float64(usedSize)/min(best.linkSize*payloadShare, 2*best.usableSize), 50)
	return result
}

// startBulkFlow starts a TCP upload on shared.
func (s *simulation) startBulkFlow(shared *uplink, algorithm bulkflow.Algorithm) *bulkflow.Flow {
	sendData := shared.up.SendPacket
	if shared.flowQueues != nil {
		sendData = func(size int, arrive func()) {
			shared.flowQueues.SendInFlow(algorithm, linkmodel.AllClasses, size, arrive)
		}
	}
	return bulkflow.Start(s.Scheduler, algorithm, sendData, shared.down.SendPacket)
}
