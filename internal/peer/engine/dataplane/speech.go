package dataplane

import (
	"cmp"
	"time"

	"github.com/galewright/galewright/internal/peer/engine/bandwidth"
	"github.com/galewright/galewright/internal/peer/engine/dataplane/packet"
	"github.com/galewright/galewright/internal/peer/engine/dataplane/route"
	"github.com/galewright/galewright/internal/peer/engine/dataplane/speech"
	"github.com/galewright/galewright/internal/wire"
)

// journal/speech-repair.md has the measurements behind these values.
const (
	// Packets share a datagram if the headers would take more than speechHeaderShare of the route's rate,
	// or if the route does not answer. None waits longer than maxSpeechInterval for that.
	speechHeaderSize  = 80
	speechHeaderShare = 0.15
	maxSpeechInterval = 120 * time.Millisecond
	// A backlog leaves at speechBacklogShare of the route's rate, so that the picture returns beside it, but at
	// least at minCatchUpGain times the rate of the source. It takes all of a route up to maxCatchUpGain times that.
	speechBacklogShare = 0.5
	minCatchUpGain     = 1.5
	maxCatchUpGain     = 8
	// Until reports confirm the rate after an outage, restartCatchUpGain leaves room for the pictures of a whole site.
	restartCatchUpGain = 3
	// minSourceRate then stands in for a measured rate that is low only because speech has just begun.
	minSourceRate = 12_000
	// Speech waits at the sender while reports show maxSpeechQueue in the link, which would delay the reports of the
	// other direction too, and after maxUnreportedSpeech without any report.
	maxSpeechQueue      = 500 * time.Millisecond
	maxUnreportedSpeech = 6 * time.Second
	// Speech that has waited for yieldingSpeechAge lets reports pass: it keeps their queue short, and
	// each of its records takes at most maxYieldingRecordTime of the link.
	yieldingSpeechAge     = time.Second
	maxYieldingRecordTime = 150 * time.Millisecond
	// On a route that a backlog may fill, video stops for videoYieldTime after a packet has left lateSpeechAge late.
	lateSpeechAge  = 400 * time.Millisecond
	videoYieldTime = 700 * time.Millisecond
	// On a route that loses packets, each one earns at least minSpeechParity parity symbols, and speechParityGain
	// for each second of resending that it risks. Speech and its parity take at most speechParityShare of the rate.
	speechParityGain  = 150
	minSpeechParity   = 0.5
	speechParityShare = 0.3
)

// speechStreams holds the speech of both directions.
type speechStreams struct {
	sender   speech.Sender
	receiver speech.Receiver
	// sourceRate measures the payload that the application supplies.
	sourceRate rateMeter
	// sentAt and sentSize describe the newest record.
	sentAt   time.Duration
	sentSize int
	// videoResumesAt follows the newest late packet on a narrow route.
	videoResumesAt time.Duration
	// isStatusDue is true if a record has arrived since the receiver's newest status.
	isStatusDue bool
	// hasFeatures is true once the other peer's instance has announced its features, even none.
	hasFeatures bool
}

// SendAudio queues a copy of an audio packet.
func (p *Plane) SendAudio(now time.Duration, audio wire.AudioPacket) {
	if p.now = now; len(audio.Payload) > 0 && len(audio.Payload) <= speech.MaxPayloadSize {
		p.speech.sender.AddPacket(now, audio)
		p.speech.sourceRate.setTotal(now, p.speech.sourceRate.total+uint64(len(audio.Payload)))
	}
}

// DiscardAudio forgets the audio that has not arrived yet.
func (p *Plane) DiscardAudio() { p.speech.sender.DiscardAll() }

// DiscardSpeaker is DiscardAudio for one wire.AudioPacket.Speaker.
func (p *Plane) DiscardSpeaker(speaker uint8) { p.speech.sender.DiscardSpeaker(speaker) }

