package peer

import (
	"time"

	"github.com/galewright/galewright/internal/harness/conversation"
	"github.com/galewright/galewright/internal/harness/loadtest/scenario"
	"github.com/galewright/galewright/internal/platform/clock"
	"github.com/galewright/galewright/internal/wire"
)

// microphone supplies the speech of one instance until it stops, also while its user is muted.
type microphone struct {
	instance *instance
	talker   *conversation.Talker
	timer    clock.Timer
	duration time.Duration
	// capturedAt is the start of the next packet.
	capturedAt time.Duration
}

// maxMicrophoneLag is the length of a device's buffer. A suspended process loses what exceeds it.
const maxMicrophoneLag = 200 * time.Millisecond

func startMicrophone(i *instance, format conversation.Format) {
	s := i.peer.session
	random := s.environment.Plan.NewRandom("speech", s.planned.Index, string(i.peer.side))
	m := &microphone{
		instance: i, talker: conversation.NewTalker(format, random), duration: format.PacketDuration, capturedAt: i.clock.Now(),
	}
	m.timer = i.clock.AfterFunc(clock.Never, m.capturePackets)
	m.timer.Reset(m.duration)
}

func (m *microphone) capturePackets() {
	i := m.instance
	if i.ctx.Err() != nil {
		return
	}
	i.mutex.Lock()
	isMuted := i.settings.Local.GetMuted()
	i.mutex.Unlock()
	now := i.clock.Now()
	for m.capturedAt = max(m.capturedAt, now-maxMicrophoneLag); m.capturedAt+m.duration <= now; m.capturedAt += m.duration {
		payload, endsWord := m.talker.TakePacket(m.capturedAt, isMuted)
		if endsWord && i.isNewest() {
			i.record.RecordSpokenWord(m.capturedAt)
		}
		i.getClient().SendCapturedAudio(payload, time.Now().Add(m.capturedAt-now))
	}
	m.timer.Reset(m.capturedAt + m.duration - now)
}

func (i *instance) playAudioLocked(audio wire.AudioPacket) { i.playSpeakerLocked("", audio) }

// playSpeakerLocked takes an empty speaker outside a group call.
func (i *instance) playSpeakerLocked(speaker scenario.Side, audio wire.AudioPacket) {
	if i.players[speaker] == nil {
		i.players[speaker] = &conversation.Player{Format: i.peer.session.environment.Plan.Scenario.Speech.Format}
	}
	packet := conversation.ParsePacket(audio.Payload)
	switch heardAt, endsWord := i.players[speaker].PlayPacket(i.clock.Now(), packet); {
	case !endsWord || !i.isNewest():
	case speaker == "":
		i.record.RecordHeardWord(packet.CapturedAt, heardAt)
	default:
		i.record.RecordParticipantWord(speaker, packet.CapturedAt, heardAt)
	}
}
