package webrtc

import (
	"bytes"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/pion/rtcp"
	pion "github.com/pion/webrtc/v4"

	"github.com/galewright/galewright/internal/platform/wakeup"
	"github.com/galewright/galewright/internal/wire"
)

const (
	// dtlsApplicationData is the content type of the DTLS records that carry SCTP.
	dtlsApplicationData = 23
	// flushTimeout bounds the wait for SCTP to send one datagram. It passes only
	// if the other peer's receive window is full or the CPU is overloaded.
	flushTimeout = 20 * time.Millisecond
)

// datagramChannel writes to the data channel one datagram at a time.
//
// After any timeout, pion's SCTP sends as little as one packet each time its write
// loop is woken, whatever the congestion window, and the wake-ups of consecutive
// writes merge. The rest of a burst would wait for acknowledgements. Waiting until
// each datagram has left gives each its own wake-up. See journal/sctp-datagrams.md.
type datagramChannel struct {
	channel *pion.DataChannel
	// unsentSize is the size of the datagram that SCTP has accepted but not sent, or 0.
	unsentSize    atomic.Int64
	recordWritten wakeup.Signal
	timer         *time.Timer
}

func (c *datagramChannel) writeDatagram(datagram []byte) {
	c.unsentSize.Store(int64(len(datagram)))
	if c.channel.Send(datagram) != nil {
		return
	}
	for c.timer.Reset(flushTimeout); c.unsentSize.Load() != 0; {
		select {
		case <-c.recordWritten:
		case <-c.timer.C:
			return
		}
	}
}

// packetWritten releases writeDatagram when packet is large enough to hold its datagram.
func (c *datagramChannel) packetWritten(packet []byte) {
	size := c.unsentSize.Load()
	if packet[0] == dtlsApplicationData && size > 0 && int64(len(packet)) > size && c.unsentSize.CompareAndSwap(size, 0) {
		c.recordWritten.Notify()
	}
}

func (p *protocol) addDataChannel() (err error) {
	p.channel.timer = time.NewTimer(flushTimeout)
	p.channel.channel, err = p.connection.CreateDataChannel("datagrams", &pion.DataChannelInit{
		Negotiated: new(true), ID: new(uint16(0)), Ordered: new(false), MaxRetransmits: new(uint16(0)),
	})
	if err == nil {
		p.channel.channel.OnOpen(func() { p.failPath(fmt.Errorf("webrtc: data channel: %w", p.readDatagrams())) })
	}
	return err
}

// readDatagrams returns when the channel closes or a message exceeds wire.MaxDatagramSize.
func (p *protocol) readDatagrams() error {
	reader, err := p.channel.channel.Detach()
	if err != nil {
		return err
	}
	if _, open := p.core.Enter(); open {
		p.connected = true
		p.core.HandshakeCompleted()
		p.core.Leave()
	}
	buffer := make([]byte, wire.MaxDatagramSize)
	for {
		length, err := reader.Read(buffer)
		if err != nil {
			return err
		}
		if _, open := p.core.Enter(); open {
			p.core.DatagramReceived(wire.Datagram{Bytes: bytes.Clone(buffer[:length])})
			p.core.Leave()
		}
	}
}

func (p *protocol) SendDatagrams(_ time.Duration, datagrams []wire.Datagram) {
	for _, datagram := range datagrams {
		if datagram.ElidedSize > 0 {
			p.core.Fail(ErrElidedBytes)
			return
		}
		p.writes.push(func() { p.writeDatagram(datagram.Bytes) })
	}
}

func (p *protocol) writeDatagram(datagram []byte) {
	if p.sendsRTCPDatagrams {
		p.writeRTCP(&rtcp.ApplicationDefined{SSRC: p.audio.ssrc, Name: datagramName, Data: datagram})
	} else {
		p.channel.writeDatagram(datagram)
	}
}
