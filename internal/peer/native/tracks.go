package native

import (
	"fmt"
	"slices"
	"time"

	"github.com/galewright/galewright/internal/peer/engine"
	"github.com/galewright/galewright/internal/peer/engine/track"
	"github.com/galewright/galewright/internal/wire"
)

// PublishTrack offers another video track to the other peer.
func (s *Session) PublishTrack(description track.Description, config engine.VideoConfig) (*LocalTrack, error) {
	published, err := &LocalTrack{session: s, codec: config.Codec}, validateCodec(config.Codec)
	if err == nil {
		s.handleEvent(func(now time.Duration) { published.id, err = s.engine.PublishTrack(now, description, config) })
	}
	if err != nil {
		return nil, err
	}
	return published, nil
}

// UnpublishTrack ends a result of PublishTrack.
func (s *Session) UnpublishTrack(published *LocalTrack) {
	published.handleTrackEvent(func(now time.Duration) {
		published.isUnpublished = published.id != wire.CameraTrack
		s.engine.UnpublishTrack(now, published.id)
	})
}

// SubscribeTrack passes the frames of the other peer's track with id to decoders, whenever it is published.
func (s *Session) SubscribeTrack(id wire.TrackID, decoders Decoders) error {
	if id == wire.CameraTrack || decoders[wire.EncodingMain] == nil {
		return fmt.Errorf("%w: a subscription needs a decoder, and a track other than the camera, which has Config.Decoder", engine.ErrInvalidConfig)
	}
	s.handleEvent(func(now time.Duration) {
		s.application.setDecoders(id, decoders)
		s.engine.SubscribeTrack(now, id, track.Subscription{DecodesThumbnail: decoders[wire.EncodingThumbnail] != nil})
	})
	return nil
}

// UnsubscribeTrack reverses SubscribeTrack. It does not wait for a call of the decoder that is in progress.
func (s *Session) UnsubscribeTrack(id wire.TrackID) {
	s.handleEvent(func(now time.Duration) {
		s.application.removeDecoders(id)
		s.engine.UnsubscribeTrack(now, id)
	})
}

// SetMainTrack selects the other peer's track that has the most rate and decides the status.
func (s *Session) SetMainTrack(id wire.TrackID) {
	s.handleEvent(func(time.Duration) { s.engine.SetMainTrack(id) })
}

// ListTracks returns the status of every track.
func (s *Session) ListTracks() []track.Status {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.engine.ListTracks(s.getTime())
}

func (a *applicationOutput) handleTracksChanged(statuses []track.Status) {
	for id := range a.trackDecoders {
		if a.session.config.IsSFU && !slices.ContainsFunc(statuses, func(status track.Status) bool { return status.ID == id }) {
			a.removeDecoders(id)
		}
	}
	postEvent(&a.events, a.session.config.Events.TracksChanged, statuses)
}
