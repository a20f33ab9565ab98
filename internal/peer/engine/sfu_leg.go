package engine

import (
	"math/bits"
	"time"

	"github.com/galewright/galewright/internal/peer/engine/control"
	"github.com/galewright/galewright/internal/peer/engine/health"
	"github.com/galewright/galewright/internal/peer/engine/track"
	"github.com/galewright/galewright/internal/platform/clock"
	"github.com/galewright/galewright/internal/wire"
)

// presenceTimeout is the silence after which the device counts as disconnected.
const presenceTimeout = 5 * control.HeartbeatInterval

// Leg is an SFU's end of one session. It tells the device what is true at the call's other legs, so that
// the device judges its video from the camera to the screen. All legs of a call must share one clock.
type Leg struct {
	engine *Engine
	input  LegInput
	// answeredInstance is the newest instance of the device that has shown that it knows this one's features.
	answeredInstance uint64
	decisions        decisionSchedule
}

// LegInput is what the other legs mean for one leg.
type LegInput struct {
	// IsMuted and IsVideoPaused are the SFU's choices. HasAudio is true if speech is expected from another participant.
	IsMuted, IsVideoPaused, HasAudio bool
	// Source describes the video that goes to a viewer, or the lack of viewers at the publisher.
	Source VideoSource
	// ViewedAt is, at the publisher's leg, the newest capture time that a viewer has reported fresh, and
	// IsViewingSustained whether a viewer's video moves.
	ViewedAt           time.Duration
	IsViewingSustained bool
	// MutedSpeakers has one bit for the wire.AudioPacket.Speaker of each other participant who is muted.
	MutedSpeakers uint16
	// IsUnready advises the device against this leg. See wire.LegUse_LEG_USE_IDLE.
	IsUnready bool
	Tracks    track.LegTracks
}

// VideoSource is what a sender of video says about it.
type VideoSource = track.VideoSource

// LegState describes the device of a leg.
type LegState struct {
	// IsAbsent is true if the device has closed its program or left. IsConnected is true while its packets arrive.
	IsAbsent, IsConnected bool
	// Instance identifies the device's program, and Features are its own. Both are 0 until the two ends know each other's features.
	Instance uint64
	Features wire.Features
	// IsVideoPaused is also true for a device without video.
	IsMuted, IsVideoPaused, HasAudio bool
	// Source is what the publisher says.
	Source VideoSource
	// ViewedAt and IsViewingSustained are those of LegInput, for this viewer alone.
	ViewedAt           time.Duration
	IsViewingSustained bool
	// Use is what the device says of this leg.
	Use    wire.LegUse
	Tracks track.LegTracks
	// Estimate is the rate of the route to the device.
	Estimate wire.Bitrate
	// StoreID is that of the device, or "" until it is known.
	StoreID string
}

// NewLeg makes engine an SFU's end of its session. It must precede the first Advance.
func NewLeg(engine *Engine) *Leg {
	engine.AnnounceFeatures(wire.FeatureSFU)
	engine.tracks.MarkSFU()
	engine.leg = &Leg{engine: engine}
	return engine.leg
}

// GetState returns the state at now.
func (l *Leg) GetState(now time.Duration) LegState {
	e, remote := l.engine, l.engine.intents.GetRemote()
	camera := e.tracks.GetCameraEnd().GetDeviceEnd(now)
	state := LegState{
		IsAbsent: e.authority.IsPeerAbsent() || remote.GetLeft() || remote.GetFinishesUploads() ||
			e.isPeerClosed() && e.peerClosure.hasFarewell || e.lifecycle != running,
		IsConnected: e.isAdmitted() && e.delivery.ReceivedAt > 0 && now-e.delivery.ReceivedAt < presenceTimeout,
		IsMuted:     remote.GetMuted(), IsVideoPaused: remote.GetVideoPaused() || remote.GetVideoDisabled(), HasAudio: e.remoteAudio.HasSource(),
		Tracks: e.tracks.GetLegState(now),
		Source: camera.Source, ViewedAt: camera.ViewedAt, IsViewingSustained: camera.IsViewingSustained,
		Use: e.use.local, Estimate: e.plane.GetEstimate(), StoreID: e.remoteInstance.GetStoreId(),
	}
	if l.knowsFeatures() {
		state.Instance, state.Features = l.answeredInstance, e.plane.GetRemoteFeatures()
	}
	return state
}

