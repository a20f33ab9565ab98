package udp

import (
	"encoding/binary"

	"github.com/galewright/galewright/internal/peer/transport/media"
	"github.com/galewright/galewright/internal/platform/network/bundle"
)

// The first byte of a record has its kind in the high four bits and flags in the low four.
const (
	// kindHandshake has the flight number as its flags and no body.
	kindHandshake = 0x00
	kindDatagram  = 0x10
	// kindVideo has a 16-bit sequence number before the payload.
	kindVideo = 0x20
	// kindFeedback has one 16-bit sequence number per missing packet.
	kindFeedback = 0x30
	kindAudio    = 0x40
	kindMask     = 0xf0

	flagFirst       = 0x01
	flagLast        = 0x02
	flagParity      = 0x04
	flagPictureLost = 0x01
)

// Bytes that the webrtc transport adds to a payload, and that nominal sizes therefore include.
const (
	// datagramOverhead is an RTCP APP header, the SRTCP index and the AES-GCM tag.
	datagramOverhead = 12 + 4 + 16
	// audioOverhead is an RTP header and the AES-GCM tag of SRTP.
	audioOverhead = 12 + 16
	// videoOverhead adds the VP8 payload descriptor.
	videoOverhead = audioOverhead + 1
	// feedbackOverhead is an RTCP feedback header, the SRTCP index and the tag.
	feedbackOverhead = 12 + 4 + 16
)

// getElidedSize returns how many bytes of payload the sender of record left out.
func getElidedSize(record bundle.Record, payload []byte, overhead int) int {
	return max(0, record.NominalSize-overhead-len(payload))
}

func encodeVideoHeader(packet *media.Packet) [3]byte {
	header := [3]byte{kindVideo, byte(packet.Sequence >> 8), byte(packet.Sequence)}
	if packet.First {
		header[0] |= flagFirst
	}
	if packet.Last {
		header[0] |= flagLast
	}
	if packet.Parity {
		header[0] |= flagParity
	}
	return header
}

func parseVideo(record bundle.Record) (packet media.Packet, valid bool) {
	if len(record.Payload) < 3 {
		return media.Packet{}, false
	}
	flags, payload := record.Payload[0], record.Payload[3:]
	return media.Packet{
		Sequence: binary.BigEndian.Uint16(record.Payload[1:]),
		First:    flags&flagFirst != 0, Last: flags&flagLast != 0, Parity: flags&flagParity != 0,
		Payload: payload, ElidedSize: getElidedSize(record, payload, videoOverhead),
	}, true
}

func encodeFeedback(feedback media.Feedback) []byte {
	encoded := []byte{kindFeedback}
	if feedback.PictureLost {
		encoded[0] |= flagPictureLost
	}
	for _, sequence := range feedback.Missing {
		encoded = binary.BigEndian.AppendUint16(encoded, sequence)
	}
	return encoded
}

func parseFeedback(encoded []byte) media.Feedback {
	feedback := media.Feedback{PictureLost: encoded[0]&flagPictureLost != 0}
	for rest := encoded[1:]; len(rest) >= 2 && len(feedback.Missing) < media.MaxRequestCount; rest = rest[2:] {
		feedback.Missing = append(feedback.Missing, binary.BigEndian.Uint16(rest))
	}
	return feedback
}
