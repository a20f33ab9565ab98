package client

import (
	"slices"

	"github.com/galewright/galewright/internal/peer/transport"
	"github.com/galewright/galewright/internal/wire"
)

type importedTransport struct{ Transport }

func (t importedTransport) OpenPath(
	role wire.Role, config *wire.PathConfig, handler transport.Handler,
) (transport.Path, error) {
	path, err := t.Transport.OpenPath(Role(role), &PathConfig{
		ID: config.Id, Kind: PathKind(config.Kind), ServerURLs: slices.Clone(config.ServerUrls),
		Username: config.Username, Password: config.Password,
	}, exportedHandler{handler})
	return importedPath{path}, err
}

type importedPath struct{ Path }

func (p importedPath) SendDatagrams(route transport.RouteID, datagrams []wire.Datagram) {
	p.Path.SendDatagrams(RouteID(route), convertSlice(datagrams, func(datagram wire.Datagram) Datagram {
		return Datagram{Bytes: datagram.Bytes}
	}))
}

func (p importedPath) CheckRoute(route transport.RouteID) { p.Path.CheckRoute(RouteID(route)) }

type exportedHandler struct{ transport.Handler }

func (h exportedHandler) DescriptionChanged(description PathDescription) {
	h.Handler.DescriptionChanged(transport.LocalDescription(description))
}

func (h exportedHandler) RouteOpened(route Route) {
	h.Handler.RouteOpened(transport.Route{
		ID: transport.RouteID(route.ID), Uplink: route.Uplink, Cost: wire.UplinkCost(route.Cost),
		Protocol: transport.Protocol(route.Protocol), Overhead: route.Overhead, RoundTrip: route.RoundTrip,
	})
}

func (h exportedHandler) RouteClosed(route RouteID) { h.Handler.RouteClosed(transport.RouteID(route)) }

func (h exportedHandler) RouteFailed(failure RouteFailure) {
	h.Handler.RouteFailed(transport.RouteFailure{
		Uplink: failure.Uplink, Protocol: transport.Protocol(failure.Protocol),
		Remote: failure.Remote, Cause: failure.Cause,
	})
}

func (h exportedHandler) DatagramsReceived(route RouteID, datagrams []Datagram) {
	imported := convertSlice(datagrams, func(datagram Datagram) wire.Datagram {
		return wire.Datagram{Bytes: datagram.Bytes}
	})
	h.Handler.DatagramsReceived(transport.RouteID(route), imported)
}
