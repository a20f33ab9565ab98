package engine

import (
	"cmp"
	"fmt"
	"hash/fnv"
	"strconv"
	"time"

	"github.com/galewright/galewright/internal/peer/engine/control"
	"github.com/galewright/galewright/internal/peer/engine/dataplane"
	"github.com/galewright/galewright/internal/peer/engine/track"
	"github.com/galewright/galewright/internal/wire"
)

// trackSession implements track.Session.
type trackSession struct{ engine *Engine }

func (s trackSession) GetEpoch() wire.Epoch             { return s.engine.authority.GetEpoch() }
func (s trackSession) IsAdmitted() bool                 { return s.engine.isAdmitted() }
func (s trackSession) IsReceiving() bool                { return s.engine.isReceiving() }
func (s trackSession) IsVideoEnabled() bool             { return s.engine.intents.IsVideoEnabled() }
func (s trackSession) GetDelivery() *dataplane.Delivery { return &s.engine.delivery }
func (s trackSession) GetControl() *control.Exchange    { return &s.engine.control }

// ListTracks returns the status of every track, the field peer's camera first.
func (e *Engine) ListTracks(now time.Duration) []track.Status {
	return e.tracks.ListStatuses(now, e.lifecycle != running)
}

// PublishTrack offers another video track. A description without an ID gets
// one that the same label has again after a restart on the same store.
func (e *Engine) PublishTrack(now time.Duration, description track.Description, config VideoConfig) (wire.TrackID, error) {
	switch err := config.applyDefaults(); {
	case err != nil:
		return 0, err
	case config.Disabled || e.config.Video.Disabled:
		return 0, fmt.Errorf("%w: a track cannot be published with video disabled", ErrInvalidConfig)
	case e.lifecycle != running:
		return 0, ErrEnded
	}
	// All devices whose store is unknown have the same StoreId.
	hash, deviceID := fnv.New32a(), cmp.Or(e.config.Instance.StoreId, strconv.FormatUint(e.config.Instance.Id, 10))
	_, _ = hash.Write([]byte(e.config.Role.String() + "/" + deviceID + "/" + description.Label)) // A hash has no failure case.
	description.ID = cmp.Or(description.ID, wire.TrackID(hash.Sum32()), 1)
	return description.ID, e.tracks.Publish(now, description, config.buildTrackConfig())
}

// UnpublishTrack is track.Set.Unpublish.
func (e *Engine) UnpublishTrack(now time.Duration, id wire.TrackID) { e.tracks.Unpublish(now, id) }

// SubscribeTrack is track.Set.Subscribe.
func (e *Engine) SubscribeTrack(now time.Duration, id wire.TrackID, subscription track.Subscription) {
	e.tracks.Subscribe(now, id, subscription)
}

// UnsubscribeTrack is track.Set.Unsubscribe.
func (e *Engine) UnsubscribeTrack(now time.Duration, id wire.TrackID) { e.tracks.Unsubscribe(now, id) }

// SetMainTrack is track.Set.SetMain.
func (e *Engine) SetMainTrack(id wire.TrackID) { e.tracks.SetMain(id) }

// SetPlayerStalled is track.Set.SetPlayerStalled.
func (e *Engine) SetPlayerStalled(id wire.TrackID, isStalled bool) {
	e.tracks.SetPlayerStalled(id, isStalled)
}

// The following methods are those of the track.Send that their arguments name. They do nothing once it has ended.

// HandleCapture is track.Send.HandleCapture.
func (e *Engine) HandleCapture(now time.Duration, capture Capture) (FramePlan, bool) {
	if sent := e.tracks.FindSend(capture.Track); sent != nil {
		return sent.HandleCapture(now, capture)
	}
	return FramePlan{}, false
}

// PlanThumbnail is track.Send.PlanThumbnail.
func (e *Engine) PlanThumbnail(now time.Duration, id wire.TrackID) (FramePlan, bool) {
	if sent := e.tracks.FindSend(id); sent != nil {
		return sent.PlanThumbnail(now)
	}
	return FramePlan{}, false
}

// HandleEncodedFrame is track.Send.HandleEncodedFrame.
func (e *Engine) HandleEncodedFrame(now time.Duration, frame wire.Frame) bool {
	sent := e.tracks.FindSend(frame.Track)
	return sent != nil && sent.HandleEncodedFrame(now, frame)
}

// ForwardFrame is track.Send.ForwardFrame.
func (e *Engine) ForwardFrame(now time.Duration, frame wire.Frame) bool {
	sent := e.tracks.FindSend(frame.Track)
	return sent != nil && sent.ForwardFrame(now, frame)
}

// DiscardForwardedFrames is track.Send.DiscardForwardedFrames.
func (e *Engine) DiscardForwardedFrames(id wire.TrackID) {
	if sent := e.tracks.FindSend(id); sent != nil {
		sent.DiscardForwardedFrames()
	}
}

// NeedsForwardedKeyframe is track.Send.NeedsForwardedKeyframe.
func (e *Engine) NeedsForwardedKeyframe(now time.Duration, id wire.TrackID) bool {
	sent := e.tracks.FindSend(id)
	return sent != nil && sent.NeedsForwardedKeyframe(now)
}

// SetStillContent is track.Send.SetStillContent.
func (e *Engine) SetStillContent(id wire.TrackID, isStill bool) {
	if sent := e.tracks.FindSend(id); sent != nil {
		sent.SetStillContent(isStill)
	}
}

// SetCameraError is track.Send.SetCameraError.
func (e *Engine) SetCameraError(id wire.TrackID, text string) {
	if sent := e.tracks.FindSend(id); sent != nil {
		sent.SetCameraError(text)
	}
}

// SetInBackground is track.Send.SetInBackground of the field peer's camera. It has no effect at an expert.
func (e *Engine) SetInBackground(now time.Duration, isInBackground bool) {
	if sent := e.tracks.FindSend(wire.CameraTrack); sent != nil {
		sent.SetInBackground(now, isInBackground)
	}
}

func publishTracks(e *Engine) {
	if statuses := e.tracks.TakeStatuses(e.now, e.lifecycle != running); statuses != nil && e.config.TracksChanged != nil {
		e.config.TracksChanged(statuses)
	}
}
