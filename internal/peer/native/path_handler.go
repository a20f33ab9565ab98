package native

import (
	"fmt"
	"time"

	"github.com/galewright/galewright/internal/peer/transport"
	"github.com/galewright/galewright/internal/wire"
)

// pathHandler passes the events of one path to the engine, which discards those of a closed path.
type pathHandler struct {
	session *Session
	id      wire.PathID
	config  *wire.PathConfig
	// path is nil if it failed to open. Only the flushing goroutine uses it.
	path transport.Path
}

func (h *pathHandler) openPath() {
	path, err := h.session.config.Transport.OpenPath(h.session.role, h.config, h)
	if err != nil {
		h.PathFailed(err)
		return
	}
	h.path = path
}

func (h *pathHandler) DescriptionChanged(description transport.LocalDescription) {
	h.session.handleEvent(func(time.Duration) { h.session.engine.SetLocalDescription(h.id, description) })
}

func (h *pathHandler) RouteOpened(route transport.Route) {
	h.session.config.Logger.Debug("route opened",
		"path", h.id, "route", route.ID, "uplink", route.Uplink, "protocol", route.Protocol)
	h.session.handleEvent(func(now time.Duration) { h.session.engine.HandleRouteOpen(now, h.id, route) })
}

func (h *pathHandler) RouteClosed(route transport.RouteID) {
	h.session.config.Logger.Debug("route closed", "path", h.id, "route", route)
	h.session.handleEvent(func(now time.Duration) { h.session.engine.HandleRouteClose(now, h.id, route) })
}

func (h *pathHandler) RouteFailed(failure transport.RouteFailure) {
	h.session.config.Logger.Warn("route failed", "path", h.id,
		"uplink", failure.Uplink, "protocol", failure.Protocol, "remote", failure.Remote, "error", failure.Cause)
	h.session.handleEvent(func(now time.Duration) { h.session.engine.HandleRouteFailure(now, h.id, failure) })
}

func (h *pathHandler) PathFailed(err error) {
	h.session.config.Logger.Warn("path failed", "path", h.id, "error", err)
	h.session.handleEvent(func(now time.Duration) { h.session.engine.HandlePathFailure(now, h.id, fmt.Sprint(err)) })
}

func (h *pathHandler) DatagramsReceived(route transport.RouteID, datagrams []wire.Datagram) {
	h.session.handleMediaEvent(func(now time.Duration) {
		for _, datagram := range datagrams {
			h.session.engine.HandleDatagram(now, h.id, route, datagram)
		}
	})
}
