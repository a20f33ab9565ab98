package forwarding

import (
	"slices"
	"time"

	"github.com/galewright/galewright/internal/wire"
)

// Packets carry no audio level, so activity is judged by their size and spacing: a sender in
// silence either withholds most packets, as the browser SDK does, or sends Opus's smallest ones.
const (
	// maxSilentPacketSize is that of Opus's packets for silence and for discontinuous transmission.
	maxSilentPacketSize = 8
	// maxPacketSpacing is the duration of the longest Opus packet, and a margin.
	maxPacketSpacing = 130 * time.Millisecond
	// A talkspurt ends talkspurtGap after its last active packet.
	talkspurtGap = 300 * time.Millisecond
	// A talkspurt that lasts steadyDuration is probably noise. It yields to a shorter one,
	// and after rotationInterval to another steady one.
	steadyDuration   = 8 * time.Second
	rotationInterval = 2 * time.Second
	// MaxSpeakerCount is the most speakers that a listener receives at once, each of which needs speakerRate of its link.
	MaxSpeakerCount = 3
	speakerRate     = 80_000
)

// Speaker tracks the activity of one participant. The zero value is usable.
type Speaker struct {
	// capturedAt is that of the newest packet.
	capturedAt time.Duration
	// The newest talkspurt has arrived from activeSince until activeAt.
	activeSince, activeAt time.Duration
}

// HandlePacket takes each packet of the speaker.
func (s *Speaker) HandlePacket(now time.Duration, packet wire.AudioPacket) {
	if len(packet.Payload) > maxSilentPacketSize && packet.CapturedAt-s.capturedAt <= maxPacketSpacing {
		if !s.isActive(now) {
			s.activeSince = now
		}
		s.activeAt = now
	}
	s.capturedAt = packet.CapturedAt
}

func (s *Speaker) isActive(now time.Duration) bool {
	return s.activeAt != 0 && now-s.activeAt < talkspurtGap
}

func (s *Speaker) isSteady(now time.Duration) bool { return now-s.activeSince >= steadyDuration }

// slot is one stream to a listener.
type slot struct {
	speaker *Speaker
	// takenAt is when speaker got the slot, and usedAt when it last sent a packet.
	takenAt, usedAt time.Duration
}

// Listener selects the speakers that one participant hears. The zero value is usable.
type Listener struct {
	slots []slot
	// waiting holds the active speakers without a slot, the longest waiting first.
	waiting []*Speaker
}

// CountSlots returns the number of speakers for a listener with features, whose link has the rate estimate.
func CountSlots(features wire.Features, estimate wire.Bitrate) int {
	if !features.Has(wire.FeatureSpeakers) {
		return 1
	}
	return min(max(int(estimate/speakerRate), 1), MaxSpeakerCount)
}

// AdmitPacket reports whether the newest packet of speaker goes to the listener, who has slotCount slots.
func (l *Listener) AdmitPacket(now time.Duration, speaker *Speaker, slotCount int) bool {
	l.slots = l.slots[:min(len(l.slots), slotCount)]
	if index := slices.IndexFunc(l.slots, func(s slot) bool { return s.speaker == speaker }); index >= 0 {
		l.slots[index].usedAt = now
		return true
	}
	if len(l.slots) < slotCount {
		l.slots = append(l.slots, slot{speaker, now, now})
		return true
	}
	index := slices.IndexFunc(l.slots, func(s slot) bool {
		// Silence takes an unused slot too, because the listener judges the link by it.
		return now-s.usedAt >= 2*talkspurtGap || speaker.isActive(now) && !s.speaker.isActive(now)
	})
	if index < 0 && speaker.isActive(now) {
		index = l.findSteadySlot(now, speaker)
	}
	if index >= 0 {
		l.slots[index] = slot{speaker, now, now}
		l.waiting = slices.DeleteFunc(l.waiting, func(other *Speaker) bool { return other == speaker })
	}
	return index >= 0
}

// findSteadySlot returns the index of a slot whose speaker must yield to the active speaker, or -1.
func (l *Listener) findSteadySlot(now time.Duration, speaker *Speaker) int {
	l.waiting = slices.DeleteFunc(l.waiting, func(other *Speaker) bool { return !other.isActive(now) })
	if !slices.Contains(l.waiting, speaker) {
		l.waiting = append(l.waiting, speaker)
	}
	return slices.IndexFunc(l.slots, func(s slot) bool {
		return s.speaker.isSteady(now) && (!speaker.isSteady(now) || l.waiting[0] == speaker && now-s.takenAt >= rotationInterval)
	})
}
