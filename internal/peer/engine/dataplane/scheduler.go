package dataplane

import (
	"slices"
	"time"

	"github.com/galewright/galewright/internal/peer/engine/bandwidth"
	"github.com/galewright/galewright/internal/peer/engine/dataplane/packet"
	"github.com/galewright/galewright/internal/peer/engine/dataplane/route"
	"github.com/galewright/galewright/internal/platform/clock"
	"github.com/galewright/galewright/internal/wire"
)

// A message record may be sent twice up to this size and sending time.
const (
	maxMessageCopySize = 250
	maxMessageCopyTime = 4 * time.Millisecond
)

// sendPayloads sends what the routes take now, in order of priority.
func (p *Plane) sendPayloads() {
	if p.nextBurstAt = clock.Never; p.isPayloadStopped {
		return
	}
	best := p.routes.GetBest()
	p.routes.SetEssentialRate(p.getEssentialRate())
	p.advanceBlindSending()
	for _, track := range p.tracks.sent {
		p.sendThumbnail(best, track)
	}
	p.sendSpeech()
	if p.canSend() {
		p.sendMessages(best)
		for _, via := range p.routes.GetRoutes() {
			p.sendMTUProbes(via)
		}
		hasRoom := true
		for _, track := range p.tracks.sent {
			track.discardStaleFrames(p.now, best, p.getRepairRate(best))
			hasRoom = hasRoom && p.sendVideo(track)
		}
		p.sendFiles()
		for _, track := range p.tracks.sent {
			p.sendPadding(best, track)
		}
	} else if p.continuesThumbnail() {
		p.sendVideo(p.tracks.getMain())
	}
}

func (p *Plane) sendMessages(best *route.Route) {
	for p.messages.HasRecord() && p.acquirePacer(best, route.Messages) {
		taken := p.messages.TakeRecord()
		record := append(p.writer.startRecord(packet.KindMessage), taken.Bytes...)
		payload := route.Payload{Kind: packet.KindMessage, ID: taken.ID, IsReceipt: taken.IsReceipt}
		p.sendRecord(best, selectMode(p.messages.HasRecord()), record, 0, payload)
		// Where video needs parity, one loss would hold up the ordered messages behind it for a round trip.
		maxCopySize := min(bandwidth.GetSendSize(maxMessageCopyTime, best.Estimator.GetRate()), maxMessageCopySize)
		if float64(len(record)) <= maxCopySize && getProtection(best).Delta > 0 {
			payload.IsPartial = true
			p.sendRecord(best, packet.ReportLater, record, 0, payload)
		}
	}
}

func (p *Plane) sendMTUProbes(via *route.Route) {
	for _, size := range via.TakeMTUProbes(p.now) {
		p.writePacket(via, packet.ReportLater, packetContent{
			record: p.writer.startRecord(
				packet.KindPadding,
			),
			paddedSize: size,
			payload:    route.Payload{Kind: packet.KindPadding},
		})
	}
}

// sendVideo returns false if the routes take no more video now.
func (p *Plane) sendVideo(track *SendTrack) bool {
	for sender := &track.sender; sender.HasRecord(); {
		queuedSize, _ := sender.GetBacklog(p.now)
		via := p.routes.SelectVideoRoute(queuedSize)
		if !p.acquirePacer(via, route.Video) {
			return false
		}
		record, elidedSize, payload := track.appendRecord(getProtection(via))
		p.sendRecord(via, selectMode(sender.HasRecord() && !sender.HasResentFrame()), record, elidedSize, payload)
		if sender.HasResentFrame() {
			via.HandleResentFrame()
		}
	}
	return true
}

func (p *Plane) sendFiles() {
	fileRoutes := p.routes.GetFileRoutes()
	isForbidden := fileRoutes[0].GetCost() == wire.CostMetered && !p.meteredFilesAllowed
	p.transfers.Sender.SetUplinkMetered(isForbidden || !slices.ContainsFunc(fileRoutes, p.recordingUplinks.includesRoute))
	if p.transfers.Sender.SetMetered(isForbidden); !isForbidden {
		for _, via := range fileRoutes {
			p.sendSegments(via)
		}
	}
}

func (p *Plane) sendSegments(via *route.Route) {
	sender := &p.transfers.Sender
	if sender.HasBackgroundChunk() && !p.recordingUplinks.includesRoute(via) {
		via.SetFileWaiting(false)
		return
	}
	videoRoute := p.findVideoRoute(via)
	for sender.HasSegment() && !p.holdsBackground() && p.acquireFilePacer(via) && (videoRoute == nil || p.acquireFilePacer(videoRoute)) {
		segment := sender.TakeSegment()
		record, elidedSize := segment.AppendTo(p.writer.startRecord(packet.KindSegment))
		payload := route.Payload{Kind: packet.KindSegment, Segment: segment}
		sentBytes := via.GetSentBytes()
		if p.sendRecord(via, packet.ReportLater, record, elidedSize, payload); videoRoute != nil {
			videoRoute.AddOtherLegSegment(p.now, int(via.GetSentBytes()-sentBytes))
		}
	}
	isWaiting := sender.HasSegment() && !p.holdsBackground()
	if via.SetFileWaiting(isWaiting); videoRoute != nil {
		videoRoute.SetFileWaiting(isWaiting)
	}
}

// acquireFilePacer is acquirePacer for a segment. A background transfer has no minimum share.
func (p *Plane) acquireFilePacer(via *route.Route) bool {
	return p.acquirePacer(via, route.Files) || !p.transfers.Sender.HasBackgroundChunk() && p.acquirePacer(via, route.MinFiles)
}

// acquirePacer reports whether via takes a packet of class now. If not, it schedules the next burst.
func (p *Plane) acquirePacer(via *route.Route, class route.Class) bool {
	if via.CanSend(class) {
		return true
	}
	p.nextBurstAt = min(p.nextBurstAt, via.GetSendTime(class))
	return false
}

// selectMode asks for an immediate report of the last waiting packet, so that a loss before it is repaired soon.
func selectMode(hasMore bool) packet.Mode {
	if hasMore {
		return packet.ReportLater
	}
	return packet.ReportNow
}

// getFileRate returns the sum of the rates of the routes that carry files, which sizes the read-ahead.
func (p *Plane) getFileRate() (rate wire.Bitrate) {
	for _, via := range p.routes.GetFileRoutes() {
		rate += wire.Bitrate(via.Estimator.GetRate())
	}
	return rate
}

// resolvePayload is the route.Resolver of the routes.
func (p *Plane) resolvePayload(payload route.Payload, path wire.PathID, isDelivered bool, holdTime time.Duration) {
	switch kind := payload.Kind; {
	case kind == packet.KindFragment || kind == packet.KindStreamFragment:
		p.tracks.sentByIndex[payload.Track].resolveFragment(payload, isDelivered)
	case kind == packet.KindSegment && isDelivered:
		p.transfers.Sender.HandleSegmentAcknowledgement(p.now-holdTime, path, payload.Segment)
	case kind == packet.KindSegment:
		p.transfers.Sender.HandleSegmentLoss(payload.Segment)
	case kind == packet.KindSpeech:
		p.speech.sender.ResolveRecord(payload.ID, isDelivered)
	case kind == packet.KindMessage && isDelivered:
		p.messages.RecordAcknowledged(payload.ID)
	case kind == packet.KindMessage:
		p.messages.RecordLost(payload.ID)
	}
}
