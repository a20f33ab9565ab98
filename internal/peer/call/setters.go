package call

import (
	"slices"
	"time"

	"github.com/galewright/galewright/internal/peer/engine"
	"github.com/galewright/galewright/internal/peer/engine/track"
	"github.com/galewright/galewright/internal/wire"
)

// setterList holds the driver's newest value of each setting, in the order of their changes, for the legs that start later.
type setterList []setter

type setter struct {
	key   setterKey
	apply func(now time.Duration, e *engine.Engine)
}

// setterKey names a setting, and what it applies to if there are several.
type setterKey struct {
	name    string
	subject any
}

// setOnEveryLeg replaces the setter with key.
func (d *Device) setOnEveryLeg(now time.Duration, key setterKey, apply func(time.Duration, *engine.Engine)) {
	d.setters = append(slices.DeleteFunc(d.setters, func(earlier setter) bool { return earlier.key == key }), setter{key, apply})
	for _, l := range d.legs {
		apply(now, l.engine)
		l.hasEvent = true
	}
}

// endTrack calls end on every leg, and forgets the settings of the track id.
func (d *Device) endTrack(id wire.TrackID, end func(*engine.Engine)) {
	d.setters = slices.DeleteFunc(d.setters, func(earlier setter) bool { return earlier.key.subject == any(id) && id != wire.CameraTrack })
	for _, l := range d.legs {
		end(l.engine)
		l.hasEvent = true
	}
}

// PublishTrack is that of every engine.
func (d *Device) PublishTrack(now time.Duration, description track.Description, config engine.VideoConfig) (id wire.TrackID, err error) {
	if description.ID, err = d.Engine.PublishTrack(now, description, config); err != nil {
		return 0, err
	}
	d.setOnEveryLeg(now, setterKey{"publish", description.ID}, func(now time.Duration, e *engine.Engine) {
		if e != d.Engine {
			_, _ = e.PublishTrack(now, description, config) // The primary leg has accepted it, so only a leg that has ended refuses it.
		}
	})
	return description.ID, nil
}

// UnpublishTrack is that of every engine.
func (d *Device) UnpublishTrack(now time.Duration, id wire.TrackID) {
	d.endTrack(id, func(e *engine.Engine) { e.UnpublishTrack(now, id) })
}

// SubscribeTrack is that of every engine.
func (d *Device) SubscribeTrack(now time.Duration, id wire.TrackID, subscription track.Subscription) {
	d.setOnEveryLeg(now, setterKey{"subscribe", id}, func(now time.Duration, e *engine.Engine) { e.SubscribeTrack(now, id, subscription) })
}

// UnsubscribeTrack is that of every engine.
func (d *Device) UnsubscribeTrack(now time.Duration, id wire.TrackID) {
	d.endTrack(id, func(e *engine.Engine) { e.UnsubscribeTrack(now, id) })
}

// SetMainTrack is that of every engine.
func (d *Device) SetMainTrack(id wire.TrackID) {
	d.setOnEveryLeg(d.now, setterKey{name: "main"}, func(_ time.Duration, e *engine.Engine) { e.SetMainTrack(id) })
}

// SetToken is that of every engine.
func (d *Device) SetToken(token string) {
	for _, l := range d.legs {
		l.engine.SetToken(token)
		l.hasEvent = true
	}
}

// AddNodeURLs is that of every engine.
func (d *Device) AddNodeURLs(nodeURLs []string) {
	d.setOnEveryLeg(d.now, setterKey{name: "nodes"}, func(_ time.Duration, e *engine.Engine) { e.AddNodeURLs(nodeURLs) })
}

// AnnounceFeatures is that of every engine.
func (d *Device) AnnounceFeatures(features wire.Features) {
	d.video.features |= features
	for _, l := range d.legs {
		l.engine.AnnounceFeatures(features)
	}
}

// SetUplinkCost is that of every engine.
func (d *Device) SetUplinkCost(now time.Duration, uplink string, cost wire.UplinkCost) {
	d.setOnEveryLeg(now, setterKey{"cost", uplink}, func(now time.Duration, e *engine.Engine) { e.SetUplinkCost(now, uplink, cost) })
}

// SetPreferredBackup is that of every engine.
func (d *Device) SetPreferredBackup(uplink string) {
	d.setOnEveryLeg(d.now, setterKey{"backup", uplink}, func(_ time.Duration, e *engine.Engine) { e.SetPreferredBackup(uplink) })
}

// SetStillContent is that of every engine.
func (d *Device) SetStillContent(id wire.TrackID, isStill bool) {
	d.setOnEveryLeg(d.now, setterKey{"still", id}, func(_ time.Duration, e *engine.Engine) { e.SetStillContent(id, isStill) })
}

// SetCameraError is that of every engine.
func (d *Device) SetCameraError(id wire.TrackID, text string) {
	d.setOnEveryLeg(d.now, setterKey{"camera", id}, func(_ time.Duration, e *engine.Engine) { e.SetCameraError(id, text) })
}

// SetInBackground is that of every engine.
func (d *Device) SetInBackground(now time.Duration, isInBackground bool) {
	d.setOnEveryLeg(now, setterKey{name: "background"}, func(now time.Duration, e *engine.Engine) { e.SetInBackground(now, isInBackground) })
}

// SetPlayerStalled is that of every engine.
func (d *Device) SetPlayerStalled(id wire.TrackID, isStalled bool) {
	d.setOnEveryLeg(d.now, setterKey{"player", id}, func(_ time.Duration, e *engine.Engine) { e.SetPlayerStalled(id, isStalled) })
}

// SetSpeakerStalled is that of every engine.
func (d *Device) SetSpeakerStalled(isStalled bool) {
	d.setOnEveryLeg(d.now, setterKey{name: "speaker"}, func(_ time.Duration, e *engine.Engine) { e.SetSpeakerStalled(isStalled) })
}

// ExpectAudio is that of every engine.
func (d *Device) ExpectAudio(now time.Duration) {
	d.setOnEveryLeg(now, setterKey{name: "microphone"}, func(now time.Duration, e *engine.Engine) { e.ExpectAudio(now) })
}
