package client

import (
	"time"

	"github.com/galewright/galewright/internal/wire"
)

// AudioPacket is one received Opus packet.
type AudioPacket struct {
	// CapturedAt is the time of the first sample, on the clock of FrameHeader.CapturedAt. It advances during a mute.
	CapturedAt time.Duration
	Payload    []byte
}

// SendAudio sends one Opus packet, which the session keeps. Call it as soon as the
// packet is encoded. The packet is dropped while muted or disconnected.
func (s *Session) SendAudio(packet []byte, duration time.Duration) {
	s.driver.SendAudio(packet, duration)
}

func exportAudioPacket(packet wire.AudioPacket) AudioPacket { return AudioPacket(packet) }
