package core

import (
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/galewright/galewright/internal/server/replication/schema"
)

// Keepalive is a node's latest announcement to another. While a long call into the [Core] prevents
// ticks, the driver may send it from another goroutine, so that the node keeps its leaderships.
// To its recipient it equals a delayed packet, so it cannot affect Raft's safety.
type Keepalive struct {
	To NodeID

	from         uint64
	header       envelopeHeader
	announcement *schema.Announcement
}

// Encode returns the payload of a [Packet] with the announcement, and a
// heartbeat for each announced leadership that has a replica at To.
func (k Keepalive) Encode() []byte {
	to := uint64(k.To)
	envelope := &schema.Envelope{Announcement: k.announcement}
	for _, claim := range k.announcement.Leaderships {
		if claim.Replicas.Includes(to) && !claim.IsIsolated {
			// Marshal fails only for invalid strings and missing required fields, and a heartbeat has neither.
			heartbeat, _ := proto.Marshal(
				&raftpb.Message{Type: raftpb.MsgHeartbeat.Enum(), From: &k.from, To: &to, Term: &claim.Term},
			)
			envelope.Messages = append(envelope.Messages, &schema.GroupMessage{Group: claim.Group, Raft: heartbeat})
		}
	}
	return k.header.encodeEnvelope(envelope)
}
