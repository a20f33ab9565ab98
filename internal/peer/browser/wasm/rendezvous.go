//go:build js && wasm

package main

import (
	"strings"

	"github.com/galewright/galewright/internal/peer/engine/rendezvous"
)

func (p *peer) listRendezvousMethods() methodTable {
	return methodTable{"rendezvousPacketReceived": func(c call) {
		p.engine.HandleRendezvousPacket(c.now, rendezvous.LinkID(c.arguments[0].Int()), importBytes(c.arguments[1]))
	}}
}

func (p *peer) OpenRendezvous(id rendezvous.LinkID, urls []string) {
	p.host.Call("openRendezvous", uint32(id), exportList(urls, strings.Clone))
}

func (p *peer) SendRendezvous(id rendezvous.LinkID, packet []byte) {
	p.host.Call("sendRendezvous", uint32(id), exportBytes(packet))
}

func (p *peer) CloseRendezvous(id rendezvous.LinkID) { p.host.Call("closeRendezvous", uint32(id)) }
