package engine

import (
	"cmp"
	"fmt"
	"time"

	"github.com/galewright/galewright/internal/peer/engine/dataplane"
	"github.com/galewright/galewright/internal/peer/engine/intent"
	"github.com/galewright/galewright/internal/peer/engine/ladder"
	"github.com/galewright/galewright/internal/peer/engine/rendezvous"
	"github.com/galewright/galewright/internal/peer/engine/track"
	"github.com/galewright/galewright/internal/wire"
)

const (
	defaultFrameRate  = 15
	defaultMinBitrate = 250_000
	defaultMaxBitrate = 1_500_000
	// minFrameRate keeps the gap between frames under the stall timeout.
	minFrameRate, maxFrameRate = 1, 240
	maxCameraLatency           = time.Minute
)

// Config is fixed for the life of an Engine.
type Config struct {
	Role wire.Role
	// Instance identifies this run and seeds its jitter.
	Instance *wire.Instance
	NodeURLs []string
	// FirstNodeURL is dialed first, if it is one of NodeURLs. A driver sets it when it has already begun that dial.
	FirstNodeURL string
	Token        string
	// State is the last value passed to Output.SaveState by an earlier instance, or nil.
	State []byte
	// MayLackChoices is true if an earlier instance may have failed to store a later State.
	MayLackChoices bool
	// UnattendedChoices replaces the mute and pause of an instance that cannot prove the latest choices. It may be nil.
	UnattendedChoices *intent.MediaChoices
	Video             VideoConfig
	Tuning            Tuning
	// MaxAudioDelay bounds the delay that repair and outages add to the other peer's speech; 0 for the default.
	MaxAudioDelay time.Duration
	// GetPossibleSleep returns clock.GetPossibleSleep of the driver's clock. It is nil if that clock never stops.
	GetPossibleSleep func() time.Duration
	// AllocateDatagram, if not nil, is that of dataplane.Config.
	AllocateDatagram func(size int) []byte
	// ClockOriginMs is the Unix time at which the driver's clock read 0. It dates freezes until a node has answered.
	ClockOriginMs int64
	// FetchNodeURLs, if set, is called repeatedly while no node answers. It follows
	// the rules of Output, and is answered by Engine.AddNodeURLs.
	FetchNodeURLs func()
	// TracksChanged, if set, gets ListTracks after each change, once there has been a track beside the camera. It follows the rules of Output.
	TracksChanged func([]track.Status)
	// LegsChanged, if set, takes each version of the secondary legs. It follows the rules of Output.
	LegsChanged func(*wire.CallLegs)
	// Rendezvous, with Instance.RendezvousSecret, lets the call heal without a signaling node. It may be nil.
	Rendezvous rendezvous.Output
}

// VideoConfig describes the field peer's camera, or another track. Zero values select the defaults.
type VideoConfig struct {
	// Disabled makes a session for files only.
	Disabled bool
	// FrameRate is in frames per second. The default is 15. It applies until the real rate has been measured.
	FrameRate int
	// MinBitrate and MaxBitrate default to 250 kbit/s and 1.5 Mbit/s. A link below the default
	// minimum gets a thumbnail. A MinBitrate that is set is a floor, below which frames are skipped.
	MinBitrate, MaxBitrate wire.Bitrate
	// Codec is that of each FramePlan.
	Codec wire.Codec
	// StillContent declares that a repeated picture is intended, as in a shared screen.
	StillContent bool
	// PreferSharpness makes a slow link lower the frame rate before the size of a frame.
	PreferSharpness bool
	// CameraLatency is how much older than its capture time a picture can be. Pictures are withheld for that long
	// after a pause. The default is video.DefaultCameraLatency, or video.DefaultForwardedLatency for ForwardFrame.
	CameraLatency time.Duration
	// allowsThumbnail is true if MinBitrate has its default.
	allowsThumbnail bool
}

// Tuning switches single recovery mechanisms off. The zero value recovers
// fastest; journal/recovery-mechanisms.md gives each one's gain and cost.
type Tuning struct {
	// DisableStandby keeps no idle relay path. It saves the keepalive traffic, and
	// suits links billed by the byte, but relay fallback then waits for admission.
	DisableStandby bool

	// The remaining switches gain nothing in production. They exist to measure
	// each mechanism alone.

	// DisableSecondaryLegs keeps a device of a group call on one leg, as in release cea17701. Its SFU's failure then needs a rejoin.
	DisableSecondaryLegs bool
	// DisableRelayMigration withholds ICE credentials from relays.
	DisableRelayMigration bool
	// DisableSocketReplacement waits 15 s for a silent signaling socket.
	DisableSocketReplacement bool
	// Policy replaces the ladder, and then only paths in use carry data. A Policy serves one instance.
	Policy ladder.Policy
}

func (c *Config) applyDefaults() error {
	if c.GetPossibleSleep == nil {
		c.GetPossibleSleep = func() time.Duration { return 0 }
	}
	c.MaxAudioDelay = cmp.Or(c.MaxAudioDelay, wire.DefaultAudioDelay)
	switch {
	case c.MaxAudioDelay < wire.MinAudioDelay || c.MaxAudioDelay > wire.MaxAudioDelay:
		return fmt.Errorf("%w: maximum audio delay %v, expected %v to %v",
			ErrInvalidConfig, c.MaxAudioDelay, wire.MinAudioDelay, wire.MaxAudioDelay)
	case len(c.NodeURLs) == 0:
		return fmt.Errorf("%w: no signaling URL", ErrInvalidConfig)
	}
	return c.Video.applyDefaults()
}

func (c *VideoConfig) applyDefaults() error {
	c.FrameRate = cmp.Or(c.FrameRate, defaultFrameRate)
	c.MaxBitrate = cmp.Or(c.MaxBitrate, max(defaultMaxBitrate, c.MinBitrate))
	c.allowsThumbnail = c.MinBitrate == 0
	c.MinBitrate = cmp.Or(c.MinBitrate, min(defaultMinBitrate, c.MaxBitrate))
	switch {
	case c.FrameRate < minFrameRate || c.FrameRate > maxFrameRate:
		return fmt.Errorf("%w: frame rate %d, expected %d to %d",
			ErrInvalidConfig, c.FrameRate, minFrameRate, maxFrameRate)
	case c.CameraLatency < 0 || c.CameraLatency > maxCameraLatency:
		return fmt.Errorf("%w: camera latency %v, expected 0 to %v", ErrInvalidConfig, c.CameraLatency, maxCameraLatency)
	case c.MinBitrate <= 0 || c.MinBitrate > c.MaxBitrate:
		return fmt.Errorf("%w: video bitrate range %d to %d", ErrInvalidConfig, c.MinBitrate, c.MaxBitrate)
	}
	return nil
}

func (c *VideoConfig) buildTrackConfig() track.Config {
	return track.Config{
		TrackLimits: dataplane.TrackLimits{
			MinBitrate: c.MinBitrate, MaxBitrate: c.MaxBitrate, AllowThumbnail: c.allowsThumbnail, PreferSharpness: c.PreferSharpness,
		},
		FrameRate: c.FrameRate, Codec: c.Codec, StillContent: c.StillContent, CameraLatency: c.CameraLatency,
	}
}
