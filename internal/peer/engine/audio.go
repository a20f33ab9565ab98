package engine

import (
	"cmp"
	"time"

	"github.com/galewright/galewright/internal/peer/engine/dataplane"
	"github.com/galewright/galewright/internal/platform/clock"
	"github.com/galewright/galewright/internal/wire"
)

// SendAudio sends packet, unless the user is muted or has been since earliestAt, the earliest start of its capture.
func (e *Engine) SendAudio(now time.Duration, packet wire.AudioPacket, earliestAt time.Duration) {
	e.localAudio.RecordPacket(now)
	// In a call that has worked, the listener is there while a new instance waits for its rejoin.
	isInCall := e.isAdmitted() || e.lifecycle == running && e.state.Established
	if isInCall && !wasMutedSince(e, earliestAt) && !e.intents.GetRemote().GetLeft() && !isDeparting(e) {
		e.plane.SendAudio(now, packet)
	}
}

func wasMutedSince(e *Engine, instant time.Duration) bool {
	return e.intents.GetLocal().Muted || e.localAudio.WasMutedSince(instant)
}

// ReportPlayout takes the duration of the audio that waits in the player, and of what it has dropped since the last call.
func (e *Engine) ReportPlayout(now, backlog, dropped time.Duration) {
	e.playout.HandlePlayerReport(now, backlog, dropped)
}

// HandleAudioCallbackDelay takes the time for which the driver has queued a packet of Output.PlayAudio.
func (e *Engine) HandleAudioCallbackDelay(now, delay time.Duration) {
	e.playout.HandleCallbackDelay(now, delay)
}

// HandleAudioOverflow records that the driver has dropped the packet of the Output.PlayAudio call in progress.
func (e *Engine) HandleAudioOverflow() { e.playout.HandleDroppedPackets(e.now, 1) }

// deliverAudio passes on the packets that the other user's choice and the local delay bound allow.
func (e *Engine) deliverAudio(work dataplane.Output) {
	// A repaired stream has nothing from a mute, and its backlog can overtake the unmute that preceded it.
	isMuted := e.intents.GetRemote().GetMuted() &&
		(!e.plane.GetRemoteFeatures().Has(wire.FeatureSpeechRepair) || e.intents.AwaitsSuccessor())
	if isMuted || e.lifecycle != running || isDeparting(e) {
		return
	}
	droppedCount := work.SkippedAudioCount
	for _, packet := range work.Audio {
		if e.usesSFU && e.driverFeatures.Has(wire.FeatureSpeakers) {
			packet = packet.DecodeSpeaker()
		}
		e.remoteAudio.RecordPacket(e.now)
		e.playout.HandleTimestamp(packet.CapturedAt)
		// The bound of an age includes the least delays of both directions.
		age, roundTrip := e.control.PeekAge(e.now, packet.CapturedAt), e.getRoundTrip()
		if age == clock.Never {
			age = min(roundTrip, assumedRoundTrip)
		}
		// A lasting delay counts as distance, or a slower route would drop all speech.
		if age-roundTrip-e.delivery.QueueDelay > e.config.MaxAudioDelay {
			droppedCount++
			continue
		}
		// The only sample of a new route may have been held by the link, together with this packet.
		e.playout.HandlePacket(e.now, age-min(roundTrip, e.control.GetRecentRoundTrip())/2)
		e.output.PlayAudio(packet)
	}
	e.playout.HandleDroppedPackets(e.now, droppedCount)
}

func (e *Engine) findAudioFault() wire.Reason {
	if e.isLocalSpeakerStalled() || e.speakers.isRemoteStalled {
		return wire.Reason_SPEAKER_STALLED
	}
	return cmp.Or(e.findAudioStall(), e.playout.FindFault(e.now))
}

// findAudioReason returns Status.AudioReason.
func (e *Engine) findAudioReason() wire.Reason {
	if isDeparting(e) {
		return wire.Reason_NO_REASON
	}
	return cmp.Or(e.playout.FindFault(e.now), e.findAudioStall())
}

func (e *Engine) findAudioStall() wire.Reason {
	if e.isAdmitted() && (e.localAudio.IsMissing(e.now) || e.remoteAudio.IsMissing(e.now)) {
		return wire.Reason_AUDIO_STALLED
	}
	return wire.Reason_NO_REASON
}
