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

// SendAudio sends a copy of one Opus packet of up to 4,000 bytes. Call it as soon as the packet is encoded. The packet is
// resent until it arrives or exceeds the listener's Config.MaxAudioDelay. Nothing that is captured while muted is sent.
func (s *Session) SendAudio(packet []byte, duration time.Duration) {
	s.driver.SendAudio(packet, duration)
}

// SendCapturedAudio is SendAudio for an application that queues audio, or that knows when the first
// sample was captured. Derive capturedAt from time.Now, so that it has a monotonic reading.
func (s *Session) SendCapturedAudio(packet []byte, capturedAt time.Time) {
	s.driver.SendCapturedAudio(packet, capturedAt)
}

// ReportPlayout tells the session how much audio waits in the application's player, and how much that has dropped since the
// last call. Call it a few times a second, so that Status.AudioReason describes what the user hears.
func (s *Session) ReportPlayout(backlog, dropped time.Duration) {
	s.driver.ReportPlayout(backlog, dropped)
}

func exportAudioPacket(packet wire.AudioPacket) AudioPacket {
	return AudioPacket{CapturedAt: packet.CapturedAt, Payload: packet.Payload}
}
