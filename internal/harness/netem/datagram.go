package netem

import (
	"time"

	"github.com/galewright/galewright/internal/platform/network/bundle"
)

const (
	// udpHeaderSize is the size of the IPv4 and UDP headers.
	udpHeaderSize = 28
	// A bundle of at most maxMergedSize nominal bytes that follows another within
	// mergeWindow shares its real datagram. That delays the other by 2 ms at 1 Mbit/s.
	maxMergedSize = 256
	mergeWindow   = 200 * time.Microsecond
	// maxDatagramSize fits an MTU of 1,500 bytes.
	maxDatagramSize = 1500 - udpHeaderSize
)

// sendDatagram passes a UDP datagram through the pipe and returns its nominal size.
// Each record of a bundle is admitted as a packet of its own; those that arrive in
// order travel as one datagram. The pipe owns sent.data afterwards.
func (p *pipe) sendDatagram(now time.Duration, sent packet) (nominalSize int) {
	wrapper, payload := unwrapDatagram(sent.data)
	if !bundle.IsValid(payload) {
		sent.size = udpHeaderSize + len(sent.data)
		p.sendPacket(now, sent)
		return sent.size
	}
	headerSize := udpHeaderSize + len(sent.data) - len(payload)
	survivors := bundle.Filter(payload, func(record bundle.Record) bool {
		single := sent
		single.size = headerSize + record.NominalSize
		nominalSize += single.size
		result := p.admitPacket(now, &single)
		if result.delayedCount > 0 {
			single.data = wrapper.wrapPayload(bundle.Append(nil, record.NominalSize, record.Payload))
			p.enqueueDelayed(now, single, result.delayedCount)
		}
		if result.inOrder {
			sent.size += single.size
		}
		return result.inOrder
	})
	if len(survivors) == 0 || p.mergeIntoTail(now, &sent, wrapper, survivors) {
		return nominalSize
	}
	if len(survivors) < len(payload) {
		sent.data = wrapper.wrapPayload(survivors)
	}
	p.enqueue(now, sent, 0)
	return nominalSize
}

// mergeIntoTail appends the admitted records of sent to the newest datagram in the pipe, if it can.
func (p *pipe) mergeIntoTail(now time.Duration, sent *packet, wrapper turnWrapper, records []byte) bool {
	tail := p.tail
	if sent.sender == nil || sent.size > maxMergedSize || p.head == nil || now-tail.enqueuedAt > mergeWindow {
		return false
	}
	isSameFlow := tail.sender == sent.sender && tail.remote == sent.remote
	if !isSameFlow || tail.extraDelay > 0 || tail.dropped || len(tail.data)+len(records) > maxDatagramSize {
		return false
	}
	tailWrapper, tailRecords := unwrapDatagram(tail.data)
	if tailWrapper != wrapper || !bundle.IsValid(tailRecords) {
		return false
	}
	tail.data = wrapper.wrapPayload(append(tailRecords, records[1:]...))
	tail.size += sent.size
	tail.departureLevel, tail.departure = p.emptyLevel, max(now, p.service.findInstant(p.emptyLevel))
	if tail == p.head {
		p.scheduleHead()
	}
	return true
}
