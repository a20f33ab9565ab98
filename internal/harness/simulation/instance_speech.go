package simulation

import (
	"fmt"
	"math/rand/v2"
	"time"

	"github.com/galewright/galewright/internal/harness/conversation"
	"github.com/galewright/galewright/internal/wire"
)

// maxSpeechAge exceeds two satellite hops and the duration of two packets.
const maxSpeechAge = 1500 * time.Millisecond

// sparseSpeech has fewer packets than in production, because their count sets the cost of a run.
var sparseSpeech = conversation.Format{Kbps: 8, PacketDuration: 120 * time.Millisecond}

// speechState is the microphone and the player of one instance. Its times are true ones.
type speechState struct {
	talker *conversation.Talker
	player conversation.Player
	// mutedUntil is the newest change of the settings that followed a muted interval. The interval excludes it.
	mutedUntil time.Duration
	// newestCapturedAt is the capture time of the newest packet that has arrived.
	newestCapturedAt time.Duration
}

func (i *instance) startMicrophone(format conversation.Format) {
	// With a source of its own, what a user says does not depend on the number of packets that the product sends.
	random := rand.New(rand.NewPCG(i.simulator.Random.Uint64(), 0))
	i.speech.talker, i.speech.player.Format = conversation.NewTalker(format, random), format
	i.scheduleEvent(format.PacketDuration, i.capturePacket)
}

// capturePacket supplies audio whatever the user has chosen, so that only the engine enforces a mute.
func (i *instance) capturePacket(now time.Duration) {
	sim, duration := i.simulator, i.speech.player.Format.PacketDuration
	if i.isStopped {
		return
	}
	i.scheduleEvent(duration, i.capturePacket)
	capturedAt := sim.Now() - duration
	isMuted := i.settings.Local.GetMuted() || capturedAt < i.speech.mutedUntil
	payload, endsWord := i.speech.talker.TakePacket(capturedAt, isMuted)
	if isMuted || i.isStoppedByUser(muteKey) {
		i.peer.mutedPackets[capturedAt] = true
	}
	if !isMuted && endsWord && i == i.peer.getNewestInstance() {
		i.record.RecordSpokenWord(capturedAt)
	}
	i.engine.SendAudio(now, wire.AudioPacket{CapturedAt: now - duration, Payload: payload}, now-duration)
	i.engine.ReportPlayout(now, i.speech.player.GetBacklog(sim.Now()), 0)
}

// PlayAudio requires that no packet was captured during a mute, and that those of a sole instance are in order.
func (i *instance) PlayAudio(audio wire.AudioPacket) {
	sim := i.simulator
	if i.speech.talker == nil {
		if i.expectedAudioCount--; i.expectedAudioCount < 0 {
			sim.reportf("%s plays audio that nobody sent", i.name)
		}
		return
	}
	if i.peer.session.call != nil {
		i.playParticipantAudio(audio)
		return
	}
	packet := conversation.ParsePacket(audio.Payload)
	if i.peer.getOtherPeer().mutedPackets[packet.CapturedAt] {
		sim.reportf("%s plays audio that was captured during a mute, at %v", i.name, packet.CapturedAt)
	}
	if packet.CapturedAt <= i.speech.newestCapturedAt && i.peer.getOtherPeer().getNewestInstance().number == 1 {
		sim.reportf("%s plays the audio of %v after that of %v", i.name, packet.CapturedAt, i.speech.newestCapturedAt)
	}
	i.speech.newestCapturedAt = packet.CapturedAt
	if heardAt, endsWord := i.speech.player.PlayPacket(sim.Now(), packet); endsWord && i == i.peer.getNewestInstance() {
		i.record.RecordHeardWord(packet.CapturedAt, heardAt)
	}
}

// checkSpeech requires that the other user is heard without a backlog, unless muted.
func (p *peer) checkSpeech() error {
	listener, speaker := p.getNewestInstance(), p.getOtherPeer().getNewestInstance()
	if listener.speech.talker == nil || speaker.settings.Local.GetMuted() || p.session.detail.State.HasEnded() {
		return nil
	}
	if age := p.session.simulator.Now() - listener.speech.newestCapturedAt; age > maxSpeechAge {
		return fmt.Errorf("its newest audio is %v old, expected at most %v", age, maxSpeechAge)
	}
	return nil
}
