// Package udp is the light transport of load tests. It is not encrypted and must
// not carry users' data.
//
// It shares ICE and TURN with the webrtc transport. Like that transport between two Go peers, it can send once
// it has the other peer's description. In place of SRTP packets it sends bundle records of the same
// nominal size, so that one small datagram can stand for a whole frame.
package udp

import (
	"strings"

	"github.com/galewright/galewright/internal/peer/transport"
	"github.com/galewright/galewright/internal/peer/transport/driver"
	"github.com/galewright/galewright/internal/platform/clock"
	"github.com/galewright/galewright/internal/platform/network"
	"github.com/galewright/galewright/internal/platform/network/bundle"
	"github.com/galewright/galewright/internal/wire"
)

const (
	// maxBundleSize keeps a real datagram inside a TURN indication under an MTU of 1,500 bytes.
	maxBundleSize = 1380
	// datagramOverhead is what webrtc adds to a datagram: an RTP header, the AES-GCM tag and the rollover counter.
	datagramOverhead = 12 + 16 + 4
)

// keyLineSizes holds the bytes that webrtc adds to the description of each role.
var keyLineSizes = map[wire.Role]int{wire.Role_EXPERT: 214, wire.Role_FIELD: 54}

// New returns a transport that opens its sockets on access and its timers on timeSource.
func New(access *network.Access, timeSource clock.Clock) *driver.Transport {
	return driver.NewTransport(access, timeSource, newProtocol)
}

// protocol implements [driver.Protocol].
type protocol struct {
	core *driver.Core
	role wire.Role
	// pending is the bundle being filled. It is empty between calls.
	pending []byte
}

func newProtocol(core *driver.Core, role wire.Role) (driver.Protocol, error) {
	return &protocol{core: core, role: role}, nil
}

func (p *protocol) FormatDescription() string {
	const prefix, suffix = "a=x-padding:", "\r\n"
	return prefix + strings.Repeat("0", keyLineSizes[p.role]-len(prefix+suffix)) + suffix
}

func (p *protocol) SetRemoteDescription(string) error {
	p.core.KeysEstablished(datagramOverhead)
	return nil
}

func (*protocol) RouteAuthenticated(transport.RouteID) {}

func (*protocol) CheckRoute(transport.RouteID) {}

func (*protocol) Close() {}

func (p *protocol) SendDatagrams(route transport.RouteID, datagrams []wire.Datagram, _ bool) {
	for _, datagram := range datagrams {
		if len(p.pending)+bundle.RecordHeaderSize+len(datagram.Bytes) > maxBundleSize {
			p.flushBundle(route)
		}
		nominalSize := min(datagramOverhead+len(datagram.Bytes)+datagram.ElidedSize, bundle.MaxNominalSize)
		p.pending = bundle.Append(p.pending, bundle.Record{NominalSize: nominalSize, Payload: datagram.Bytes})
	}
	p.flushBundle(route)
}

func (p *protocol) flushBundle(route transport.RouteID) {
	if len(p.pending) > 0 {
		p.core.WritePacket(route, p.pending)
		p.pending = p.pending[:0]
	}
}

func (p *protocol) PacketReceived(route transport.RouteID, packet []byte) {
	age := bundle.GetSpan(packet)
	for record := range bundle.Records(packet) {
		age -= record.Gap
		elidedSize := max(0, record.NominalSize-datagramOverhead-len(record.Payload))
		p.core.DatagramReceived(route, wire.Datagram{Bytes: record.Payload, ElidedSize: elidedSize, Age: age})
	}
}
