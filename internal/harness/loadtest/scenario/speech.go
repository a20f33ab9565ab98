package scenario

import (
	"time"

	"github.com/galewright/galewright/internal/harness/conversation"
	"github.com/galewright/galewright/internal/wire"
)

// Speech describes the audio of both peers of every session.
type Speech struct {
	conversation.Format
	// MaxDelay is each listener's bound; 0 for the product's default.
	MaxDelay time.Duration
}

// IsEnabled reports whether the users talk.
func (s Speech) IsEnabled() bool { return s.PacketDuration > 0 }

func readSpeech(o *object) Speech {
	defer o.checkKeys()
	speech := Speech{Format: conversation.DefaultFormat}
	if rate := o.getOptional("kbps"); rate.isPresent() {
		speech.Kbps = rate.readNumber(6, 256)
	}
	if duration := o.getOptional("packet_ms"); duration.isPresent() {
		speech.PacketDuration = convertSeconds(duration.readNumber(10, 120) / 1000)
	}
	if delay := o.getOptional("max_delay_s"); delay.isPresent() {
		speech.MaxDelay = convertSeconds(delay.readNumber(wire.MinAudioDelay.Seconds(), wire.MaxAudioDelay.Seconds()))
	}
	return speech
}
