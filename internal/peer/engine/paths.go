package engine

import (
	"cmp"
	"time"

	"github.com/galewright/galewright/internal/peer/engine/control"
	"github.com/galewright/galewright/internal/peer/engine/dataplane"
	"github.com/galewright/galewright/internal/peer/transport"
	"github.com/galewright/galewright/internal/wire"
)

// assumedRoundTrip scales deadlines until one has been measured. It is that of a geostationary link.
const assumedRoundTrip = 650 * time.Millisecond

// maxRoundTrip bounds the round trip that scales deadlines. A longer sample has waited in a queue or in the socket of a
// suspended peer, and a route that has failed since gives no better one.
const maxRoundTrip = 4 * time.Second

// SetLocalDescription reports a new local description of a path.
func (e *Engine) SetLocalDescription(path wire.PathID, description transport.LocalDescription) {
	if e.config.Tuning.DisableRelayMigration {
		description.ICEUfrag, description.ICEPassword = "", ""
	}
	e.signals.SetLocalDescription(path, description)
	e.tickets.SetLocalDescription(path, description)
	if e.plane.GetAnsweredAt(path) != 0 {
		e.channel.HandleAddressChange(e.now)
	}
}

// HandleRouteOpen reports that a route can carry datagrams.
func (e *Engine) HandleRouteOpen(now time.Duration, path wire.PathID, route transport.Route) {
	if e.paths.IsOpen(path) {
		e.plane.HandleRouteOpen(now, path, route)
	}
}

// HandleRouteCheck reports that a connectivity check has succeeded on an open route. A transport that
// sends nothing until then calls it, so that video resumes without waiting for the other peer's datagram.
func (e *Engine) HandleRouteCheck(now time.Duration, path wire.PathID, route transport.RouteID) {
	e.now = now
	e.plane.HandleRouteCheck(now, dataplane.RouteKey{Path: path, Route: route})
}

// HandleRouteClose reports that a route is gone.
func (e *Engine) HandleRouteClose(now time.Duration, path wire.PathID, route transport.RouteID) {
	if e.paths.IsOpen(path) {
		e.plane.HandleRouteClose(now, dataplane.RouteKey{Path: path, Route: route})
	}
}

// HandleRouteFailure reports why a route could not be opened.
func (e *Engine) HandleRouteFailure(_ time.Duration, path wire.PathID, failure transport.RouteFailure) {
	if e.paths.IsOpen(path) {
		e.failures.RecordRouteFailure(failure)
	}
}

// HandlePathFailure reports that a path can never have a route.
func (e *Engine) HandlePathFailure(now time.Duration, path wire.PathID, cause string) {
	if e.paths.IsOpen(path) {
		e.failures.RecordPathFailure(cause)
		e.paths.Close(path)
		e.plane.SetPaths(now, e.paths.ListGranted())
	}
}

// IsLinkFading reports whether the link of the best route is likely to hold its packets for a while.
func (e *Engine) IsLinkFading() bool { return e.delivery.IsFading }

// SetUplinkCost replaces the cost that the transport gives the routes of uplink.
func (e *Engine) SetUplinkCost(now time.Duration, uplink string, cost wire.UplinkCost) {
	e.plane.SetUplinkCost(now, uplink, cost)
}

// SetPreferredBackup lets one backup precede the others, until its cost is next set.
func (e *Engine) SetPreferredBackup(uplink string) { e.plane.SetPreferredBackup(uplink) }

// SetMeteredFilesAllowed states whether files may use metered uplinks.
func (e *Engine) SetMeteredFilesAllowed(allowed bool) { e.plane.SetMeteredFilesAllowed(allowed) }

// maxFreeCreationCount is the most relay paths that a session keeps.
const maxFreeCreationCount = 2

// synchronizePaths makes the open paths those of the grant in force.
func (e *Engine) synchronizePaths() {
	updateTicketInstances(e)
	var grant *wire.Grant
	if e.usesPaths() {
		grant = e.authority.GetGrant()
	}
	for _, path := range e.paths.ListPaths(e.plane.GetAnsweredAt) {
		if !path.Retired && path.AnsweredAt != 0 && grant.FindPath(wire.PathID(path.Id)).GetRetired() {
			e.freeCreationCount = min(e.freeCreationCount+1, maxFreeCreationCount)
		}
	}
	switch hasOpened := e.paths.Synchronize(e.now, grant, e.authority.GetNewest()); {
	case hasOpened && e.freeCreationCount > 0:
		e.freeCreationCount--
	case hasOpened:
		e.backoff.RecordCreation(e.now)
	}
	e.plane.SetPaths(e.now, e.paths.ListGranted())
}

func (e *Engine) getRoundTrip() time.Duration {
	return min(cmp.Or(e.delivery.RoundTrip, e.control.GetMinRoundTrip(), assumedRoundTrip), maxRoundTrip)
}

// getQueueDelay returns what is now added to the round trip. The age of a control message
// shows a rise half a round trip before any acknowledgement does.
func (e *Engine) getQueueDelay() time.Duration {
	return e.queueFilter.FilterDelay(e.now, max(e.delivery.QueueDelay, e.control.GetNewestAge()-e.getRoundTrip()))
}

// isReceiving reports whether packets arrive at least as often as the other peer's heartbeats should.
func (e *Engine) isReceiving() bool {
	return e.delivery.ReceivedAt > 0 && e.now-e.delivery.ReceivedAt < control.HeartbeatInterval*3/2
}

func (e *Engine) requestStreams(uplink string) {
	for _, path := range e.paths.ListGranted() {
		if path.Kind == wire.PathKind_RELAY && !path.Retired || wire.PathID(path.Id).IsFromTicket() {
			e.output.RequestStreams(wire.PathID(path.Id), uplink)
		}
	}
}
