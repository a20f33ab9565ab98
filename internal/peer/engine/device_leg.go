package engine

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"slices"
	"time"

	"github.com/galewright/galewright/internal/peer/engine/intent"
	"github.com/galewright/galewright/internal/peer/engine/recovery"
	"github.com/galewright/galewright/internal/peer/engine/track"
	"github.com/galewright/galewright/internal/platform/clock"
	"github.com/galewright/galewright/internal/wire"
)

// legUse is whether the session carries the video of a group call. The zero value is that of any other session.
//
// An idle leg expects no video or speech, records no freezes, and tolerates a long silence. It still delivers what arrives.
type legUse struct {
	// local is what the device says of the leg, also at an SFU. remote is what the other peer's heartbeats say.
	local, remote wire.LegUse
}

func (u legUse) isIdle() bool { return u.local != wire.LegUse_LEG_USE_ACTIVE }

// setLegUse replaces legUse.local.
func (e *Engine) setLegUse(use wire.LegUse) {
	if use != e.use.local {
		e.use.local = use
		e.applyIntents()
		e.publisher.Expire()
		e.control.RequestHeartbeat()
	}
}

// fillLegUse completes the heartbeat of a device.
func (e *Engine) fillLegUse(heartbeat *wire.Heartbeat) {
	if !e.use.isIdle() || e.leg != nil {
		return
	}
	if heartbeat.LegUse, heartbeat.HasAudio = e.use.local, false; e.config.Role.SendsVideo() {
		// A viewer that still waits on this leg must not blame its path.
		heartbeat.VideoFault = wire.Reason_PUBLISHER_STALLED
	}
}

// DeviceLeg is a device's end of one of its legs in a group call. Package call switches between them.
type DeviceLeg struct{ engine *Engine }

// DeviceLegState is what decides whether a leg can carry the call.
type DeviceLegState struct {
	// IsRunning is false after a leave or a stop. IsWorking is true outside an outage.
	IsRunning, IsWorking bool
	// IsRegistered is true once the registry has the instance, and HasPeer once the other peer has answered it and has not left.
	IsRegistered, HasPeer bool
	// ReceivedAt is when the newest packet arrived, and IsInterrupted whether the next one is late or has no route.
	ReceivedAt    time.Duration
	IsInterrupted bool
	// IsRemoteIdle is the other peer's wire.LegUse.
	IsRemoteIdle   bool
	IsVideoEnabled bool
	// FreshUntil is when the newest fresh frame stops proving health, also if the leg has become idle since.
	FreshUntil time.Duration
	// MainTrack is the received track that FreshUntil covers.
	MainTrack wire.TrackID
	// DegradedAt is when the current outage becomes degraded, or clock.Never.
	DegradedAt time.Duration
	// UnconfirmedCount is the number of reliable messages that the other peer has not consumed.
	UnconfirmedCount int
	// HasUploads is true while the device has an unfinished outgoing file that its user has not paused.
	HasUploads bool
}

// AsDeviceLeg returns the engine's controls for a call with several legs.
func (e *Engine) AsDeviceLeg() DeviceLeg { return DeviceLeg{e} }

// GetState returns the state as of the newest Advance.
func (l DeviceLeg) GetState() DeviceLegState {
	e := l.engine
	return DeviceLegState{
		IsRunning: e.lifecycle == running && !hasLeft(e), IsWorking: e.recovery.GetState() == recovery.Working,
		IsRegistered: e.authority.GetGeneration() != 0,
		HasPeer:      e.isAdmitted() && e.delivery.AnsweredAt != 0 && !e.intents.GetRemote().GetLeft(),
		ReceivedAt:   e.delivery.ReceivedAt, IsInterrupted: e.delivery.IsInterrupted || e.delivery.Route.Path == 0,
		IsRemoteIdle: e.use.remote != wire.LegUse_LEG_USE_ACTIVE, IsVideoEnabled: e.intents.IsVideoEnabled(),
		FreshUntil: e.tracks.LimitFreshness(e.monitor.GetFreshUntil()), UnconfirmedCount: e.plane.CountUnconfirmedMessages(),
		DegradedAt: e.recovery.GetDegradedTime(), MainTrack: e.tracks.GetMainReceivedID(),
		HasUploads: slices.ContainsFunc(e.state.OutgoingFiles, func(file *wire.OutgoingFile) bool {
			return !slices.Contains(e.intents.GetLocal().PausedTransfers, file.Id)
		}),
	}
}

