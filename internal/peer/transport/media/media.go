// Package media packetizes, paces, repairs and reassembles video frames.
//
// It has no I/O, goroutines or clock: a transport passes in packets and the
// time, and encodes the returned packets in its own wire format. The repair
// options and their costs are compared in journal/video-repair.md.
package media

import "time"

const (
	// MaxPayloadSize is the number of frame bytes in one packet. With the headers
	// of parity, SRTP, TURN and IPv6, a packet stays under an MTU of 1,280 bytes.
	MaxPayloadSize = 1140
	// ClockRate is the frequency of Packet.Timestamp in Hz, as for video in RTP.
	ClockRate = 90_000
	// MaxRequestCount is the largest number of sequence numbers in one NACK.
	// A longer gap costs more to retransmit than a keyframe does.
	MaxRequestCount = 256

	// defaultRoundTrip applies until the first measurement.
	defaultRoundTrip = 100 * time.Millisecond
	// minRepairWindow equals the age up to which a frame is fresh.
	minRepairWindow = time.Second
	// keyframeRequestMargin is added to the round trip to get the minimum interval
	// between keyframe requests. It covers encoding and sending the keyframe.
	keyframeRequestMargin = 300 * time.Millisecond
)

// Packet is a part of a frame, or the parity of a group of such parts.
// A packet without payload, elided bytes or flags is padding.
type Packet struct {
	Payload []byte
	// ElidedSize is the number of payload bytes that a byte-scaled load test leaves out.
	ElidedSize int
	// Timestamp is the capture time in units of 1/ClockRate.
	Timestamp uint32
	Sequence  uint16
	// First and Last mark the boundaries of a frame.
	First, Last bool
	// Parity marks a packet of which only Payload and ElidedSize are meaningful.
	Parity bool
}

func (p *Packet) getNominalSize() int { return len(p.Payload) + p.ElidedSize }

// Feedback is a repair request from the receiver to the sender.
type Feedback struct {
	// Missing lists the sequence numbers to retransmit, in ascending order.
	Missing []uint16
	// PictureLost asks for a keyframe.
	PictureLost bool
}

// UnwrapSequence returns the number nearest to reference whose low 16 bits are sequence.
func UnwrapSequence(sequence uint16, reference int64) int64 {
	return reference + int64(int16(sequence-uint16(reference)))
}

// getRepairWindow returns how long a lost packet is worth repairing. On a long
// path it allows two requests, because a keyframe would arrive no sooner.
func getRepairWindow(roundTrip time.Duration) time.Duration {
	return max(minRepairWindow, roundTrip*5/2)
}

// keyframeRequest holds a pending keyframe request, and suppresses further ones
// while the keyframe that answers the previous one can still be in flight.
type keyframeRequest struct {
	pending   bool
	allowedAt time.Duration
}

func (k *keyframeRequest) raise(now, roundTrip time.Duration) {
	if now >= k.allowedAt {
		k.pending = true
		k.allowedAt = now + roundTrip + keyframeRequestMargin
	}
}

func (k *keyframeRequest) take() bool {
	pending := k.pending
	k.pending = false
	return pending
}
