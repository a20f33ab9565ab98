// Package webrtc is the production transport. Each datagram is the payload of one SRTP packet, encrypted end to end.
//
// With a browser, the keys come from DTLS, and a data channel is the fallback. Two peers that run this package
// agree on their keys inside their descriptions, which takes no round trip and no goroutine. See docs/transport.md.
package webrtc

import (
	"errors"
	"sync"

	"github.com/galewright/galewright/internal/peer/transport/driver"
	"github.com/galewright/galewright/internal/platform/clock"
	"github.com/galewright/galewright/internal/platform/network"
	"github.com/galewright/galewright/internal/wire"
)

// Errors that end a path.
var (
	ErrConnectionFailed = errors.New("webrtc: the DTLS handshake failed or the other peer closed the connection")
	ErrElidedBytes      = errors.New("webrtc: ElidedSize must be 0, because this transport sends every byte")
)

// New returns a transport that opens its sockets on access and its timers on timeSource.
func New(access *network.Access, timeSource clock.Clock) *driver.Transport {
	getCertificate := sync.OnceValues(generateCertificate)
	return driver.NewTransport(access, timeSource, func(core *driver.Core, role wire.Role) (driver.Protocol, error) {
		certificate, err := getCertificate()
		if err != nil {
			return nil, err
		}
		return newProtocol(core, role, certificate)
	})
}
