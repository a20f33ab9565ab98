package webrtc

import "bytes"

// checkpointInterval is half of the longest gap, in packets, across which an SRTP receiver infers the right index
// from the 16-bit sequence number (RFC 3711 section 3.3.1).
const checkpointInterval = 1 << 14

// checkpointList advances a browser's SRTP index across a gap of any length. A checkpoint is an encrypted lane probe,
// of which there is one in every checkpointInterval packets. Resending its ciphertext reuses no nonce for other data.
type checkpointList struct {
	// packets holds the checkpoints that the browser may lack, oldest first.
	packets     [][]byte
	resendIndex int
}

func (l *checkpointList) addPacket(packet []byte) { l.packets = append(l.packets, bytes.Clone(packet)) }

// handleAnswer removes the oldest checkpoint. An answer names none, but replay protection lets the browser answer each
// only once, so after n answers its index has reached the nth.
func (l *checkpointList) handleAnswer() {
	if len(l.packets) > 0 {
		l.packets, l.resendIndex = l.packets[1:], max(l.resendIndex-1, 0)
	}
}

// takeNextPacket returns the checkpoints in rotation, or nil if there is none.
func (l *checkpointList) takeNextPacket() []byte {
	if len(l.packets) == 0 {
		return nil
	}
	index := l.resendIndex % len(l.packets)
	l.resendIndex = index + 1
	return l.packets[index]
}
