// Package call is a device in a group call. It runs one engine for each of its legs, and presents them
// to a driver as one engine. Like the engine, it has no I/O, goroutines or clock.
//
// The primary leg is the session that the token names. It alone stores state and carries files, and its
// mute, pause and leave bind the others. The registry may add a standby leg to a second SFU, and a direct
// leg to one other participant. One leg is current: it carries what the device sends, and gives the status.
// Speech and messages are accepted from every leg. Any other session has only the primary leg.
package call

import (
	"slices"
	"time"

	"github.com/galewright/galewright/internal/peer/engine"
	"github.com/galewright/galewright/internal/peer/engine/rendezvous"
	"github.com/galewright/galewright/internal/peer/engine/track"
	"github.com/galewright/galewright/internal/platform/clock"
	"github.com/galewright/galewright/internal/wire"
)

// restartDelay precedes a new instance of a secondary leg that has stopped although its session continues.
const restartDelay = time.Second

// Device has the methods of an engine, and is driven like one. Those that it does not define belong to the primary leg.
type Device struct {
	*engine.Engine
	output     engine.Output
	rendezvous rendezvous.Output
	// tracksChanged is that of the driver's configuration.
	tracksChanged func([]track.Status)
	role          wire.Role
	// now is the time of the newest Advance.
	now time.Duration

	// legs has every leg that has not been removed, the primary one first.
	legs             []*leg
	primary, current *leg
	// listed is the registry's newest list of secondary legs. It is nil unless the session is a leg to an SFU.
	listed *wire.CallLegs
	// startCount is the number of secondary legs that have been started.
	startCount int
	// isStopReported is true once the driver has been told EngineStopped.
	isStopReported bool

	paths    pathTable
	setters  setterList
	selector selector
	video    videoState
	messages messenger
	reported reportedState

	recording recordingState
}

// New is [engine.New]. The engine of an SFU needs no Device, and gets no secondary legs.
func New(now time.Duration, config engine.Config, output engine.Output) (*Device, error) {
	d := &Device{output: output, rendezvous: config.Rendezvous, role: config.Role, now: now, reported: reportedState{degradedAt: clock.Never}}
	d.primary = &leg{device: d, kind: primaryLeg}
	d.legs, d.current = []*leg{d.primary}, d.primary
	d.messages.newestID = config.Instance.Id >> wire.MessageCounterBits << wire.MessageCounterBits
	if config.Instance.SwitchesLegs {
		config.LegsChanged = d.handleLegs
	}
	if d.tracksChanged = config.TracksChanged; d.tracksChanged != nil {
		config.TracksChanged = d.primary.TracksChanged
	}
	var err error
	if d.Engine, err = engine.New(now, config, d.primary); err != nil {
		return nil, err
	}
	d.primary.engine = d.Engine
	return d, nil
}

func (d *Device) handleLegs(legs *wire.CallLegs) {
	if legs.Version > d.listed.GetVersion() {
		d.listed = legs
	}
}

// Advance is [engine.Engine.Advance].
func (d *Device) Advance(now time.Duration) time.Duration {
	d.now = now
	deadline := d.advanceCall(now)
	return min(deadline, d.advanceRecording())
}

func (d *Device) advanceCall(now time.Duration) time.Duration {
	if d.listed == nil {
		return d.Engine.Advance(now)
	}
	deadline := d.synchronizeLegs()
	d.advanceLegs(true)
	next, dueAt := d.chooseLeg()
	d.switchLeg(next)
	d.applyUses()
	d.AsDeviceLeg().ShareUplink(now, d.current.engine.AsDeviceLeg(), len(d.legs))
	deadline = min(deadline, dueAt, d.messages.advance(d))
	d.advanceLegs(false)
	deadline = min(deadline, d.reportChanges())
	for _, l := range d.legs {
		deadline = min(deadline, l.deadline)
	}
	return deadline
}

// advanceLegs skips each leg that has had no event and is not due, so that an idle one costs nothing for each packet.
// The driver's calls reach the primary and the current leg unnoticed, and count as events if followsDriver.
func (d *Device) advanceLegs(followsDriver bool) {
	for _, l := range d.legs {
		if l.hasEvent || d.now >= l.deadline || followsDriver && (l == d.primary || l == d.current) {
			l.advance(d.now)
		}
	}
}

