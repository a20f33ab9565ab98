package engine

import (
	"cmp"
	"time"

	"github.com/galewright/galewright/internal/peer/engine/control"
	"github.com/galewright/galewright/internal/peer/engine/dataplane"
	"github.com/galewright/galewright/internal/peer/engine/health"
	"github.com/galewright/galewright/internal/peer/transport"
	"github.com/galewright/galewright/internal/wire"
)

// HandleDatagram handles a datagram from the other peer. Malformed ones are dropped.
func (e *Engine) HandleDatagram(
	now time.Duration, path wire.PathID, route transport.RouteID, datagram wire.Datagram,
) {
	e.now = now
	epoch, control, packet, err := wire.ParseDatagram(datagram.Bytes)
	if err != nil || !e.paths.IsOpen(path) {
		return
	}
	if len(control) > 0 {
		e.leg.requireDecisions()
		e.handleControl(path, epoch, control)
	}
	// Adopting the epoch may close the path.
	if isCurrent := e.acceptEpoch(epoch); e.paths.IsOpen(path) {
		key := dataplane.RouteKey{Path: path, Route: route}
		datagram.Bytes = packet
		_ = e.plane.HandlePacket(now, key, datagram, isCurrent)
		e.receiveTunnelFrames()
	}
}

func (e *Engine) handleControl(path wire.PathID, epoch wire.Epoch, encoded []byte) {
	var message wire.Control
	if message.UnmarshalVT(encoded) != nil {
		return
	}
	isNewest, isAnswer := e.control.HandleControl(e.now, &message)
	if previous := e.authority.GetNewest(); e.authority.HandleControl(&message, e.getAdoptionTime(message.Grant)) {
		e.handleNewestGrant(previous)
	}
	if isNewest && e.paths.IsOpen(path) {
		e.plane.SetRemoteFeatures(wire.Features(message.Features))
		e.usesSFU = e.usesSFU || wire.Features(message.Features).Has(wire.FeatureSFU)
		// The time of a picture is no evidence, and holds under any epoch.
		e.freezes.HandleHeartbeat(describeCall(e), message.Heartbeat)
		if stops := message.Heartbeat.GetDeviceChoices(); stops.GetRole() == e.config.Role {
			e.handleDeviceStops(stops)
		}
	}
	if !isNewest || message.Heartbeat == nil {
		return
	}
	isCurrent := e.acceptEpoch(epoch)
	if isCurrent || e.isAnnouncingLeave() && epoch == e.authority.GetEpoch() {
		e.handleAnnouncement(message.Heartbeat)
	}
	if !isCurrent {
		return
	}
	if isAnswer {
		// Probes of idle routes carry heartbeats too, so the best route names the path.
		e.monitor.RecordHeartbeatAnswer(e.now, cmp.Or(e.delivery.Route.Path, path))
	}
	e.plane.HandleSpeechFloor(message.Heartbeat.SpeechFloor)
	e.speakers.isRemoteStalled = message.Heartbeat.SpeakerStalled
	if message.Heartbeat.HasAudio {
		e.remoteAudio.RecordSource(e.now)
	} else {
		e.remoteAudio = health.AudioMonitor{}
	}
	e.use.remote = message.Heartbeat.LegUse
	e.leg.handleHeartbeat(isAnswer)
	if evidence, isFresh := e.tracks.HandleHeartbeat(e.now, message.Heartbeat); isFresh {
		e.monitor.RecordFreshFrame(evidence)
	}
}

func (e *Engine) handleAnnouncement(heartbeat *wire.Heartbeat) {
	hasChanged, needsAnswer := e.intents.HandleHeartbeat(heartbeat)
	if hasChanged {
		e.state.markChanged()
		e.applyIntents()
	}
	if needsAnswer {
		e.control.RequestHeartbeat()
	}
}

// buildControl implements dataplane.Config.BuildControl.
func (e *Engine) buildControl(now time.Duration) []byte {
	heartbeat := wire.Heartbeat{
		HasAudio: e.localAudio.HasSource(), SpeakerStalled: e.isLocalSpeakerStalled(),
		SpeechFloor: e.plane.GetSpeechFloor(now),
	}
	if e.tracks.FillCamera(now, &heartbeat); e.config.Role.SendsVideo() {
		heartbeat.Uplink = wire.TruncateText(e.delivery.Uplink, wire.MaxUplinkNameSize)
	}
	e.leg.fillHeartbeat(&heartbeat)
	e.fillLegUse(&heartbeat)
	e.freezes.FillHeartbeat(now, &heartbeat)
	message := wire.Control{Heartbeat: &heartbeat, Features: uint32(wire.SupportedFeatures | e.driverFeatures)}
	e.authority.FillControl(&message)
	message.Probe = e.control.BuildProbe(now)
	e.intents.FillHeartbeat(now, &heartbeat, control.NewBudget(&message), e.plane.GetRemoteFeatures())
	e.tracks.FillReport(now, &message)
	return e.control.EncodeControl(&message)
}

// advanceDataPlane passes the plane's due work to the driver.
func (e *Engine) advanceDataPlane() {
	if e.control.TakeHeartbeat(e.now) {
		e.plane.RequestControl()
	}
	work := e.plane.Poll(e.now)
	for _, transmission := range work.Transmissions {
		if transmission.Check {
			e.output.CheckRoute(transmission.Route.Path, transmission.Route.Route)
		}
		if len(transmission.Datagrams) > 0 {
			e.output.SendDatagrams(transmission.Route.Path, transmission.Route.Route, transmission.Datagrams)
		}
	}
	for _, uplink := range work.StreamRequests {
		e.requestStreams(uplink)
	}
	e.deliverMedia(work)
	e.advanceTransfers(work.Operations, work.Progress)
	e.delivery = e.plane.GetDelivery(e.now)
}

func (e *Engine) getDataPlaneDeadline() time.Duration {
	deadline, _ := e.plane.GetDeadline()
	// A deadline in the past belongs to a batch of changes that waits for its slot.
	return max(deadline, e.now+time.Millisecond)
}
