package udp

import (
	"time"

	"github.com/galewright/galewright/internal/peer/transport/driver"
	"github.com/galewright/galewright/internal/platform/clock"
)

// The handshake imitates the four flights of DTLS 1.2 without a cookie exchange.
// The field peer is the client and repeats its flight until the next one arrives.
const (
	flightClientHello = 1 + iota
	flightServerHello
	flightClientFinished
	flightServerFinished
)

// flightSizes holds the size of each flight with ECDSA P-256 certificates.
var flightSizes = [...]int{flightClientHello: 160, flightServerHello: 650, flightClientFinished: 560, flightServerFinished: 75}

// SetRemoteDescription lets the server answer, as DTLS needs the client's fingerprint.
func (p *protocol) SetRemoteDescription(now time.Duration, _ string) {
	p.hasRemoteDescription = true
	if p.hasEarlyHello {
		p.flightReceived(now, flightClientHello)
	}
}

func (p *protocol) RouteSelected(now time.Duration) {
	if p.isClient && p.sentFlight == 0 {
		p.sendFlight(now, flightClientHello)
	}
}

func (p *protocol) sendFlight(now time.Duration, flight byte) {
	p.retransmitInterval *= 2
	if flight != p.sentFlight {
		p.sentFlight, p.retransmitInterval = flight, driver.HandshakeRetryInterval
	}
	p.addRecord(flightSizes[flight], []byte{kindHandshake | flight}, nil)
	p.flushBundle()
	if p.isClient {
		p.retransmitAt = now + p.retransmitInterval
	}
}

func (p *protocol) flightReceived(now time.Duration, flight byte) {
	fromClient := flight%2 == 1
	if flight > flightServerFinished || fromClient == p.isClient {
		return
	}
	if !p.hasRemoteDescription {
		p.hasEarlyHello = true
		return
	}
	if repeated := fromClient && flight+1 == p.sentFlight; flight != p.sentFlight+1 && !repeated {
		return
	}
	if flight < flightServerFinished {
		p.sendFlight(now, flight+1)
	}
	if flight >= flightClientFinished {
		p.connected, p.retransmitAt = true, clock.Never
		p.core.HandshakeCompleted()
	}
}

func (p *protocol) GetDeadline() time.Duration { return p.retransmitAt }

func (p *protocol) Advance(now time.Duration) { p.sendFlight(now, p.sentFlight) }
