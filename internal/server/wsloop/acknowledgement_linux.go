package wsloop

import (
	"time"

	"golang.org/x/sys/unix"
)

// maxAcknowledgementDelay exceeds the kernel's longest delay of an ACK, 200 ms.
const maxAcknowledgementDelay = 250 * time.Millisecond

// acknowledgementDelayer keeps delayed ACKs on, so that an answer carries its request's ACK.
// Linux turns them off whenever one times out, which is after every message without an answer.
type acknowledgementDelayer struct {
	now time.Time
	// reads is ordered by time.
	reads []recentRead
}

type recentRead struct {
	stream *descriptorStream
	readAt time.Time
}

func (d *acknowledgementDelayer) recordRead(stream *descriptorStream) {
	d.reads, stream.readAt = append(d.reads, recentRead{stream, d.now}), d.now
}

// recordWrite notes an answer in the round of its request. That ACK cannot time out.
func (d *acknowledgementDelayer) recordWrite(stream *descriptorStream) {
	if stream.readAt.Equal(d.now) {
		stream.answeredAt = d.now
	}
}

func (d *acknowledgementDelayer) advanceTime(now time.Time) {
	for d.now = now; len(d.reads) > 0 && now.Sub(d.reads[0].readAt) >= maxAcknowledgementDelay; d.reads = d.reads[1:] {
		if stream := d.reads[0].stream; !stream.isClosed && !stream.answeredAt.Equal(d.reads[0].readAt) {
			_ = unix.SetsockoptInt(
				stream.descriptor, unix.IPPROTO_TCP, unix.TCP_QUICKACK, 0,
			) // A failure costs one packet.
		}
	}
}
