// Package forwarding decides what an SFU sends to each participant of a call: which
// frames, whose speech, which messages and which state. It has no I/O, goroutines or clock.
package forwarding

import (
	"cmp"
	"time"

	"github.com/galewright/galewright/internal/wire"
)

const (
	// retention is how long a frame is kept. It spans a thumbnail's keyframe interval, and the
	// time in which a new viewer's estimate rises. A viewer that is further behind needs a keyframe.
	retention = 1500 * time.Millisecond
	// resumeDelay covers the camera's latency, for which a publisher withholds pictures after a pause.
	resumeDelay = 400 * time.Millisecond
	// thumbnailTimeout is the time without a thumbnail after which the publisher counts as having none.
	thumbnailTimeout = time.Second
	// The publisher gets a keyframe request at most once in pictureRequestInterval for viewers
	// without a picture, and once in upgradeRequestInterval for those who have the thumbnail.
	pictureRequestInterval = 500 * time.Millisecond
	upgradeRequestInterval = 3 * time.Second
)

type heldFrame struct {
	wire.Frame
	arrivedAt time.Duration
}

// stream holds the recent frames of one encoding. Frames are indexed in the order of their arrival.
type stream struct {
	frames     []heldFrame
	firstIndex int
	// size is the sum of their payloads, and arrivedAt the arrival of the newest frame, kept or not.
	size      int
	arrivedAt time.Duration
}

func (s *stream) getEnd() int { return s.firstIndex + len(s.frames) }

// findFrame returns the frame with index, or nil.
func (s *stream) findFrame(index int) *heldFrame {
	if index < s.firstIndex || index >= s.getEnd() {
		return nil
	}
	return &s.frames[index-s.firstIndex]
}

// findKeyframe returns the index of the newest keyframe from minIndex on, or -1.
func (s *stream) findKeyframe(minIndex int) int {
	for index := s.getEnd() - 1; index >= max(minIndex, s.firstIndex); index-- {
		if s.findFrame(index).Keyframe {
			return index
		}
	}
	return -1
}

func (s *stream) discardArrivalsBefore(instant time.Duration) {
	for len(s.frames) > 0 && s.frames[0].arrivedAt < instant {
		s.size -= len(s.frames[0].Payload) + s.frames[0].ElidedSize
		s.frames[0], s.frames, s.firstIndex = heldFrame{}, s.frames[1:], s.firstIndex+1
	}
}

// Source holds the publisher's recent frames for all viewers. The zero value is usable.
type Source struct {
	main, thumbnail stream
	// requestedAt is the time of the newest keyframe request, which isRequestDue until it is taken.
	requestedAt  time.Duration
	isRequestDue bool
	// expectedAt is when the first frame after the newest pause is due.
	expectedAt time.Duration
}

// AddFrame takes the next frame of the main encoding or of the thumbnail. Its capture time is on the clock of now.
func (s *Source) AddFrame(now time.Duration, frame wire.Frame) {
	added := &s.main
	if frame.Encoding == wire.EncodingThumbnail {
		added = &s.thumbnail
	}
	added.frames, added.size, added.arrivedAt = append(added.frames, heldFrame{frame, now}), added.size+len(frame.Payload)+frame.ElidedSize, now
	s.discardExpired(now)
}

func (s *Source) discardExpired(now time.Duration) {
	s.main.discardArrivalsBefore(now - retention)
	s.thumbnail.discardArrivalsBefore(now - retention)
}

// HandlePause forgets every frame. It is repeated while the publisher's leg is paused.
func (s *Source) HandlePause(now time.Duration) {
	s.discardExpired(now + 2*retention)
	s.expectedAt = now + resumeDelay
}

// measureSilence returns for how long frames have been expected, and none has arrived.
func (s *Source) measureSilence(now time.Duration) time.Duration {
	if arrivedAt := max(s.main.arrivedAt, s.thumbnail.arrivedAt); arrivedAt > s.expectedAt-resumeDelay {
		return now - arrivedAt
	}
	return now - s.expectedAt
}

func (s *Source) hasThumbnail(now time.Duration) bool {
	return len(s.thumbnail.frames) > 0 && now-s.thumbnail.arrivedAt < thumbnailTimeout
}

// getMainRate returns the bits per second of the main encoding.
func (s *Source) getMainRate(now time.Duration) wire.Bitrate {
	if len(s.main.frames) == 0 {
		return 0
	}
	span := max(now-s.main.frames[0].arrivedAt, retention/3)
	return wire.Bitrate(8 * float64(s.main.size) / span.Seconds())
}

// requestKeyframe returns false if the previous request is too recent.
func (s *Source) requestKeyframe(now time.Duration) bool {
	interval := pictureRequestInterval
	if s.hasThumbnail(now) {
		interval = upgradeRequestInterval
	}
	if now < cmp.Or(s.requestedAt, -interval)+interval {
		return false
	}
	s.requestedAt, s.isRequestDue = now, true
	return true
}

// TakeKeyframeRequest reports whether the publisher must now be asked for a keyframe of the main encoding.
func (s *Source) TakeKeyframeRequest() (isDue bool) {
	isDue, s.isRequestDue = s.isRequestDue, false
	return isDue
}