// GetSpeechFloor returns wire.Heartbeat.SpeechFloor. It is 0 while the newest record may still arrive.
func (p *Plane) GetSpeechFloor(now time.Duration) uint64 {
	if best := p.routes.GetBest(); best == nil || now-p.speech.sentAt < best.Estimator.GetRoundTrip()+maxSpeechQueue {
		return 0
	}
	return p.speech.sender.GetUnannouncedFloor()
}

// HandleSpeechFloor takes the other peer's wire.Heartbeat.SpeechFloor.
func (p *Plane) HandleSpeechFloor(floor uint64) {
	if floor != 0 {
		// A malformed floor is dropped, like a malformed record.
		_ = p.handleSpeechRecord(packet.KindSpeech, speech.BuildFloorRecord(floor))
	}
}

// setFeatures discards the waiting packets if the listener's release cannot play a backlog.
func (s *speechStreams) setFeatures(features wire.Features) {
	if !s.hasFeatures && !features.Has(wire.FeatureSpeechRepair) {
		s.sender.DiscardAll()
	}
	s.hasFeatures = true
}

// sendSpeech also sends on a silent route, because the link may only hold its packets, or lose only the reports.
func (p *Plane) sendSpeech() {
	sender, best := &p.speech.sender, p.routes.GetBest()
	sender.DiscardExpired(p.now)
	if !p.remoteFeatures.Has(wire.FeatureSpeechRepair) {
		// Packets wait until the listener's features are known.
		if p.speech.hasFeatures {
			p.sendUnrepairedAudio(best)
		}
		return
	}
	for p.epoch != 0 && best != nil && sender.HasRecord() && p.acceptsSpeech(best) {
		sourceRate := max(float64(p.speech.sourceRate.getRate(p.now)), 1)
		if dueAt := p.speech.sentAt + p.getSpeechInterval(best, sourceRate); dueAt > p.now {
			p.nextBurstAt = min(p.nextBurstAt, dueAt)
			return
		}
		// During an outage and just after it, the rate says nothing about the link.
		isNarrow := best.Estimator.GetRate() < maxCatchUpGain*sourceRate && !best.IsSilent() && !best.IsRestarting()
		if isNarrow && !best.MayBeCrowded(p.now) && sender.GetQueuedAge(p.now) >= lateSpeechAge {
			p.speech.videoResumesAt = p.now + videoYieldTime
		}
		parityRatio, mode := p.getSpeechParity(best, sourceRate), packet.ReportLater
		if parityRatio > 0 {
			mode = packet.ReportNow
		}
		record := p.writer.startRecord(packet.KindSpeech)
		record, id := sender.AppendRecord(record, p.getMaxSpeechSize(best), parityRatio)
		p.sendRecord(best, mode, record, 0, route.Payload{Kind: packet.KindSpeech, ID: id})
		p.speech.sentAt, p.speech.sentSize = p.now, len(record)
	}
}

// acceptsSpeech is false while only a report can show that selected has room.
func (p *Plane) acceptsSpeech(selected *route.Route) bool {
	unreportedTime := selected.GetUnreportedTime(p.now)
	if unreportedTime < route.SilenceTimeout {
		if selected.MeasureSpeechQueue(p.now, p.speech.sentAt) && p.speechYieldsToReports() {
			selected.HandleHeldSpeech(p.now)
			return false
		}
		return selected.Estimator.GetQueueDelay() < maxSpeechQueue
	}
	return unreportedTime < maxUnreportedSpeech
}

// speechYieldsToReports reports whether the waiting speech is late already, and the other peer's video or files need reports.
func (p *Plane) speechYieldsToReports() bool {
	return p.feedback.needsStatus && p.speech.sender.GetQueuedAge(p.now) >= yieldingSpeechAge
}

