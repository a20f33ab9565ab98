package native

import (
	"bytes"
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
	// burstDuration sums the packets that were supplied together with the newest one, as from one capture buffer.
	burstDuration time.Duration
}

// advance returns the timestamp of a packet that is supplied at now, and the earliest time at which it may have begun.
func (c *audioClock) advance(now, duration time.Duration) (capturedAt, earliestAt time.Duration) {
	// Late packets may have queued. They follow a gap only if the next packet or burst comes at the pace of the capture.
	interval := now - c.suppliedAt
	isPaced := interval >= duration/2 && (interval <= duration+maxAudioLag ||
		interval >= c.burstDuration/2 && interval <= c.burstDuration+maxAudioLag)
	if c.suppliedAt == 0 {
		c.earliestNextAt = now
	} else if isPaced && c.earliestNextAt < c.suppliedAt-maxAudioLag {
		c.earliestNextAt = c.suppliedAt
	}
	if interval >= duration/2 {
		c.burstDuration = 0
	}
	c.burstDuration += duration
	c.earliestNextAt, c.suppliedAt = min(c.earliestNextAt+duration, now), now
	// Packets that have queued would otherwise put all later timestamps ahead of the clock.
	if c.nextAt = min(c.nextAt+duration, now+maxAudioLag); c.nextAt < now-maxAudioLag {
		c.nextAt = now
	}
	return c.nextAt - duration, c.earliestNextAt - duration
}

// audioQueue holds the packets that follow a gap until their burst has ended. Only then is it known whether the
// gap was silence, or a pause of the application during which they were captured.
type audioQueue struct {
	clock audioClock
	// held is dated as if there had been no gap, and ends at heldEndAt. It is released at releaseAt.
	held                 []heldPacket
	heldEndAt, releaseAt time.Duration
}

type heldPacket struct {
	wire.AudioPacket
	earliestAt time.Duration
}

// audioSender is engine.Engine.SendAudio.
type audioSender func(now time.Duration, packet wire.AudioPacket, earliestAt time.Duration)

// addPacket sends payload, or holds a copy and returns false.
func (q *audioQueue) addPacket(now time.Duration, payload []byte, duration time.Duration, send audioSender) bool {
	q.releaseIfDue(now, send)
	previous := q.clock
	capturedAt, earliestAt := q.clock.advance(now, duration)
	if q.held == nil {
		if previous.suppliedAt == 0 || capturedAt <= previous.nextAt {
			send(now, wire.AudioPacket{CapturedAt: capturedAt, Payload: payload}, earliestAt)
			return true
		}
		q.heldEndAt = previous.nextAt
	}
	q.held = append(q.held, heldPacket{wire.AudioPacket{CapturedAt: q.heldEndAt, Payload: bytes.Clone(payload)}, earliestAt})
	q.heldEndAt += duration
	for len(q.held) > 1 && q.heldEndAt-q.held[0].CapturedAt > wire.MaxAudioDelay {
		q.held = q.held[1:]
	}
	switch {
	case now-q.heldEndAt < duration:
		q.releaseAt = now
	case len(q.held) == 1 || now-previous.suppliedAt < duration/2:
		// The longer the burst, the longer an interruption of it may be.
		q.releaseAt = now + min((q.heldEndAt-q.held[0].CapturedAt)/2, maxAudioLag)
	}
	q.releaseIfDue(now, send)
	return q.held == nil
}

// releaseIfDue sends the held packets, of which the newest was completed when it was supplied.
func (q *audioQueue) releaseIfDue(now time.Duration, send audioSender) {
	if q.held == nil || now < q.releaseAt {
		return
	}
	silence := q.clock.suppliedAt - q.heldEndAt
	if silence <= maxAudioLag {
		silence = 0
	}
	for _, packet := range q.held {
		packet.CapturedAt += silence
		send(now, packet.AudioPacket, packet.earliestAt)
	}
	q.held, q.clock.nextAt = nil, q.heldEndAt+silence
}

// SendAudio sends one Opus packet that has just been completed.
func (s *Session) SendAudio(packet []byte, duration time.Duration) {
	queue := &s.media.audio
	s.handleEvent(func(now time.Duration) {
		if !queue.addPacket(now, packet, duration, s.engine.SendAudio) {
			s.config.Clock.AfterFunc(queue.releaseAt-now, func() {
				s.handleEvent(func(now time.Duration) { queue.releaseIfDue(now, s.engine.SendAudio) })
			})
		}
	})
}

// SendCapturedAudio sends one Opus packet whose first sample was captured at captureTime.
func (s *Session) SendCapturedAudio(packet []byte, captureTime time.Time) {
	s.handleEvent(func(now time.Duration) {
		capturedAt := computeCaptureTime(now, captureTime)
		s.engine.SendAudio(now, wire.AudioPacket{CapturedAt: capturedAt, Payload: packet}, capturedAt)
	})
}

// ReportPlayout tells the session what waits in the application's player, and what that has dropped.
func (s *Session) ReportPlayout(backlog, dropped time.Duration) {
	s.handleEvent(func(now time.Duration) { s.engine.ReportPlayout(now, backlog, dropped) })
}
