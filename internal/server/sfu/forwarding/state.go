package forwarding

import (
	"cmp"
	"time"

	"github.com/galewright/galewright/internal/peer/engine"
	"github.com/galewright/galewright/internal/peer/engine/health"
	"github.com/galewright/galewright/internal/wire"
)

// causeMargin is how long before a viewer's stall its cause is declared, so that the viewer knows it in time.
const causeMargin = 400 * time.Millisecond

// Member is the leg of one participant who is present.
type Member struct {
	// ID is the participant's, and Role the device's.
	ID   string
	Role wire.Role
	// Speaker is the wire.AudioPacket.Speaker of the device's speech.
	Speaker uint8
	engine.LegState
	// HasMainEncoding is Viewer.HasMainEncoding.
	HasMainEncoding bool
}

// IsViewing reports whether the member expects video. One whose session the registry has not sent yet may.
func (m *Member) IsViewing() bool { return m.Role.ReceivesVideo() && !m.IsAbsent && !m.IsVideoPaused }

// HasPicture reports whether a viewer's video is fresh and moves, or a publisher's reaches source.
func (m *Member) HasPicture(now time.Duration, source *Source) bool {
	if m.Use != wire.LegUse_LEG_USE_ACTIVE {
		return m.Use == wire.LegUse_LEG_USE_IDLE_WITH_PICTURE
	}
	if m.Role.SendsVideo() {
		fault := describeSource(now, m, source).Fault
		return !m.IsVideoPaused && (fault == wire.Reason_NO_REASON || fault == wire.Reason_LOW_BANDWIDTH)
	}
	return m.IsViewing() && m.IsViewingSustained
}

// DeriveInput returns what the other members mean for the one at index.
func DeriveInput(now time.Duration, members []Member, index int, source *Source) engine.LegInput {
	input := engine.LegInput{IsMuted: len(members) > 1, IsVideoPaused: true, Source: engine.VideoSource{Fault: wire.Reason_PEER_ABSENT}}
	self := &members[index]
	input.IsUnready = self.Role.ReceivesVideo()
	for otherIndex := range members {
		other := &members[otherIndex]
		if otherIndex == index {
			continue
		}
		input.IsMuted = input.IsMuted && other.IsMuted
		if other.IsMuted {
			input.MutedSpeakers |= 1 << other.Speaker
		}
		input.HasAudio = input.HasAudio || other.HasAudio && other.IsConnected && !other.IsMuted
		switch {
		case other.Role.SendsVideo():
			input.IsVideoPaused, input.Source = other.IsVideoPaused, describeSource(now, other, source)
			input.IsUnready = !other.IsConnected || other.Use != wire.LegUse_LEG_USE_ACTIVE
		case self.Role.SendsVideo() && !other.IsAbsent:
			input.Source.Fault, input.IsUnready = wire.Reason_NO_REASON, input.IsUnready || !other.IsConnected
			if other.IsViewing() {
				input.IsVideoPaused, input.ViewedAt = false, max(input.ViewedAt, other.ViewedAt)
				input.IsViewingSustained = input.IsViewingSustained || other.IsViewingSustained
			}
		}
	}
	if self.Role.ReceivesVideo() && !input.IsVideoPaused && !self.IsVideoPaused && !self.HasMainEncoding && self.ViewedAt != 0 {
		input.Source.Fault = cmp.Or(input.Source.Fault, wire.Reason_LOW_BANDWIDTH)
	}
	return input
}

// isPublisherStalled reports whether frames are missing for another cause than the camera, as its publisher has described it.
func (s *Source) isPublisherStalled(now time.Duration, described engine.VideoSource) bool {
	isCameraFault := described.Fault == wire.Reason_CAPTURE_STALLED || described.Fault == wire.Reason_CAPTURE_FROZEN
	return !isCameraFault && s.measureSilence(now) >= health.GetVideoTimeout(described.FrameInterval)-causeMargin
}

// describeSource returns what the viewers are told of the publisher's video.
func describeSource(now time.Duration, publisher *Member, source *Source) engine.VideoSource {
	described := publisher.Source
	switch {
	case publisher.IsAbsent:
		described.Fault, described.Detail = wire.Reason_PEER_ABSENT, "the technician has closed the call"
	case publisher.IsVideoPaused:
		described.Fault, described.Detail = wire.Reason_NO_REASON, ""
	case source.isPublisherStalled(now, described):
		described.Fault, described.Detail = wire.Reason_PUBLISHER_STALLED, "the technician's video does not reach the server"
	}
	return described
}
