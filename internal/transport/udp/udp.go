// Package udp is the light transport of load tests. It is not encrypted and must
// not carry users' data.
//
// It shares ICE, TURN, pacing and repair with the webrtc transport. In place of
// DTLS, SRTP and SCTP it sends bundle records whose nominal sizes and handshake
// round trips equal theirs, so that one small datagram can stand for a whole frame.
package udp

import (
	"crypto/tls"

	"github.com/galewright/galewright/internal/clock"
	"github.com/galewright/galewright/internal/network"
	"github.com/galewright/galewright/internal/transport"
	"github.com/galewright/galewright/internal/transport/driver"
	"github.com/galewright/galewright/internal/transport/ice"
	"github.com/galewright/galewright/internal/wire"
)

// Transport implements [transport.Transport].
type Transport struct {
	// RelayTLS verifies turns: servers. Nil selects the system's roots.
	RelayTLS *tls.Config

	network network.Network
	clock   clock.Clock
}

// New returns a transport that opens its sockets on sockets and its timers on timeSource.
func New(sockets network.Network, timeSource clock.Clock) *Transport {
	return &Transport{network: sockets, clock: timeSource}
}

// OpenPath implements [transport.Transport].
func (t *Transport) OpenPath(role wire.Role, config *wire.PathConfig, handler transport.Handler) (transport.Path, error) {
	agentConfig := ice.Config{Network: t.network, TLS: t.RelayTLS, Role: role, Path: config}
	return driver.OpenPath(agentConfig, t.clock, handler, func(core *driver.Core) driver.Protocol {
		return &protocol{core: core, isClient: role == wire.Role_FIELD, retransmitAt: clock.Never}
	})
}
