package webrtc

import (
	"net"
	"time"

	"github.com/galewright/galewright/internal/platform/wakeup"
)

const (
	sctpHeaderSize = 12
	// Chunk types of RFC 9260 and RFC 3758.
	chunkData       = 0
	chunkForwardTSN = 192
	// forwardTSNInterval is well under the retransmission timeout, and bounds the cost of these chunks to 4 kbit/s.
	forwardTSNInterval = 200 * time.Millisecond
)

// chunkFilter sits between SCTP and DTLS. It signals each packet with data,
// and drops surplus FORWARD-TSN chunks, which are cumulative.
//
// pion abandons an unreliable message as it sends it, so it answers every SACK with a FORWARD-TSN while anything is
// in flight, and the other peer answers that with a SACK. Each datagram starts another such loop, and none ends
// while datagrams keep flowing. See journal/sctp-datagrams.md.
type chunkFilter struct {
	net.Conn
	dataWritten      wakeup.Signal
	lastForwardTSNAt time.Time
}

// Write is called by one goroutine. pion never bundles data with control chunks.
func (f *chunkFilter) Write(packet []byte) (int, error) {
	switch packet[sctpHeaderSize] {
	case chunkData:
		defer f.dataWritten.Notify()
	case chunkForwardTSN:
		if time.Since(f.lastForwardTSNAt) < forwardTSNInterval {
			return len(packet), nil
		}
		f.lastForwardTSNAt = time.Now()
	}
	return f.Conn.Write(packet)
}
