package udp

import (
	"time"

	"github.com/galewright/galewright/internal/peer/transport/driver"
	"github.com/galewright/galewright/internal/peer/transport/ice"
	"github.com/galewright/galewright/internal/peer/transport/media"
	"github.com/galewright/galewright/internal/platform/clock"
	"github.com/galewright/galewright/internal/platform/network/bundle"
	"github.com/galewright/galewright/internal/wire"
)

// maxBundleSize keeps a real datagram inside a TURN indication under an MTU of 1,500 bytes.
const maxBundleSize = 1380

// protocol implements [driver.Protocol].
type protocol struct {
	core *driver.Core
	// pending is the bundle being filled. It is empty between calls.
	pending []byte

	isClient, hasRemoteDescription bool
	// hasEarlyHello is set if flightClientHello overtook the remote description.
	hasEarlyHello bool
	// sentFlight is the number of the newest handshake flight sent.
	sentFlight                       byte
	connected                        bool
	retransmitAt, retransmitInterval time.Duration
}

func newProtocol(core *driver.Core, role wire.Role) driver.Protocol {
	return &protocol{core: core, isClient: role == wire.Role_FIELD, retransmitAt: clock.Never}
}

func (*protocol) FormatDescription(local ice.Description) string {
	return local.FormatCredentials() + local.FormatCandidates()
}

func (*protocol) Start(ice.Description) {}

func (*protocol) Close() {}

// addRecord appends a record that holds header and payload, after sending a bundle that is full.
func (p *protocol) addRecord(nominalSize int, header, payload []byte) {
	length := len(header) + len(payload)
	if len(p.pending)+bundle.RecordHeaderSize+length > maxBundleSize {
		p.flushBundle()
	}
	p.pending = bundle.AppendHeader(p.pending, min(nominalSize, bundle.MaxNominalSize), length)
	p.pending = append(append(p.pending, header...), payload...)
}

func (p *protocol) flushBundle() {
	if len(p.pending) > 0 {
		p.core.WritePacket(p.pending)
		p.pending = p.pending[:0]
	}
}

func (p *protocol) SendDatagrams(_ time.Duration, datagrams []wire.Datagram) {
	for _, datagram := range datagrams {
		p.addRecord(datagramOverhead+len(datagram.Bytes)+datagram.ElidedSize, []byte{kindDatagram}, datagram.Bytes)
	}
	p.flushBundle()
}

func (p *protocol) SendVideo(_ time.Duration, packets []media.Packet) {
	for index := range packets {
		packet := &packets[index]
		header := encodeVideoHeader(packet)
		p.addRecord(videoOverhead+len(packet.Payload)+packet.ElidedSize, header[:], packet.Payload)
	}
	p.flushBundle()
}

func (p *protocol) SendFeedback(_ time.Duration, feedback media.Feedback) {
	encoded := encodeFeedback(feedback)
	p.addRecord(feedbackOverhead+len(encoded), nil, encoded)
	p.flushBundle()
}

func (p *protocol) SendAudio(_ time.Duration, packet []byte, _ time.Duration) {
	p.addRecord(audioOverhead+len(packet), []byte{kindAudio}, packet)
	p.flushBundle()
}

func (p *protocol) PacketReceived(now time.Duration, packet []byte) {
	for record := range bundle.Records(packet) {
		switch {
		case len(record.Payload) == 0:
		case record.Payload[0]&kindMask == kindHandshake:
			p.flightReceived(now, record.Payload[0])
		case p.connected:
			// Like encrypted packets, records are useless before the handshake ends.
			p.recordReceived(record)
		}
	}
}

func (p *protocol) recordReceived(record bundle.Record) {
	body := record.Payload[1:]
	switch record.Payload[0] & kindMask {
	case kindDatagram:
		p.core.DatagramReceived(wire.Datagram{Bytes: body, ElidedSize: getElidedSize(record, body, datagramOverhead)})
	case kindVideo:
		if packet, valid := parseVideo(record); valid {
			p.core.VideoPacketReceived(packet)
		}
	case kindFeedback:
		p.core.FeedbackReceived(parseFeedback(record.Payload))
	case kindAudio:
		p.core.AudioReceived(body)
	}
}
