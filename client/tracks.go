package client

import (
	"github.com/galewright/galewright/internal/peer/engine/track"
	"github.com/galewright/galewright/internal/peer/native"
	"github.com/galewright/galewright/internal/wire"
)

// TrackID identifies a video track in a call. A label that is published again from the same Store has the same ID.
type TrackID uint32

// CameraTrack is the field peer's first camera, which the Session's own video methods and Config.Decoder serve.
const CameraTrack = TrackID(wire.CameraTrack)

// TrackConfig describes another camera or a screen. See docs/tracks.md.
type TrackConfig struct {
	// Label names the track for users. It has 1 to 32 bytes, and differs from those of this peer's other tracks.
	Label string
	// IsScreen tells viewers that the track shows a screen. Most screens also need Video.StillContent and Video.PreferSharpness.
	IsScreen bool
	Video    VideoConfig
}

// Track describes one track of the call, local or remote.
type Track struct {
	ID TrackID
	// Label is text from the publisher; "" for CameraTrack. Publisher is that participant's ID for another device's track in a group call.
	Label, Publisher string
	IsScreen         bool
	// IsLocal is true for a track that this peer publishes. IsSubscribed and IsMain are then the viewer's choices.
	IsLocal, IsSubscribed, IsMain bool
	// Status is that of this picture alone. Mark the picture unless it is Healthy.
	// It is Paused with ReasonVideoDisabled while the track has no subscription.
	Status StatusCode
	// The remaining fields are as in the type Status.
	Reason                       Reason
	CaptureUnverified, Thumbnail bool
	Detail                       string
}

// LocalTrack takes the frames of a published track. Its methods are safe for concurrent use, and do nothing after Unpublish.
type LocalTrack struct {
	session *native.Session
	driver  *native.LocalTrack
}

// GetCamera returns CameraTrack of a field peer, for code that serves any track. It cannot be unpublished.
func (s *Session) GetCamera() *LocalTrack { return &LocalTrack{s.driver, &s.driver.LocalTrack} }

// PublishTrack offers a track to the other peer, in either role. All tracks share the uplink's video rate, and stop when either
// user pauses the video. Frames leave only while the other peer subscribes, which one of release cea17701 never does.
// A track ends with this instance, so publish it again after a restart.
func (s *Session) PublishTrack(config TrackConfig) (*LocalTrack, error) {
	driver, err := s.driver.PublishTrack(track.Description{Label: config.Label, IsScreen: config.IsScreen}, config.Video.buildDriverConfig())
	if err != nil {
		return nil, err
	}
	return &LocalTrack{s.driver, driver}, nil
}

// GetID returns the Track.ID.
func (t *LocalTrack) GetID() TrackID { return TrackID(t.driver.GetTrackID()) }

// GetStatus returns the track's element of Session.ListTracks, or one that has Ended after Unpublish.
func (t *LocalTrack) GetStatus() Track {
	for _, listed := range exportTracks(t.session.ListTracks()) {
		if listed.IsLocal && listed.ID == t.GetID() {
			return listed
		}
	}
	return Track{ID: t.GetID(), IsLocal: true, Status: Ended, Reason: ReasonClosed}
}

// Unpublish ends a result of PublishTrack, and discards its frames that have not left.
func (t *LocalTrack) Unpublish() { t.session.UnpublishTrack(t.driver) }

// Done is the session's Done.
func (t *LocalTrack) Done() <-chan struct{} { return t.session.Done() }

// ListTracks returns the field peer's camera, then the other remote tracks, then the other local ones.
func (s *Session) ListTracks() []Track { return exportTracks(s.driver.ListTracks()) }

// SubscribeTrack passes the frames of a remote track to decoder, from a keyframe on. thumbnailDecoder is like
// Config.ThumbnailDecoder, and may be nil. Each track's decoders have their own goroutine.
// The subscription outlasts the track, and applies again if the same participant restarts and publishes the same label.
func (s *Session) SubscribeTrack(id TrackID, decoder, thumbnailDecoder Decoder) error {
	return s.driver.SubscribeTrack(wire.TrackID(id), native.Decoders{importDecoder(decoder), importDecoder(thumbnailDecoder)})
}

// UnsubscribeTrack stops the frames of a remote track, whose rate then goes to the others.
// It discards queued frames, but does not wait for a call of the decoder that is in progress.
func (s *Session) UnsubscribeTrack(id TrackID) { s.driver.UnsubscribeTrack(wire.TrackID(id)) }

// SetMainTrack chooses the remote track that gets most of the rate. The session is never Healthy unless that track is.
// While the track is not published or has no subscription, CameraTrack is the main one. Show the track that has Track.IsMain.
func (s *Session) SetMainTrack(id TrackID) { s.driver.SetMainTrack(wire.TrackID(id)) }

func exportTracks(statuses []track.Status) []Track {
	return convertSlice(statuses, func(status track.Status) Track {
		return Track{
			ID: TrackID(status.ID), Label: status.Label, Publisher: status.Publisher, IsScreen: status.IsScreen,
			IsLocal: status.IsLocal, IsSubscribed: status.IsSubscribed, IsMain: status.IsMain,
			Status: StatusCode(status.Status), Reason: Reason(status.Reason), Detail: status.Detail,
			CaptureUnverified: status.CaptureUnverified, Thumbnail: status.Thumbnail,
		}
	})
}
