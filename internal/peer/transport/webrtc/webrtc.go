// Package webrtc is the production transport: one pion PeerConnection per path,
// encrypted end to end. The other peer may be a browser.
//
// A description is complete SDP text. The expert offers VP8 video (receive only),
// Opus audio, and one negotiated data channel with id 0 that is unordered and
// never retransmits. Each frame's payload is followed by its [wire.FrameHeader].
// Two peers that run this package exchange datagrams in SRTCP instead.
//
// pion runs on one virtual socket with one remote address. Below it, package ice
// chooses the real addresses, so migration and TURN over TLS need no ICE restart.
package webrtc

import (
	"errors"

	"github.com/galewright/galewright/internal/peer/transport/driver"
	"github.com/galewright/galewright/internal/platform/clock"
	"github.com/galewright/galewright/internal/platform/network"
)

// Errors that end a path.
var (
	ErrConnectionFailed = errors.New("webrtc: the DTLS handshake failed or the other peer closed the connection")
	ErrElidedBytes      = errors.New("webrtc: ElidedSize must be 0, because this transport sends every byte")
)

// New returns a transport that opens its sockets on sockets and its timers on timeSource.
func New(sockets network.Network, timeSource clock.Clock) *driver.Transport {
	return driver.NewTransport(sockets, timeSource, newProtocol)
}