// getMaxSpeechSize returns the size limit of the next record on selected.
func (p *Plane) getMaxSpeechSize(selected *route.Route) int {
	maxSize := selected.GetMaxSize() - packet.MaxHeaderSize
	if p.speechYieldsToReports() {
		return min(maxSize, int(bandwidth.GetSendSize(maxYieldingRecordTime, selected.Estimator.GetCapacity())))
	}
	return maxSize
}

// getSpeechInterval returns the time from the newest record to the next one on selected.
func (p *Plane) getSpeechInterval(selected *route.Route, sourceRate float64) time.Duration {
	rate := selected.Estimator.GetRate()
	interval := min(bandwidth.GetSendDuration(speechHeaderSize, speechHeaderShare*rate), maxSpeechInterval)
	if selected.Estimator.IsCrowded() {
		interval = getCrowdedSpeechInterval(selected)
	}
	if selected.IsOverdue() {
		interval = maxSpeechInterval
	} else if p.tracks.hasRecord() && selected.CanSend(route.Video) {
		// Speech would otherwise queue behind that video. On a narrow link, the
		// two packets are also the only burst from which the estimator learns the link's rate.
		interval = 0
	}
	if p.isControlDue(selected) || p.hasReports(selected, route.DueReports) {
		// The feedback needs a datagram anyway.
		interval = 0
	}
	backlogRate := max(speechBacklogShare*rate, min(rate, maxCatchUpGain*sourceRate), minCatchUpGain*sourceRate)
	if selected.MayBeCrowded(p.now) {
		backlogRate = max(min(backlogRate, sourceRate+p.routes.GetSurplusRate(selected)), minCatchUpGain*sourceRate)
	}
	if selected.IsRestarting() {
		backlogRate = min(backlogRate, restartCatchUpGain*max(sourceRate, minSourceRate))
	}
	return max(interval, bandwidth.GetSendDuration(float64(p.speech.sentSize), backlogRate))
}

// getSpeechParity returns the number of parity symbols that a packet earns on selected.
func (p *Plane) getSpeechParity(selected *route.Route, sourceRate float64) float64 {
	if selected.IsStream() || selected.IsOverdue() || !selected.MayLosePackets() {
		return 0
	}
	ratio := speechParityGain * selected.GetLossRatio() * selected.Estimator.GetRoundTrip().Seconds()
	if selected.MayBeCrowded(p.now) {
		// The parity of all calls would feed the overflow that it repairs.
		return min(ratio, crowdedParityShare*p.routes.GetSurplusRate(selected)/sourceRate)
	}
	if ratio = min(max(ratio, minSpeechParity), speechParityShare*selected.Estimator.GetRate()/sourceRate-1); ratio < minSpeechParity {
		return 0
	}
	return ratio
}

// takeSpeechStatus returns the receiver's status, if a record has arrived since the last one or isForced.
func (p *Plane) takeSpeechStatus(isForced bool) (speech.Status, bool) {
	next, isStarted := p.speech.receiver.GetNext()
	isDue := isStarted && (isForced || p.speech.isStatusDue)
	p.speech.isStatusDue = false
	return speech.Status{Next: next, MaxDelay: cmp.Or(p.config.MaxAudioDelay, wire.DefaultAudioDelay)}, isDue
}

func (p *Plane) handleSpeechRecord(kind packet.Kind, body []byte) (err error) {
	switch kind {
	case packet.KindSpeech:
		p.received.Audio, err = p.speech.receiver.HandleRecord(body, p.received.Audio)
		p.speech.isStatusDue = true
		// The record can overtake the announcement of its feature.
		if !p.speech.hasFeatures {
			p.remoteFeatures |= wire.FeatureSpeechRepair
		}
	case packet.KindSpeechStatus:
		var status speech.Status
		if status, err = speech.ParseStatus(body); err == nil {
			p.speech.sender.HandleStatus(status)
		}
	default:
		p.received.Audio = p.speech.receiver.HandleUnnumbered(body, p.received.Audio)
	}
	p.received.SkippedAudioCount += p.speech.receiver.TakeSkippedCount()
	return err
}
