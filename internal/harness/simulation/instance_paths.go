package simulation

import (
	"github.com/galewright/galewright/internal/peer/transport"
	"github.com/galewright/galewright/internal/wire"
)

func (i *instance) OpenPath(config *wire.PathConfig) {
	id := wire.PathID(config.Id)
	opened, err := i.record.TapTransport(modelTransport{i}).OpenPath(i.peer.role, config, pathHandler{i, id})
	checkError(err)
	i.paths[id] = opened
	i.loops.paths.countEvent(i)
}

func (i *instance) ClosePath(id wire.PathID) {
	i.paths[id].Close()
	delete(i.paths, id)
}

func (i *instance) SetRemoteDescription(id wire.PathID, payload []byte) {
	i.paths[id].SetRemoteDescription(payload)
}

func (i *instance) SendDatagrams(id wire.PathID, route transport.RouteID, datagrams []wire.Datagram) {
	i.paths[id].SendDatagrams(route, datagrams)
}

// RequestStreams has no effect, because the model has only UDP.
func (*instance) RequestStreams(wire.PathID, string) {}

func (i *instance) CheckRoute(id wire.PathID, route transport.RouteID) { i.paths[id].CheckRoute(route) }

// pathHandler implements transport.Handler. Paths call it inside an event of the instance.
type pathHandler struct {
	*instance
	id wire.PathID
}

func (h pathHandler) RouteOpened(route transport.Route) {
	h.engine.HandleRouteOpen(h.getTime(), h.id, route)
}
func (h pathHandler) RouteClosed(route transport.RouteID) {
	h.engine.HandleRouteClose(h.getTime(), h.id, route)
}
func (h pathHandler) PathFailed(err error) {
	h.engine.HandlePathFailure(h.getTime(), h.id, err.Error())
}

func (h pathHandler) RouteFailed(failure transport.RouteFailure) {
	h.engine.HandleRouteFailure(h.getTime(), h.id, failure)
}

func (h pathHandler) DescriptionChanged(description transport.LocalDescription) {
	h.engine.SetLocalDescription(h.id, description)
}

func (h pathHandler) DatagramsReceived(route transport.RouteID, datagrams []wire.Datagram) {
	for _, datagram := range datagrams {
		h.engine.HandleDatagram(h.getTime(), h.id, route, datagram)
	}
}
