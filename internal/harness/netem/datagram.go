package netem

import (
	"bytes"
	"time"

	"github.com/galewright/galewright/internal/harness/linkmodel"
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

// recordGroup holds consecutive records of a bundle, which travel as one datagram with the timing of the last.
type recordGroup struct {
	records []byte
	// size is their nominal size with IP headers.
	size         int
	timing       linkmodel.Timing
	firstArrival time.Duration
}

// addRecord notes the gap before record, unless an earlier link has caused a longer one.
func (g *recordGroup) addRecord(record bundle.Record, size int, timing linkmodel.Timing) {
	arrival := timing.GetArrival().Round(bundle.GapResolution)
	if len(g.records) == 0 {
		g.firstArrival = arrival
	} else {
		record.Gap = max(record.Gap, arrival-g.timing.GetArrival().Round(bundle.GapResolution))
	}
	g.records, g.size, g.timing = bundle.Append(g.records, record), g.size+size, timing
}

// sendDatagram passes a UDP datagram through the pipe and returns its nominal size.
// Each record of a bundle is admitted and timed as a packet of its own; those that arrive in
// order and within bundle.MaxGap travel as one datagram. The pipe owns sent.data afterwards.
func (p pipe) sendDatagram(now time.Duration, sent packet) (nominalSize int) {
	sent.sentAt = now
	wrapper, payload := unwrapDatagram(sent.data)
	if !bundle.IsValid(payload) {
		sent.size = udpHeaderSize + len(sent.data)
		p.sendPacket(now, sent)
		return sent.size
	}
	headerSize := udpHeaderSize + len(sent.data) - len(payload)
	// Each group overwrites only records that have been read.
	group, droppedGap := recordGroup{records: payload[:0]}, time.Duration(0)
	for record := range bundle.Records(payload) {
		single := sent
		single.size = headerSize + record.NominalSize
		nominalSize += single.size
		result := p.admitPacket(now, &single)
		if result.DelayedCount > 0 {
			single.data = wrapper.wrapPayload(bundle.Append(nil, record))
			p.enqueueDelayed(now, single, result.DelayedCount)
		}
		if droppedGap += record.Gap; !result.InOrder {
			continue
		}
		timing := p.DrawTiming(now).PostponeTo(max(p.GetTailArrival(), group.timing.GetArrival()))
		if len(group.records) > 0 && timing.GetArrival()-group.firstArrival > bundle.MaxGap {
			single.data, single.size = wrapper.wrapPayload(bytes.Clone(group.records)), group.size
			p.EnqueueWithTiming(single, linkmodel.Class(sent.path), group.timing, 0)
			group = recordGroup{records: payload[:0]}
		}
		record.Gap, droppedGap = droppedGap, 0
		group.addRecord(record, headerSize+record.NominalSize, timing)
	}
	sent.size = group.size
	merge := func(tail *packet) bool { return tail.appendRecords(&sent, wrapper, group.records) }
	if len(group.records) == 0 || p.MergeIntoTail(now, merge) {
		return nominalSize
	}
	if len(group.records) < len(payload) || wrapper.indication != nil {
		sent.data = wrapper.wrapPayload(group.records)
	}
	p.EnqueueWithTiming(sent, linkmodel.Class(sent.path), group.timing, 0)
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
