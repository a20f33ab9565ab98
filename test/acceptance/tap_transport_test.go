package acceptance

import (
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"github.com/galewright/galewright/client"
	"github.com/galewright/galewright/internal/peer/transport"
	"github.com/galewright/galewright/internal/wire"
)

// transportTap is a client.Transport that records, and can drop, what a real transport delivers.
type transportTap struct {
	transport transport.Transport

	arrivalFilter dropFilter[arrival]
	// failureFilter selects the sent datagrams that fail their path.
	failureFilter dropFilter[datagram]
	// arrivals includes the dropped ones.
	arrivals   eventLog[arrival]
	departures eventLog[datagram]
	paths      eventLog[*pathTap]
	violations eventLog[string]
}

func (t *transportTap) OpenPath(
	role client.Role, config *client.PathConfig, handler client.PathHandler,
) (client.Path, error) {
	if t.paths.contains(time.Time{}, func(earlier *pathTap) bool { return earlier.config.ID == config.ID }) {
		t.violations.record(fmt.Sprintf("path %d was opened twice", config.ID))
	}
	path := &pathTap{handler: handler, owner: t, config: config}
	t.paths.record(path)
	var err error
	path.Path, err = t.transport.OpenPath(wire.Role(role), &wire.PathConfig{
		Id: config.ID, Kind: wire.PathKind(config.Kind), Username: config.Username, Password: config.Password,
		ServerUrls: config.ServerURLs,
	}, path)
	return path, err
}

func (t *transportTap) inspectDatagram(encoded []byte) datagram {
	parsed, err := parseDatagram(encoded)
	if err != nil {
		t.violations.record(err.Error())
	}
	return parsed
}

// pathTap is both the client's Path and the transport's Handler.
type pathTap struct {
	transport.Path
	handler client.PathHandler
	owner   *transportTap
	config  *client.PathConfig
	closed  atomic.Bool
	// silenced drops every arrival.
	silenced atomic.Bool
	// newestRoute and newestProbe are those of the last arrival that had one.
	newestRoute atomic.Uint32
	newestProbe atomic.Pointer[wire.Probe]
}

func (p *pathTap) Close() {
	p.closed.Store(true)
	p.Path.Close()
}

func (p *pathTap) checkOpen(method string) {
	if p.closed.Load() {
		p.owner.violations.record(fmt.Sprintf("%s on closed path %d", method, p.config.ID))
	}
}

func (p *pathTap) CheckRoute(route client.RouteID) {
	p.checkOpen("CheckRoute")
	p.Path.CheckRoute(transport.RouteID(route))
}

func (p *pathTap) SendDatagrams(route client.RouteID, datagrams []client.Datagram) {
	p.checkOpen("SendDatagrams")
	for _, sent := range datagrams {
		parsed := p.owner.inspectDatagram(sent.Bytes)
		p.owner.departures.record(parsed)
		if p.owner.failureFilter.shouldDrop(parsed) {
			p.PathFailed(errInjectedPathFailure)
			return
		}
		p.Path.SendDatagrams(transport.RouteID(route), []wire.Datagram{{Bytes: sent.Bytes}})
	}
}

var errInjectedPathFailure = errors.New("injected path failure")

func (p *pathTap) PathFailed(err error) { p.handler.PathFailed(err) }

func (p *pathTap) DescriptionChanged(description transport.LocalDescription) {
	p.handler.DescriptionChanged(client.PathDescription(description))
}

func (p *pathTap) RouteOpened(route transport.Route) {
	p.handler.RouteOpened(client.Route{
		ID: client.RouteID(route.ID), Uplink: route.Uplink, Cost: client.UplinkCost(route.Cost),
		Protocol: client.Protocol(route.Protocol), Overhead: route.Overhead, RoundTrip: route.RoundTrip,
	})
}

func (p *pathTap) RouteClosed(route transport.RouteID) { p.handler.RouteClosed(client.RouteID(route)) }

func (p *pathTap) RouteFailed(failure transport.RouteFailure) {
	p.handler.RouteFailed(client.RouteFailure{
		Uplink:   failure.Uplink,
		Protocol: client.Protocol(failure.Protocol),
		Remote:   failure.Remote,
		Cause:    failure.Cause,
	})
}

func (p *pathTap) DatagramsReceived(route transport.RouteID, datagrams []wire.Datagram) {
	p.newestRoute.Store(uint32(route))
	for _, received := range datagrams {
		arrived := arrival{p.owner.inspectDatagram(received.Bytes), p}
		if probe := arrived.control.GetProbe(); probe != nil {
			p.newestProbe.Store(probe)
		}
		p.owner.arrivals.record(arrived)
		switch {
		case p.silenced.Load():
		case !p.owner.arrivalFilter.shouldDrop(arrived):
			p.deliverBytes(client.RouteID(route), received.Bytes)
		case arrived.control != nil:
			// A filter drops only the packet, so that heartbeats continue.
			p.deliverBytes(client.RouteID(route), encodeControl(arrived.epoch, arrived.control))
		}
	}
}

func (p *pathTap) deliverBytes(route client.RouteID, batch ...[]byte) {
	datagrams := make([]client.Datagram, len(batch))
	for index, encoded := range batch {
		datagrams[index].Bytes = slices.Clone(encoded)
	}
	p.handler.DatagramsReceived(route, datagrams)
}

// injectBytes passes datagrams to the client as if the other peer had sent them.
func (p *pathTap) injectBytes(batch ...[]byte) {
	p.deliverBytes(client.RouteID(p.newestRoute.Load()), batch...)
}
