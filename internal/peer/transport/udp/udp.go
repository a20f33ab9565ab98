// Package udp is the light transport of load tests. It is not encrypted and must
// not carry users' data.
//
// It shares ICE, TURN, pacing and repair with the webrtc transport. In place of
// DTLS, SRTP and SCTP it sends bundle records whose nominal sizes and handshake
// round trips equal theirs, so that one small datagram can stand for a whole frame.
package udp

import (
	"github.com/galewright/galewright/internal/peer/transport/driver"
	"github.com/galewright/galewright/internal/platform/clock"
	"github.com/galewright/galewright/internal/platform/network"
)

// New returns a transport that opens its sockets on sockets and its timers on timeSource.
func New(sockets network.Network, timeSource clock.Clock) *driver.Transport {
	return driver.NewTransport(sockets, timeSource, newProtocol)
}
