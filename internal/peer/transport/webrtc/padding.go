package webrtc

import "github.com/galewright/galewright/internal/wire"

// maxPaddingSize covers the differences between the datagrams of one frame: a byte of the division's remainder, and one of each
// of two numbers that grow longer. Without padding, most frames would need a second system call.
const maxPaddingSize = 3

// findSimilarSizes returns the end of the run of datagrams from start on that padding can give one size, and that size.
// It is the size of one of them, so the padding cannot exceed the route's MTU.
func findSimilarSizes(datagrams []wire.Datagram, start int) (end, size int) {
	minSize := len(datagrams[start].Bytes)
	for end = start; end < len(datagrams); end++ {
		next := len(datagrams[end].Bytes)
		if max(size, next)-min(minSize, next) > maxPaddingSize {
			break
		}
		minSize, size = min(minSize, next), max(size, next)
	}
	return end, size
}

// appendPadding extends an RTP packet by size bytes, at most maxPaddingSize, which its receiver removes (RFC 3550 section 5.1).
func appendPadding(packet []byte, size int) []byte {
	const paddingFlag = 1 << 5
	if size == 0 {
		return packet
	}
	packet[0] |= paddingFlag
	return append(append(packet, make([]byte, size-1)...), byte(size))
}
