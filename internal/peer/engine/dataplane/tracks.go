package dataplane

import (
	"slices"
	"time"

	"github.com/galewright/galewright/internal/peer/engine/dataplane/packet"
	"github.com/galewright/galewright/internal/peer/engine/dataplane/video"
	"github.com/galewright/galewright/internal/wire"
)

// All tracks of a peer share the rate that one track would get. journal/tracks.md has the measurements behind these values.
const (
	// mainShare of that rate belongs to the main track, with any prioritized ones.
	mainShare = 0.75
	// A track lends the part of its share that exceeds lendingMargin times its recent rate.
	lendingMargin = 1.25
)

// trackSet holds the tracks of a Plane. Those with the index 0 always exist, and none is ever removed.
type trackSet struct {
	// sent is in the order of sending, so the main track is first.
	sent            []*SendTrack
	received        []*ReceiveTrack
	sentByIndex     [wire.MaxTrackIndex + 1]*SendTrack
	receivedByIndex [wire.MaxTrackIndex + 1]*ReceiveTrack
}

// OpenSendTrack returns the track with index, which is disabled and has limits.
func (p *Plane) OpenSendTrack(index wire.TrackIndex, limits TrackLimits) *SendTrack {
	track := p.tracks.sentByIndex[index]
	if track == nil {
		track = &SendTrack{plane: p, index: index}
		p.tracks.sentByIndex[index], p.tracks.sent = track, append(p.tracks.sent, track)
	}
	track.limits, track.planner = limits, video.NewPlanner(&track.sender, limits.getBitrates())
	track.SetEnabled(false)
	return track
}

// OpenReceiveTrack returns the track with index, and accepts its records from now on.
func (p *Plane) OpenReceiveTrack(index wire.TrackIndex) *ReceiveTrack {
	if p.tracks.receivedByIndex[index] == nil {
		track := &ReceiveTrack{index: index}
		p.tracks.receivedByIndex[index], p.tracks.received = track, append(p.tracks.received, track)
	}
	return p.tracks.receivedByIndex[index]
}

// GetCamera returns the SendTrack with the index 0, which New has opened and enabled.
func (p *Plane) GetCamera() *SendTrack { return p.tracks.sentByIndex[0] }

// SetMainTrack selects the track that leaves first, has the largest share, and alone continues during an outage.
func (p *Plane) SetMainTrack(track *SendTrack) {
	if sent := p.tracks.sent; sent[0] != track {
		p.requeueBlindKeyframe()
		p.blind.start, p.blind.end = 0, 0
		index := slices.Index(sent, track)
		sent[0], sent[index] = track, sent[0]
	}
}

func (s *trackSet) getMain() *SendTrack { return s.sent[0] }

func (s *trackSet) hasRecord() bool {
	for _, track := range s.sent {
		if track.sender.HasRecord() {
			return true
		}
	}
	return false
}

func (s *trackSet) sumMaxBitrates() (sum float64) {
	for _, track := range s.sent {
		if track.isEnabled {
			sum += float64(track.limits.MaxBitrate)
		}
	}
	return sum
}

func (s *trackSet) recordFrame(now time.Duration, track *SendTrack, size int) {
	if len(s.sent) > 1 {
		track.sentRate.setTotal(now, track.sentRate.total+uint64(size))
	}
}

// divideRate returns the part of rate for planned: its share, and a part of what the others leave unused.
func (s *trackSet) divideRate(now time.Duration, rate float64, planned *SendTrack) float64 {
	if len(s.sent) == 1 || rate <= 0 {
		return rate
	}
	unusedRate, borrowerCount := 0.0, 1.0
	for _, other := range s.sent {
		if other == planned || !other.isEnabled {
			continue
		}
		if unused := s.getShare(rate, other) - lendingMargin*float64(other.sentRate.getRate(now)); unused > 0 {
			unusedRate += unused
		} else {
			borrowerCount++
		}
	}
	return s.getShare(rate, planned) + unusedRate/borrowerCount
}

// getShare returns the part of rate that belongs to track. The others get nothing that the main track needs for its smallest frames.
func (s *trackSet) getShare(rate float64, track *SendTrack) float64 {
	isPrioritized := func(track *SendTrack) bool { return track.isPrioritized || track == s.getMain() }
	var prioritizedCount, otherCount float64
	for _, counted := range s.sent {
		if counted.isEnabled && isPrioritized(counted) {
			prioritizedCount++
		} else if counted.isEnabled {
			otherCount++
		}
	}
	var otherRate float64
	if otherCount > 0 {
		otherRate = max(min(rate*(1-mainShare), rate-float64(s.getMain().limits.getBitrates().KeyframeFloor)), 0)
	}
	if isPrioritized(track) {
		return (rate - otherRate) / max(prioritizedCount, 1)
	}
	return otherRate / max(otherCount, 1)
}

// fillStatus sets the video fields of status.
func (s *trackSet) fillStatus(status *packet.Status) {
	status.NextFragment, status.NeedsKeyframe = s.received[0].main.GetStatus()
	status.Tracks = status.Tracks[:0]
	for _, track := range s.received[1:] {
		nextFragment, needsKeyframe := track.main.GetStatus()
		status.Tracks = packet.TrackStatus{Track: track.index, NextFragment: nextFragment, NeedsKeyframe: needsKeyframe}.AppendTo(status.Tracks)
	}
}

// handleStatus takes the video fields of status.
func (s *trackSet) handleStatus(now time.Duration, status *packet.Status) {
	s.sentByIndex[0].planner.HandleStatus(now, status.NextFragment, status.NeedsKeyframe)
	for encoded := status.Tracks; len(encoded) > 0; {
		next, rest, err := packet.ParseTrackStatus(encoded)
		if track := s.sentByIndex[next.Track]; err == nil && next.Track != 0 && track != nil {
			track.planner.HandleStatus(now, next.NextFragment, next.NeedsKeyframe)
		}
		encoded = rest
	}
}
