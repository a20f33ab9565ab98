package wsloop

import (
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// maxAcknowledgementDelay exceeds the kernel's longest delay of an ACK, 200 ms.
const maxAcknowledgementDelay = 250 * time.Millisecond

// acknowledgementDelayer keeps delayed ACKs on, so that an answer carries its request's ACK.
// Linux turns them off whenever one times out, which is after every message without an answer.
type acknowledgementDelayer struct {
	// roundReads holds the streams that were read in the current round.
	roundReads []*descriptorStream
	// recent holds those that got no answer in their round since rotatedAt, and earlier those of the period before.
	recent, earlier []*descriptorStream
	rotatedAt       time.Time
}

func (d *acknowledgementDelayer) recordRead(stream *descriptorStream) {
	d.roundReads, stream.isUnanswered = append(d.roundReads, stream), true
}

func (d *acknowledgementDelayer) beginRound(now time.Time) {
	for _, stream := range d.roundReads {
		if stream.isUnanswered {
			d.recent = append(d.recent, stream)
		}
	}
	clear(d.roundReads)
	if d.roundReads = d.roundReads[:0]; now.Sub(d.rotatedAt) < maxAcknowledgementDelay {
		return
	}
	for _, stream := range d.earlier {
		if !stream.isClosed {
			enableDelayedAcknowledgements(stream.descriptor)
		}
	}
	clear(d.earlier)
	d.earlier, d.recent, d.rotatedAt = d.recent, d.earlier[:0], now
}

// enableDelayedAcknowledgements makes a raw call, like tcp.TransferBytes. A failure costs one packet.
func enableDelayedAcknowledgements(descriptor int) {
	var isQuick int32
	_, _, _ = unix.RawSyscall6(unix.SYS_SETSOCKOPT, uintptr(descriptor), unix.IPPROTO_TCP, unix.TCP_QUICKACK,
		uintptr(unsafe.Pointer(&isQuick)), unsafe.Sizeof(isQuick), 0)
}
