package webrtc

import (
	"slices"
	"time"

	"github.com/pion/rtcp"
	"github.com/pion/rtp"
	pion "github.com/pion/webrtc/v4"

	"github.com/galewright/galewright/internal/peer/transport/media"
)

const (
	// parityName identifies the RTCP APP packets that carry parity. Outside RTP,
	// parity takes no sequence number of the video stream and needs no stream of its own.
	parityName = "GWFP"
	// datagramName identifies those that carry a datagram, under the SSRC of the audio stream.
	datagramName = "GWDG"
	// vp8StartOfPartition is the S bit of the VP8 payload descriptor (RFC 7741 section 4.2).
	vp8StartOfPartition = 0x10
	// senderReportInterval is the period of the reports by which a browser aligns audio and video.
	senderReportInterval = time.Second
	// ntpEpochOffset is the number of seconds from 1900 to 1970.
	ntpEpochOffset = 2_208_988_800
)

// track is an outgoing RTP stream. It implements [pion.TrackLocal].
type track struct {
	kind   pion.RTPCodecType
	codec  pion.RTPCodecParameters
	ssrc   uint32
	writer pion.TrackLocalWriter

	packetCount, octetCount uint32
	reportAt                time.Duration
	// audioTimestamp is the timestamp of the next audio packet.
	audioTimestamp uint32
}

func (t *track) ID() string                        { return t.kind.String() }
func (*track) RID() string                         { return "" }
func (*track) StreamID() string                    { return "galewright" }
func (t *track) Kind() pion.RTPCodecType           { return t.kind }
func (*track) Unbind(pion.TrackLocalContext) error { return nil }

// Bind takes the first codec, as only one of each kind is registered.
func (t *track) Bind(binding pion.TrackLocalContext) (pion.RTPCodecParameters, error) {
	if len(binding.CodecParameters()) == 0 {
		return pion.RTPCodecParameters{}, pion.ErrUnsupportedCodec
	}
	t.codec, t.ssrc, t.writer = binding.CodecParameters()[0], uint32(binding.SSRC()), binding.WriteStream()
	return t.codec, nil
}

// writePacket treats an error as packet loss; a closed connection is reported by its state.
func (t *track) writePacket(header rtp.Header, payload []byte) {
	if t.writer == nil {
		return
	}
	header.Version, header.SSRC, header.PayloadType = 2, t.ssrc, uint8(t.codec.PayloadType)
	t.packetCount++
	t.octetCount += uint32(len(payload))
	_, _ = t.writer.WriteRTP(&header, payload)
}

// writeRTCP treats errors as track.writePacket does.
func (p *protocol) writeRTCP(packets ...rtcp.Packet) { _ = p.connection.WriteRTCP(packets) }

func (p *protocol) writeDueSenderReport(now time.Duration, reported *track, timestamp uint32) {
	if p.remoteIsNative || now < reported.reportAt {
		return
	}
	reported.reportAt = now + senderReportInterval
	// Only differences matter to the receiver, so the monotonic clock stands in for the date.
	ntpTime := uint64(now/time.Second+ntpEpochOffset)<<32 | uint64(now%time.Second)<<32/uint64(time.Second)
	p.writeRTCP(&rtcp.SenderReport{
		SSRC: reported.ssrc, NTPTime: ntpTime, RTPTime: timestamp, PacketCount: reported.packetCount, OctetCount: reported.octetCount,
	})
}

func (p *protocol) SendVideo(now time.Duration, packets []media.Packet) {
	if packets[0].ElidedSize > 0 {
		p.core.Fail(ErrElidedBytes)
		return
	}
	packets = slices.Clone(packets)
	p.writes.push(func() { p.writeVideo(now, packets) })
}

func (p *protocol) writeVideo(now time.Duration, packets []media.Packet) {
	payload := make([]byte, 0, 1+media.MaxPayloadSize)
	for _, packet := range packets {
		if packet.Parity {
			if p.remoteIsNative {
				p.writeRTCP(&rtcp.ApplicationDefined{SSRC: p.video.ssrc, Name: parityName, Data: packet.Payload})
			}
			continue
		}
		payload = append(append(payload[:0], 0), packet.Payload...)
		if packet.First {
			payload[0] = vp8StartOfPartition
			p.writeDueSenderReport(now, &p.video, packet.Timestamp)
		}
		p.video.writePacket(rtp.Header{SequenceNumber: packet.Sequence, Timestamp: packet.Timestamp, Marker: packet.Last}, payload)
	}
}

func (p *protocol) SendAudio(now time.Duration, packet []byte, duration time.Duration) {
	p.writes.push(func() {
		p.writeDueSenderReport(now, &p.audio, p.audio.audioTimestamp)
		p.audio.writePacket(rtp.Header{SequenceNumber: uint16(p.audio.packetCount), Timestamp: p.audio.audioTimestamp}, packet)
		p.audio.audioTimestamp += uint32(duration * opusClockRate / time.Second)
	})
}

func (p *protocol) SendFeedback(_ time.Duration, feedback media.Feedback) {
	var packets []rtcp.Packet
	if len(feedback.Missing) > 0 {
		packets = append(packets, &rtcp.TransportLayerNack{
			SenderSSRC: feedbackSSRC, MediaSSRC: p.reception.ssrc, Nacks: rtcp.NackPairsFromSequenceNumbers(feedback.Missing),
		})
	}
	if feedback.PictureLost {
		packets = append(packets, &rtcp.PictureLossIndication{SenderSSRC: feedbackSSRC, MediaSSRC: p.reception.ssrc})
	}
	p.sendRTCP(packets...)
}

// sendRTCP is writeRTCP for callers that hold the core's lock.
func (p *protocol) sendRTCP(packets ...rtcp.Packet) {
	p.writes.push(func() { p.writeRTCP(packets...) })
}
