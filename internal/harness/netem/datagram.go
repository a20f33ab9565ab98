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
func (p pipe) sendDatagram(now time.Duration, sent packet) (nominalSize int) {
	sent.sentAt = now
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
		if result.DelayedCount > 0 {
			single.data = wrapper.wrapPayload(bundle.Append(nil, record.NominalSize, record.Payload))
			p.enqueueDelayed(now, single, result.DelayedCount)
		}
		if result.InOrder {
			sent.size += single.size
		}
		return result.InOrder
	})
	merge := func(tail *packet) bool { return tail.appendRecords(&sent, wrapper, survivors) }
	if len(survivors) == 0 || p.MergeIntoTail(now, merge) {
		return nominalSize
	}
	if len(survivors) < len(payload) {
		sent.data = wrapper.wrapPayload(survivors)
	}
	p.enqueue(now, sent, 0)
	return nominalSize
}

// appendRecords appends the admitted records of sent to the datagram, if it can.
func (p *packet) appendRecords(sent *packet, wrapper turnWrapper, records []byte) bool {
	if sent.sender == nil || sent.size > maxMergedSize || sent.sentAt-p.sentAt > mergeWindow {
		return false
	}
	if p.sender != sent.sender || p.remote != sent.remote || len(p.data)+len(records) > maxDatagramSize {
		return false
	}
	ownWrapper, ownRecords := unwrapDatagram(p.data)
	if ownWrapper != wrapper || !bundle.IsValid(ownRecords) {
		return false
	}
	p.data = wrapper.wrapPayload(append(ownRecords, records[1:]...))
	p.size += sent.size
	return true
}
