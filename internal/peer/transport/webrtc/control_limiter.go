package webrtc

import "time"

// Sizes of a DTLS record with AES-GCM (37 bytes) that holds an SCTP packet
// (12 bytes) with one control chunk. The smallest record with data has 69 bytes.
const (
	forwardTSNRecordSize = 37 + 12 + 8
	// interleavedForwardTSNRecordSize applies between two pion peers. A SACK
	// without gaps has the same size, and is as redundant.
	interleavedForwardTSNRecordSize = 37 + 12 + 16
)

// controlInterval is the shortest time between such records. It is well under
// the retransmission timeout, and bounds their cost to 4 kbit/s.
const controlInterval = 200 * time.Millisecond

// controlLimiter drops surplus SCTP control packets, which are cumulative.
//
// pion abandons an unreliable message as it sends it, so it answers every SACK
// with a FORWARD-TSN while anything is in flight, and the other peer answers that
// with a SACK. Each datagram starts another such loop, and none ends while
// datagrams keep flowing. See journal/sctp-datagrams.md.
type controlLimiter struct{ allowedAt time.Duration }

// allowsPacket leaves a browser's SACKs alone, because its congestion window grows by them.
func (l *controlLimiter) allowsPacket(now time.Duration, packet []byte, remoteIsNative bool) bool {
	limitedSize := forwardTSNRecordSize
	if remoteIsNative {
		limitedSize = interleavedForwardTSNRecordSize
	}
	if len(packet) != limitedSize || packet[0] != dtlsApplicationData {
		return true
	}
	if now < l.allowedAt {
		return false
	}
	l.allowedAt = now + controlInterval
	return true
}
