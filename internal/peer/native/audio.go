package native

import (
	"time"

	"github.com/galewright/galewright/internal/wire"
)

// maxAudioLag is how far the audio timestamps may be from the clock. If they fall further
// behind, that counts as a gap in the capture. It exceeds the jitter of a sound device.
const maxAudioLag = 100 * time.Millisecond

// audioClock infers capture times from the durations of packets and the times at which the application supplies them.
type audioClock struct {
	// nextAt is the timestamp of the sample after the newest packet. Timestamps are contiguous, except across a gap.
	nextAt time.Duration
	// earliestNextAt is the earliest time at which that sample may have been captured, and suppliedAt the newest call.
	earliestNextAt, suppliedAt time.Duration
}

// advance returns the timestamp of a packet that is supplied at now, and the earliest time at which it may have begun.
func (c *audioClock) advance(now, duration time.Duration) (capturedAt, earliestAt time.Duration) {
	// Late packets may have queued. They follow a gap only if the next one comes at the pace of the capture.
	isPaced := now-c.suppliedAt >= duration/2 && now-c.suppliedAt <= duration+maxAudioLag
	if c.suppliedAt == 0 || isPaced && c.earliestNextAt+duration < now-maxAudioLag {
		c.earliestNextAt = now
	}
	c.earliestNextAt, c.suppliedAt = min(c.earliestNextAt+duration, now), now
	// Packets that have queued would otherwise put all later timestamps ahead of the clock.
	if c.nextAt = min(c.nextAt+duration, now+maxAudioLag); c.nextAt < now-maxAudioLag {
		c.nextAt = now
	}
	return c.nextAt - duration, c.earliestNextAt - duration
}

// SendAudio sends one Opus packet that has just been completed.
func (s *Session) SendAudio(packet []byte, duration time.Duration) {
	s.handleEvent(func(now time.Duration) {
		capturedAt, earliestAt := s.media.audio.advance(now, duration)
		s.engine.SendAudio(now, wire.AudioPacket{CapturedAt: capturedAt, Payload: packet}, earliestAt)
	})
}

// SendCapturedAudio sends one Opus packet whose first sample was captured age ago.
func (s *Session) SendCapturedAudio(packet []byte, age time.Duration) {
	s.handleEvent(func(now time.Duration) {
		capturedAt := now - max(age, 0)
		s.engine.SendAudio(now, wire.AudioPacket{CapturedAt: capturedAt, Payload: packet}, capturedAt)
	})
}

// ReportPlayout tells the session what waits in the application's player, and what that has dropped.
func (s *Session) ReportPlayout(backlog, dropped time.Duration) {
	s.handleEvent(func(now time.Duration) { s.engine.ReportPlayout(now, backlog, dropped) })
}
