package webrtc

import (
	"bytes"
	"time"

	"github.com/pion/interceptor/pkg/twcc"
	"github.com/pion/rtcp"
	"github.com/pion/rtp"
	"github.com/pion/rtp/codecs"
	"github.com/pion/transport/v5/packetio"

	"github.com/galewright/galewright/internal/peer/transport/media"
	"github.com/galewright/galewright/internal/platform/clock"
	"github.com/galewright/galewright/internal/wire"
)

const (
	// feedbackSSRC identifies the sender of feedback. Browsers use the same value on a receive-only stream.
	feedbackSSRC = 1
	// arrivalFeedbackInterval is the period of the transport-wide feedback, without
	// which a browser's encoder stays at its start rate.
	arrivalFeedbackInterval = 50 * time.Millisecond
)

// reception is what a browser's sender is told about its video stream.
type reception struct {
	ssrc                           uint32
	firstSequence, highestSequence int64
	packetCount                    int64
	// arrivals is nil until a packet has a transport-wide sequence number.
	arrivals   *twcc.Recorder
	feedbackAt time.Duration
}

func (r *reception) recordPacket(now time.Duration, header *rtp.Header, sequenceExtensionID uint8) {
	if r.packetCount == 0 {
		r.ssrc, r.firstSequence, r.highestSequence = header.SSRC, int64(header.SequenceNumber), int64(header.SequenceNumber)
	}
	r.packetCount++
	r.highestSequence = max(r.highestSequence, media.UnwrapSequence(header.SequenceNumber, r.highestSequence))

	var extension rtp.TransportCCExtension
	if extension.Unmarshal(header.GetExtension(sequenceExtensionID)) != nil {
		return
	}
	if r.arrivals == nil {
		r.arrivals = twcc.NewRecorder(feedbackSSRC)
	}
	r.arrivals.Record(r.ssrc, extension.TransportSequence, now.Microseconds())
	r.feedbackAt = min(r.feedbackAt, now+arrivalFeedbackInterval)
}

// answerSenderReport returns the report from which the sender computes its round trip.
func (r *reception) answerSenderReport(report *rtcp.SenderReport) *rtcp.ReceiverReport {
	return &rtcp.ReceiverReport{SSRC: feedbackSSRC, Reports: []rtcp.ReceptionReport{{
		SSRC:               r.ssrc,
		TotalLost:          uint32(max(0, r.highestSequence-r.firstSequence+1-r.packetCount)),
		LastSequenceNumber: uint32(r.highestSequence),
		LastSenderReport:   uint32(report.NTPTime >> 16),
	}}}
}

func (p *protocol) GetDeadline() time.Duration { return p.reception.feedbackAt }

func (p *protocol) Advance(time.Duration) {
	p.reception.feedbackAt = clock.Never
	for _, feedback := range p.reception.arrivals.BuildFeedbackPacket() {
		p.sendRTCP(feedback)
	}
}

// mediaPacketDecrypted runs on pion's goroutines, which reuse packet afterwards.
func (p *protocol) mediaPacketDecrypted(kind packetio.BufferPacketType, packet []byte) {
	now, open := p.core.Enter()
	if !open {
		return
	}
	defer p.core.Leave()
	if kind == packetio.RTPBufferPacket {
		p.handleRTP(now, bytes.Clone(packet))
	} else {
		p.handleRTCP(bytes.Clone(packet))
	}
}

func (p *protocol) handleRTP(now time.Duration, encoded []byte) {
	var packet rtp.Packet
	if packet.Unmarshal(encoded) != nil {
		return
	}
	switch packet.PayloadType {
	case p.formats.audioPayloadType:
		if len(packet.Payload) > 0 {
			p.core.AudioReceived(packet.Payload)
		}
	case p.formats.videoPayloadType:
		p.reception.recordPacket(now, &packet.Header, p.formats.sequenceExtensionID)
		p.core.VideoPacketReceived(parseVideo(&packet))
	}
}

// parseVideo returns padding for a packet without VP8 data, such as a browser's bandwidth probe.
func parseVideo(packet *rtp.Packet) media.Packet {
	var descriptor codecs.VP8Packet
	payload, err := descriptor.Unmarshal(packet.Payload)
	if err != nil {
		return media.Packet{Sequence: packet.SequenceNumber}
	}
	return media.Packet{
		Sequence: packet.SequenceNumber, Timestamp: packet.Timestamp, Payload: payload,
		First: descriptor.S == 1 && descriptor.PID == 0, Last: packet.Marker,
	}
}

func (p *protocol) handleRTCP(encoded []byte) {
	// A malformed packet yields no packets.
	packets, _ := rtcp.Unmarshal(encoded)
	for _, packet := range packets {
		switch packet := packet.(type) {
		case *rtcp.TransportLayerNack:
			var missing []uint16
			for _, pair := range packet.Nacks {
				missing = append(missing, pair.PacketList()...)
			}
			p.core.FeedbackReceived(media.Feedback{Missing: missing})
		case *rtcp.PictureLossIndication:
			p.core.FeedbackReceived(media.Feedback{PictureLost: true})
		case *rtcp.ApplicationDefined:
			if packet.Name == parityName {
				p.core.VideoPacketReceived(media.Packet{Parity: true, Payload: packet.Data})
			} else if packet.Name == datagramName && len(packet.Data) <= wire.MaxDatagramSize {
				p.core.DatagramReceived(wire.Datagram{Bytes: packet.Data})
			}
		case *rtcp.SenderReport:
			if packet.SSRC == p.reception.ssrc {
				p.sendRTCP(p.reception.answerSenderReport(packet))
			}
		}
	}
}
