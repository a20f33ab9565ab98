//go:build js && wasm

package main

import (
	"strings"
	"syscall/js"

	"github.com/galewright/galewright/internal/peer/engine/channel"
	"github.com/galewright/galewright/internal/peer/transport"
	"github.com/galewright/galewright/internal/wire"
)

// routeOverheads are the sizes of the IPv4, transport and SRTP headers, and on a stream of TURN's header.
var routeOverheads = map[transport.Protocol]int{transport.UDP: 56, transport.TCP: 84, transport.TLS: 106}

func (p *peer) listSignalingMethods() methodTable {
	getSocket := func(c call) channel.SocketID { return channel.SocketID(c.arguments[0].Int()) }
	return methodTable{
		"urlsFetched":  func(c call) { p.engine.AddNodeURLs(importStrings(c.arguments[0])) },
		"tokenFetched": func(c call) { p.engine.SetToken(c.arguments[0].String()) },
		"socketOpened": func(c call) { p.engine.HandleSocketOpen(c.now, getSocket(c), "") },
		"socketClosed": func(c call) { p.engine.HandleSocketClose(c.now, getSocket(c), c.arguments[1].String()) },
		"messageReceived": func(c call) {
			message := new(wire.ServerMessage)
			if err := message.UnmarshalVT(importBytes(c.arguments[1])); err != nil {
				p.CloseSocket(getSocket(c))
				p.engine.HandleSocketClose(c.now, getSocket(c), err.Error())
				return
			}
			p.engine.HandleMessage(c.now, getSocket(c), message)
		},
	}
}

// DialSocket ignores the uplink, because a browser's WebSocket follows the system's routes.
func (p *peer) DialSocket(id channel.SocketID, nodeURL, _ string, _ int) {
	if !strings.HasPrefix(nodeURL, wire.BridgeScheme) {
		nodeURL = wire.FormatSocketURL(nodeURL)
	}
	p.host.Call("dialSocket", uint64(id), nodeURL)
}

func (p *peer) CloseSocket(id channel.SocketID) { p.host.Call("closeSocket", uint64(id)) }

func (p *peer) SendMessage(id channel.SocketID, message *wire.ClientMessage) {
	// Marshaling into a new buffer cannot fail.
	encoded, _ := message.MarshalVT()
	p.host.Call("sendMessage", uint64(id), exportBytes(encoded))
}

func (p *peer) FetchToken() { p.callPage("fetchToken") }

func (p *peer) listPathMethods() methodTable {
	return methodTable{
		"descriptionChanged": func(c call) {
			p.engine.SetLocalDescription(c.getPath(), transport.LocalDescription{
				Payload:  []byte(c.arguments[1].String()),
				ICEUfrag: c.arguments[2].String(), ICEPassword: c.arguments[3].String(),
			})
		},
		"routeOpened": func(c call) {
			properties := c.arguments[2]
			protocol := transport.Protocol(properties.Get("protocol").String())
			p.engine.HandleRouteOpen(c.now, c.getPath(), transport.Route{
				ID: transport.RouteID(c.arguments[1].Int()), Uplink: properties.Get("uplink").String(),
				Protocol: protocol, Overhead: routeOverheads[protocol],
				RoundTrip: importMilliseconds(properties.Get("roundTrip")),
			})
		},
		"routeVerified": func(c call) {
			p.engine.HandleRouteCheck(c.now, c.getPath(), transport.RouteID(c.arguments[1].Int()))
		},
		"routeClosed": func(c call) {
			p.engine.HandleRouteClose(c.now, c.getPath(), transport.RouteID(c.arguments[1].Int()))
		},
		"routeFailed": func(c call) {
			failure := c.arguments[1]
			p.engine.HandleRouteFailure(c.now, c.getPath(), transport.RouteFailure{
				Protocol: transport.Protocol(failure.Get("protocol").String()),
				Remote:   failure.Get("remote").String(), Cause: failure.Get("cause").String(),
			})
		},
		"pathFailed":   func(c call) { p.engine.HandlePathFailure(c.now, c.getPath(), c.arguments[1].String()) },
		"isLinkFading": func(call) any { return p.engine.IsLinkFading() },
	}
}

// getPaths returns the PathSet of the page's thread, which owns the peer connections.
func (p *peer) getPaths() js.Value { return p.host.Get("page").Get("paths") }

func (p *peer) OpenPath(config *wire.PathConfig) {
	p.getPaths().Call("openPath", map[string]any{
		"id": config.Id, "kind": exportEnum(config.Kind), "serverUrls": exportList(config.ServerUrls, strings.Clone),
		"username": config.Username, "password": config.Password, "isRemoteBrowser": config.IsRemoteBrowser,
	})
}

func (p *peer) ClosePath(id wire.PathID) { p.getPaths().Call("closePath", uint32(id)) }

func (p *peer) SetRemoteDescription(id wire.PathID, payload []byte) {
	p.getPaths().Call("setRemoteDescription", uint32(id), string(payload))
}

// RequestStreams has no effect, because a browser selects the protocol of each connection itself.
func (*peer) RequestStreams(wire.PathID, string) {}

func (p *peer) CheckRoute(_ wire.PathID, route transport.RouteID) {
	p.links.Call("checkRoute", uint32(route))
}