// SetInput replaces the input, and reports whether Advance must follow.
func (l *Leg) SetInput(now time.Duration, input LegInput) (needsAdvance bool) {
	e, local := l.engine, l.engine.intents.GetLocal()
	camera := track.Ends{Source: input.Source, ViewedAt: input.ViewedAt, IsViewingSustained: input.IsViewingSustained}
	if !l.knowsFeatures() {
		// Only the end of a fault ends its detail at the device, and fillHeartbeat withholds the fault.
		camera.Source.Detail = ""
	}
	for muted := input.MutedSpeakers &^ l.input.MutedSpeakers; muted != 0; muted &= muted - 1 {
		e.plane.DiscardSpeaker(uint8(bits.TrailingZeros16(muted)))
	}
	if needsAdvance = input.IsUnready != l.input.IsUnready; needsAdvance {
		e.control.RequestHeartbeat()
	}
	l.input, needsAdvance = input, e.tracks.GetCameraEnd().SetOtherEnd(camera) || needsAdvance
	needsAdvance = e.tracks.SetLegInput(now, &input.Tracks) || needsAdvance
	if !input.HasAudio {
		e.localAudio = health.AudioMonitor{}
	}
	if e.authority.GetGeneration() != 0 && local.Muted != input.IsMuted {
		needsAdvance = e.ApplyAction(now, &wire.Action{Setting: wire.Setting_MUTE, Value: input.IsMuted}) == nil || needsAdvance
	}
	if e.authority.GetGeneration() != 0 && local.VideoPaused != input.IsVideoPaused {
		needsAdvance = e.ApplyAction(now, &wire.Action{Setting: wire.Setting_PAUSE_VIDEO, Value: input.IsVideoPaused}) == nil || needsAdvance
	}
	if needsAdvance {
		l.requireDecisions()
	}
	return needsAdvance
}

// AcceptFrame is track.Receive.AcceptFrame of the camera.
func (l *Leg) AcceptFrame(now time.Duration, header wire.FrameHeader) (capturedAt time.Duration) {
	return l.engine.tracks.GetRemoteCamera().AcceptFrame(now, header)
}

// DateAudio returns the capture time of the device's packet on the local clock.
func (l *Leg) DateAudio(now time.Duration, packet wire.AudioPacket) time.Duration {
	if age := l.engine.control.PeekAge(now, packet.CapturedAt); age != clock.Never {
		return max(now-age, 1)
	}
	return now
}

// RequestKeyframe asks the publisher for a keyframe.
func (l *Leg) RequestKeyframe() { l.engine.tracks.GetRemoteCamera().RequestKeyframe() }

// HasVideoRoom is track.Send.HasVideoRoom of the camera.
func (l *Leg) HasVideoRoom(now time.Duration) bool {
	return l.engine.tracks.GetCamera().HasVideoRoom(now)
}

// SendFrame is track.Send.SendFrame of the camera.
func (l *Leg) SendFrame(now time.Duration, frame wire.Frame) bool {
	return l.engine.tracks.GetCamera().SendFrame(now, frame)
}

// SetPadding is track.Send.SetPadding of the camera.
func (l *Leg) SetPadding(size int) { l.engine.tracks.GetCamera().SetPadding(size) }

// GetTracks returns the ends of all tracks.
func (l *Leg) GetTracks() *track.Set { return l.engine.tracks }

// SendAudio sends packet, which DateAudio has dated. Its publisher has already applied its mute.
func (l *Leg) SendAudio(now time.Duration, packet wire.AudioPacket) {
	if l.engine.plane.GetRemoteFeatures().Has(wire.FeatureSpeakers) {
		packet = packet.EncodeSpeaker()
	}
	l.engine.SendAudio(now, packet, now)
}

// knowsFeatures reports whether the device's instance and this one know each other's features.
func (l *Leg) knowsFeatures() bool { return l.answeredInstance == l.engine.remoteInstance.GetId() }

// The engine calls the remaining methods. Their receiver is nil at a device.

func (l *Leg) handleHeartbeat(isAnswer bool) {
	if l == nil {
		return
	}
	if l.engine.setLegUse(l.engine.use.remote); isAnswer {
		l.answeredInstance = l.engine.remoteInstance.GetId()
	}
}

func (l *Leg) fillHeartbeat(heartbeat *wire.Heartbeat) {
	if l == nil {
		return
	}
	if l.input.IsUnready {
		heartbeat.LegUse = wire.LegUse_LEG_USE_IDLE
	}
	if heartbeat.HasAudio = l.input.HasAudio; !l.knowsFeatures() {
		heartbeat.VideoFault = wire.Reason_NO_REASON
	} else if !l.engine.plane.GetRemoteFeatures().Has(wire.FeatureGroupCalls) {
		heartbeat.VideoFault = convertToLegacyFault(heartbeat.VideoFault, l.engine.config.Role)
	}
}

// convertToLegacyFault returns the nearest fault that a device without wire.FeatureGroupCalls knows, and takes no step for.
func convertToLegacyFault(fault wire.Reason, sfuRole wire.Role) wire.Reason {
	switch {
	case fault == wire.Reason_VIEWERS_STALLED:
		return wire.Reason_PLAYER_STALLED
	case sfuRole.SendsVideo() && (fault == wire.Reason_PUBLISHER_STALLED || fault == wire.Reason_PEER_ABSENT):
		return wire.Reason_CAPTURE_STALLED
	default:
		return fault
	}
}
