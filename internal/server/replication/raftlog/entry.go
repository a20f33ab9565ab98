package raftlog

import (
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/galewright/galewright/internal/server/replication/schema"
)

func exportEntry(entry *raftpb.Entry) *schema.Entry {
	return &schema.Entry{Term: entry.GetTerm(), Index: entry.GetIndex(), Type: int32(entry.GetType()), Data: entry.Data}
}

func importEntry(entry *schema.Entry) *raftpb.Entry {
	return &raftpb.Entry{
		Term:  new(entry.Term),
		Index: new(entry.Index),
		Type:  new(raftpb.EntryType(entry.Type)),
		Data:  entry.Data,
	}
}

// NewConfChange returns a change that carries the whole resulting
// configuration, so that it can be read from a log without replaying the log.
func NewConfChange(kind raftpb.ConfChangeType, node uint64, result *schema.ReplicaSet) *raftpb.ConfChange {
	return &raftpb.ConfChange{Type: &kind, NodeId: &node, Context: schema.Encode(result)}
}

// DecodeConfChange returns the change in entry and the resulting configuration.
func DecodeConfChange(entry *raftpb.Entry) (*raftpb.ConfChange, *schema.ReplicaSet, error) {
	change, result := &raftpb.ConfChange{}, &schema.ReplicaSet{}
	if err := proto.Unmarshal(entry.Data, change); err != nil {
		return nil, nil, err
	}
	if err := result.UnmarshalVT(change.Context); err != nil {
		return nil, nil, err
	}
	result.Position = &schema.Position{Term: entry.GetTerm(), Index: entry.GetIndex()}
	return change, result, nil
}
