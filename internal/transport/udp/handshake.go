package udp

import (
	"time"

	"github.com/galewright/galewright/internal/clock"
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

func (p *protocol) StartHandshake(now, retransmitInterval time.Duration) {
	p.retransmitInterval = retransmitInterval
	if p.isClient {
		p.sendFlight(now, flightClientHello)
	}
}

func (p *protocol) sendFlight(now time.Duration, flight byte) {
	p.sentFlight = flight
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

func (p *protocol) Deadline() time.Duration { return p.retransmitAt }

func (p *protocol) Advance(now time.Duration) { p.sendFlight(now, p.sentFlight) }
