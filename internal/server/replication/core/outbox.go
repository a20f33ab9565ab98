package core

import "github.com/galewright/galewright/internal/server/replication/schema"

// Packet is a best-effort message for [Core.Receive] on another node.
type Packet struct {
	To NodeID
	// Address, if set, replaces the latest one that [Config.OnAddress] has reported for To.
	Address string
	// IsBulk marks snapshots and log copies, which should not delay other packets.
	IsBulk  bool
	Payload []byte
}

// envelopeHeader holds the fields that describe the sender of an envelope.
type envelopeHeader struct {
	format                       *schema.Format
	maxFormatVersion             uint32
	affiliation                  *schema.Affiliation
	startedAtMs, diskCreatedAtMs int64
}

func (c *Core) getHeader() envelopeHeader {
	return envelopeHeader{c.format, c.config.MaxFormatVersion, c.affiliation, c.startedAtMs, c.diskCreatedAtMs}
}

func (h envelopeHeader) encodeEnvelope(envelope *schema.Envelope) []byte {
	envelope.Format, envelope.MaxFormatVersion, envelope.Affiliation = h.format, h.maxFormatVersion, h.affiliation
	envelope.StartedAtMs, envelope.DiskCreatedAtMs = h.startedAtMs, h.diskCreatedAtMs
	return schema.Encode(envelope)
}

// outbox coalesces the messages of one Flush into one envelope per destination.
type outbox struct {
	// pending is in order of creation, which keeps the output deterministic.
	pending []pendingPacket
}

type pendingPacket struct {
	to       uint64
	address  string
	isBulk   bool
	envelope *schema.Envelope
}

func (o *outbox) getEnvelope(to uint64) *schema.Envelope {
	for _, p := range o.pending {
		if p.to == to && !p.isBulk {
			return p.envelope
		}
	}
	envelope := &schema.Envelope{}
	o.pending = append(o.pending, pendingPacket{to: to, envelope: envelope})
	return envelope
}

func (o *outbox) addMessage(to uint64, message *schema.GroupMessage) {
	envelope := o.getEnvelope(to)
	envelope.Messages = append(envelope.Messages, message)
}

func (o *outbox) addBulkMessage(to uint64, message *schema.GroupMessage) {
	o.addBulkPacket(to, "", message)
}

// addBulkPacket queues messages for the process of node to at address, or at the node's usual address if that is empty.
func (o *outbox) addBulkPacket(to uint64, address string, messages ...*schema.GroupMessage) {
	o.pending = append(o.pending, pendingPacket{to, address, true, &schema.Envelope{Messages: messages}})
}

func (o *outbox) takePackets(header envelopeHeader) []Packet {
	packets := make([]Packet, len(o.pending))
	for index, p := range o.pending {
		packets[index] = Packet{NodeID(p.to), p.address, p.isBulk, header.encodeEnvelope(p.envelope)}
	}
	clear(o.pending)
	o.pending = o.pending[:0]
	return packets
}