// synchronizeLegs starts, stops and removes secondary legs, and returns when the next restart is due.
func (d *Device) synchronizeLegs() time.Duration {
	d.copyChoices(d.now)
	// Until its registration, the primary leg lacks the mute and pause of the user's earlier devices.
	primaryState, deadline := d.AsDeviceLeg().GetState(), clock.Never
	canStart := primaryState.IsRunning && primaryState.IsRegistered
	for kind, sessionID := range [...]string{standbyLeg: d.listed.StandbySessionId, directLeg: d.listed.DirectSessionId} {
		existing := d.findLeg(legKind(kind))
		switch {
		case existing == d.primary:
		case existing != nil && (existing.sessionID != sessionID || d.primary.stoppedAt != 0):
			existing.close()
		case existing == nil && sessionID != "" && canStart:
			d.startLeg(legKind(kind), sessionID)
		case existing == nil || existing.stoppedAt == 0 || existing.engine.HasSessionEnded() || !canStart:
		case d.now < existing.stoppedAt+restartDelay:
			deadline = existing.stoppedAt + restartDelay
		default:
			existing.close()
			if restarted := d.startLeg(legKind(kind), sessionID); existing == d.current {
				d.switchLeg(restarted)
			}
		}
	}
	d.legs = slices.DeleteFunc(d.legs, func(l *leg) bool { return l.isClosed && l.stoppedAt != 0 })
	return deadline
}

// findLeg returns the leg of kind that has not been closed, or nil.
func (d *Device) findLeg(kind legKind) *leg {
	for _, l := range d.legs {
		if l.kind == kind && !l.isClosed {
			return l
		}
	}
	return nil
}

func (d *Device) startLeg(kind legKind, sessionID string) *leg {
	d.startCount++
	started := &leg{device: d, kind: kind, sessionID: sessionID, tag: uint8(1 + d.startCount%maxTag), isIdle: true}
	if kind == directLeg {
		started.peerID, started.peerSpeaker = d.listed.PeerId, uint8(d.listed.PeerSpeaker)
	}
	started.engine = d.AsDeviceLeg().StartSecondary(d.now, sessionID, d.startCount, kind == standbyLeg, started)
	for _, setter := range d.setters {
		setter.apply(d.now, started.engine)
	}
	d.legs = append(d.legs, started)
	return started
}

// ApplyAction is [engine.Engine.ApplyAction]. A mute, a pause and a leave bind every leg before it returns.
func (d *Device) ApplyAction(now time.Duration, action *wire.Action) error {
	err := d.Engine.ApplyAction(now, action)
	d.copyChoices(now)
	return err
}

// copyChoices also precedes each Advance, in which alone datagrams leave, because the primary leg can be stopped from outside.
func (d *Device) copyChoices(now time.Duration) {
	for _, l := range d.legs[1:] {
		l.hasEvent = l.engine.AsDeviceLeg().CopyChoices(now, d.AsDeviceLeg()) || l.hasEvent
	}
}

// switchLeg makes next the current leg. It calls no engine, so it may run inside the output of one. applyUses must follow.
func (d *Device) switchLeg(next *leg) {
	if next == d.current {
		return
	}
	d.messages.handleSwitch(d.now, d.current)
	d.reported.degradedAt = min(d.reported.degradedAt, d.current.DegradedAt)
	d.current, d.selector.suspectedAt, d.reported.isHandingOver = next, 0, true
	d.video.handleSwitch(d, next)
}

// applyUses tells each engine whether its leg is idle.
func (d *Device) applyUses() {
	idleUse := wire.LegUse_LEG_USE_IDLE
	if d.reported.status.Status == wire.Status_HEALTHY {
		idleUse = wire.LegUse_LEG_USE_IDLE_WITH_PICTURE
	}
	for _, l := range d.legs {
		use, isIdle := wire.LegUse_LEG_USE_ACTIVE, l != d.current
		if isIdle {
			use = idleUse
		}
		// A viewer's new leg has delivered its keyframe, or has been waiting for one since it became idle.
		if isIdle != l.isIdle && (isIdle || d.role.SendsVideo()) {
			l.engine.AsDeviceLeg().RestartVideo(d.now, d.video.sequence)
		}
		// A new instance queues speech on its primary leg before it learns that the call is direct.
		if isIdle && !l.isIdle && !l.HasPeer && d.current.kind == directLeg {
			l.engine.AsDeviceLeg().DiscardAudio()
		}
		if use != l.use || isIdle != l.isIdle {
			l.use, l.isIdle, l.hasEvent = use, isIdle, true
			l.engine.AsDeviceLeg().SetUse(d.now, use)
		}
	}
}

// FindDirectPeer returns the ID of the participant at the other end of the direct leg if speaker is theirs, or "".
func (d *Device) FindDirectPeer(speaker uint8) string {
	if direct := d.findLeg(directLeg); direct != nil && direct.peerSpeaker == speaker {
		return direct.peerID
	}
	return ""
}
