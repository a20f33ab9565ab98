package track

import (
	"slices"
	"time"

	"github.com/galewright/galewright/internal/wire"
)

// LegTrack is a track other than the camera on one leg of an SFU.
type LegTrack struct {
	Description
	Ends
	// IsSubscribed is true if a viewer receives the track. IsPrioritized is true if it is a viewer's main picture.
	IsSubscribed, IsPrioritized bool
}

// LegTracks lists those tracks. As a leg's state it holds what the device says, and as its input what the other legs say.
type LegTracks struct {
	// Published are the device's own tracks, and Forwarded those that it is offered.
	Published, Forwarded []LegTrack
	// Main is the device's main picture in a state. In an input, it is the one of the device's tracks that most viewers have chosen.
	Main wire.TrackID
	// IsCameraPrioritized is LegTrack.IsPrioritized of wire.CameraTrack, in an input.
	IsCameraPrioritized bool
}

// FindLegTrack returns the element of tracks with id, or nil.
func FindLegTrack(tracks []LegTrack, id wire.TrackID) *LegTrack {
	if index := slices.IndexFunc(tracks, func(track LegTrack) bool { return track.ID == id }); index >= 0 {
		return &tracks[index]
	}
	return nil
}

// GetLegState returns what the device says of the tracks.
func (s *Set) GetLegState(now time.Duration) (tracks LegTracks) {
	for _, track := range s.ListReceived() {
		tracks.Published = append(tracks.Published, LegTrack{Description: track.Description, Ends: track.GetDeviceEnd(now)})
	}
	for _, track := range s.ListSent() {
		tracks.Forwarded = append(tracks.Forwarded, LegTrack{Description: track.Description, Ends: track.GetDeviceEnd(now), IsSubscribed: track.isSubscribed})
	}
	if s.isMainSendChosen {
		tracks.Main = s.mainSend.ID
	}
	return tracks
}

// SetLegInput offers and subscribes exactly what input lists, as far as the indexes last. It reports whether a heartbeat has become due.
func (s *Set) SetLegInput(now time.Duration, input *LegTracks) (isDue bool) {
	if !s.isInUse && len(input.Forwarded) == 0 {
		return false
	}
	for _, track := range slices.Clone(s.ListSent()) {
		if listed := FindLegTrack(input.Forwarded, track.ID); listed == nil || listed.Description != track.Description {
			s.Unpublish(now, track.ID)
		}
	}
	for _, listed := range input.Forwarded {
		if s.FindSend(listed.ID) == nil && len(s.ListSent()) < int(wire.MaxTrackIndex) {
			s.addSent(now, listed.Description, s.GetCamera().config)
		}
		if track := s.FindSend(listed.ID); track != nil {
			isDue = track.SetOtherEnd(listed.Ends) || isDue
		}
	}
	for _, track := range s.ListReceived() {
		var listed LegTrack
		if found := FindLegTrack(input.Published, track.ID); found != nil {
			listed = *found
		}
		if listed.IsSubscribed != track.isSubscribed {
			track.setSubscription(now, Subscription{DecodesThumbnail: true}, listed.IsSubscribed)
			s.handleChange()
		}
		track.leg.isPrioritized, isDue = listed.IsPrioritized, track.SetOtherEnd(listed.Ends) || isDue
	}
	s.GetRemoteCamera().leg.isPrioritized = input.IsCameraPrioritized
	s.SetMain(input.Main)
	return isDue || s.hasChanged
}
