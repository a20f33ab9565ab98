package driver

import (
	"slices"
	"sync/atomic"

	"github.com/galewright/galewright/internal/peer/transport"
	"github.com/galewright/galewright/internal/peer/transport/ice"
	"github.com/galewright/galewright/internal/peer/transport/relaylink"
	"github.com/galewright/galewright/internal/platform/clock"
	"github.com/galewright/galewright/internal/platform/network"
	"github.com/galewright/galewright/internal/wire"
)

// ProtocolFactory returns the protocol of one end of a path.
type ProtocolFactory func(*Core, wire.Role) (Protocol, error)

// Transport implements [transport.Transport].
type Transport struct {
	// RelayTLS verifies turns: servers. Nil selects the system's roots.
	RelayTLS network.TLSSource

	access      *network.Access
	clock       clock.Clock
	newProtocol ProtocolFactory
}

// NewTransport returns a transport whose packets are encoded by the results of newProtocol.
func NewTransport(access *network.Access, timeSource clock.Clock, newProtocol ProtocolFactory) *Transport {
	return &Transport{access: access, clock: timeSource, newProtocol: newProtocol}
}

// OpenPath implements [transport.Transport].
func (t *Transport) OpenPath(
	role wire.Role, config *wire.PathConfig, handler transport.Handler,
) (transport.Path, error) {
	agentConfig := ice.Config{Access: t.access, TLS: t.RelayTLS, Role: role, Path: config, RouteCounter: new(atomic.Uint32)}
	core, err := t.openCore(agentConfig, handler)
	if err != nil {
		return nil, err
	}
	return path{core}, nil
}

// OpenRendezvous implements [transport.RendezvousOpener].
func (t *Transport) OpenRendezvous(urls []string, receive func([]byte)) transport.RendezvousLink {
	return relaylink.Open(relaylink.Config{Access: t.access, Clock: t.clock, TLS: t.RelayTLS, URLs: urls, Receive: receive})
}

func (t *Transport) openCore(config ice.Config, handler transport.Handler) (*Core, error) {
	core := &Core{
		clock: t.clock, role: config.Role, handler: handler, unpublishedSince: clock.Never, handshakeCheckAt: clock.Never,
		standby: standbyConnection{replaceAt: clock.Never},
	}
	if config.Path.Kind == wire.PathKind_RELAY && !config.IsStandby {
		standbyConfig := config
		standbyConfig.IsStandby = true
		core.standby.openCore = func(handler transport.Handler) (*Core, error) { return t.openCore(standbyConfig, handler) }
	}
	var err error
	if core.protocol, err = t.newProtocol(core, config.Role); err != nil {
		return nil, err
	}
	now, _ := core.LockIfOpen()
	defer core.mutex.Unlock()
	if core.agent, err = ice.NewAgent(now, config, core); err != nil {
		core.protocol.Close()
		return nil, err
	}
	// The timer does the first work, so that no event is delivered from inside this call.
	core.timerAt, core.timer = now, t.clock.AfterFunc(0, core.timerFired)
	return core, nil
}

// path is the engine's view of a core.
type path struct{ core *Core }

func (p path) SetRemoteDescription(payload []byte) {
	p.core.RunLocked(func() {
		if err := p.core.setRemoteDescription(payload); err != nil {
			p.core.Fail(err)
		}
	})
}

func isOutOfRange(datagram wire.Datagram) bool {
	return len(datagram.Bytes) == 0 || len(datagram.Bytes) > wire.MaxDatagramSize
}

// SendDatagrams drops empty datagrams and those over wire.MaxDatagramSize.
func (p path) SendDatagrams(route transport.RouteID, datagrams []wire.Datagram) {
	if slices.ContainsFunc(datagrams, isOutOfRange) {
		datagrams = slices.DeleteFunc(slices.Clone(datagrams), isOutOfRange)
	}
	p.core.RunLocked(func() {
		if p.core.state == stateConnected && p.core.findRoute(route) >= 0 {
			p.core.agent.RunBatch(route, func(isCombined bool) { p.core.protocol.SendDatagrams(route, datagrams, isCombined) })
		}
	})
	if standby := p.core.standby.core.Load(); standby != nil {
		path{standby}.SendDatagrams(route, datagrams)
	}
}

func (p path) CheckRoute(route transport.RouteID) {
	p.core.RunLocked(func() {
		p.core.agent.CheckRoute(p.core.now, route)
		if p.core.state == stateConnected && p.core.findRoute(route) >= 0 {
			p.core.protocol.CheckRoute(route)
		}
	})
	if standby := p.core.standby.core.Load(); standby != nil {
		path{standby}.CheckRoute(route)
	}
}

// RequestStreams implements [transport.StreamOpener].
func (p path) RequestStreams(uplink string) {
	p.core.RunLocked(func() { p.core.agent.RequestStreams(p.core.now, uplink) })
}

func (p path) Close() { p.core.RunLocked(func() { p.core.state = stateClosing }) }
