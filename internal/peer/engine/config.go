package engine

import (
	"cmp"
	"fmt"
	"time"

	"github.com/galewright/galewright/internal/peer/engine/ladder"
	"github.com/galewright/galewright/internal/wire"
)

const (
	defaultFrameRate  = 15
	defaultMinBitrate = 250_000
	defaultMaxBitrate = 1_500_000
	// minFrameRate keeps the gap between frames under the stall timeout.
	minFrameRate, maxFrameRate = 1, 240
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
	State  []byte
	Video  VideoConfig
	Tuning Tuning
	// MaxAudioDelay bounds the delay that repair and outages add to the other peer's speech; 0 for the default.
	MaxAudioDelay time.Duration
	// GetPossibleSleep returns clock.GetPossibleSleep of the driver's clock. It is nil if that clock never stops.
	GetPossibleSleep func() time.Duration
	// ClockOriginMs is the Unix time at which the driver's clock read 0. It dates freezes until a node has answered.
	ClockOriginMs int64
	// FetchNodeURLs, if set, is called repeatedly while no node answers. It follows
	// the rules of Output, and is answered by Engine.AddNodeURLs.
	FetchNodeURLs func()
}

// VideoConfig describes the field peer's video. Zero values select the defaults.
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
	video := &c.Video
	video.FrameRate = cmp.Or(video.FrameRate, defaultFrameRate)
	video.MaxBitrate = cmp.Or(video.MaxBitrate, max(defaultMaxBitrate, video.MinBitrate))
	video.allowsThumbnail = video.MinBitrate == 0
	video.MinBitrate = cmp.Or(video.MinBitrate, min(defaultMinBitrate, video.MaxBitrate))
	c.MaxAudioDelay = cmp.Or(c.MaxAudioDelay, wire.DefaultAudioDelay)
	switch {
	case c.MaxAudioDelay < wire.MinAudioDelay || c.MaxAudioDelay > wire.MaxAudioDelay:
		return fmt.Errorf("%w: maximum audio delay %v, expected %v to %v",
			ErrInvalidConfig, c.MaxAudioDelay, wire.MinAudioDelay, wire.MaxAudioDelay)
	case len(c.NodeURLs) == 0:
		return fmt.Errorf("%w: no signaling URL", ErrInvalidConfig)
	case video.FrameRate < minFrameRate || video.FrameRate > maxFrameRate:
		return fmt.Errorf("%w: frame rate %d, expected %d to %d",
			ErrInvalidConfig, video.FrameRate, minFrameRate, maxFrameRate)
	case video.MinBitrate <= 0 || video.MinBitrate > video.MaxBitrate:
		return fmt.Errorf("%w: video bitrate range %d to %d", ErrInvalidConfig, video.MinBitrate, video.MaxBitrate)
	}
	return nil
}