func hasLeft(e *Engine) bool { return e.intents.GetLocal().Left || isDeparting(e) }

// SetUse states whether the leg carries the video.
func (l DeviceLeg) SetUse(now time.Duration, use wire.LegUse) {
	l.engine.now = now
	l.engine.setLegUse(use)
}

// RestartVideo makes the next frame, sent or received, a keyframe. Sent frames have the wire.FrameHeader.LegSequence sequence from now on.
func (l DeviceLeg) RestartVideo(now time.Duration, sequence uint8) {
	l.engine.plane.SetLegSequence(sequence)
	l.engine.plane.RestartVideo(now)
}

// WasCapturedAfter reports whether a received frame is provably newer than instant, or its age has no bound at all.
func (l DeviceLeg) WasCapturedAfter(header wire.FrameHeader, instant time.Duration) bool {
	age := l.engine.control.PeekAge(l.engine.now, header.CapturedAt)
	return age == clock.Never || l.engine.now-age > instant
}

// CopyChoices makes the mute, pause and leave those of primary, and reports whether Advance must follow.
func (l DeviceLeg) CopyChoices(now time.Duration, primary DeviceLeg) (hasChanged bool) {
	e, chosen := l.engine, primary.engine.intents.GetLocal()
	local := e.intents.GetLocal()
	for _, choice := range [...]struct {
		setting         wire.Setting
		value, isCopied bool
	}{
		{wire.Setting_MUTE, chosen.Muted, chosen.Muted == local.Muted},
		{wire.Setting_PAUSE_VIDEO, chosen.VideoPaused, chosen.VideoPaused == local.VideoPaused},
		{wire.Setting_LEAVE, true, !hasLeft(primary.engine) || local.Left},
	} {
		if !choice.isCopied && e.ApplyAction(now, &wire.Action{Setting: choice.setting, Value: choice.value}) == nil {
			hasChanged = true
		}
	}
	return hasChanged
}

// StartSecondary returns the engine of the secondary leg sessionID of this primary one. It stores nothing, and
// sends nothing that was captured before now. startIndex differs for each call.
func (l DeviceLeg) StartSecondary(now time.Duration, sessionID string, startIndex int, isStandby bool, output SecondaryOutput) *Engine {
	primary := l.engine
	config, chosen := primary.config, primary.intents.GetLocal()
	config.Token, config.State, config.MayLackChoices, config.LegsChanged = primary.channel.Hello.Token, nil, false, nil
	config.UnattendedChoices = &intent.MediaChoices{Muted: chosen.Muted, VideoPaused: chosen.VideoPaused}
	// An SFU knows the primary instance, but not the token, so it cannot derive the secret of a direct leg.
	seed := sha256.Sum256(fmt.Appendf(nil, "%s %d %d", config.Token, config.Instance.Id, startIndex))
	config.Instance = primary.channel.Hello.Instance.CloneVT()
	if config.Instance.Id = binary.BigEndian.Uint64(seed[:]) | 1; config.Rendezvous != nil {
		config.Rendezvous, config.Instance.RendezvousSecret = output, slices.Clone(seed[len(seed)-len(config.Instance.RendezvousSecret):])
	}
	if config.TracksChanged != nil {
		config.TracksChanged = output.TracksChanged
	}
	// A policy serves one instance. A standby leg is itself the spare of a path.
	config.Tuning.Policy, config.Tuning.DisableStandby = nil, config.Tuning.DisableStandby || isStandby
	if config.Video.allowsThumbnail {
		config.Video.MinBitrate = 0
	}
	e, _ := New(now, config, output) // The primary engine has accepted the same configuration.
	e.channel.Hello.LegSessionId, e.channel.Hello.SessionKnown = sessionID, true
	e.channel.AddNodeURLs(primary.state.NodeUrls)
	e.driverFeatures, e.use.local = primary.driverFeatures, wire.LegUse_LEG_USE_IDLE
	// The user's earlier choices are unknown here, so the time until now counts as muted and paused.
	e.localAudio.ResetTimeout(now)
	e.tracks.SetChoices(now, track.Choices{IsStopped: true, IsLocallyPaused: true})
	e.applyIntents()
	return e
}

// DiscardAudio removes the speech that has not arrived yet.
func (l DeviceLeg) DiscardAudio() { l.engine.plane.DiscardAudio() }

// WithdrawMessages removes and returns the reliable messages, if the other peer cannot have received any.
func (l DeviceLeg) WithdrawMessages() []wire.Message { return l.engine.plane.WithdrawMessages() }
