package raftlog

import (
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/galewright/galewright/internal/server/replication/schema"
)

// InitialState implements [raft.Storage].
func (l *Log) InitialState() (*raftpb.HardState, *raftpb.ConfState, error) {
	return &raftpb.HardState{Term: new(l.term), Vote: new(l.vote), Commit: new(l.commit)}, l.newConfState(), nil
}

// Entries implements [raft.Storage].
func (l *Log) Entries(low, high, maxBytes uint64) ([]*raftpb.Entry, error) {
	first := l.base.GetIndex() + 1
	if low < first {
		return nil, raft.ErrCompacted
	}
	if high > l.getLastIndex()+1 {
		return nil, raft.ErrUnavailable
	}
	entries := l.entries[low-first : high-first]
	var totalBytes uint64
	for index, entry := range entries {
		if totalBytes += uint64(proto.Size(entry)); index > 0 && totalBytes > maxBytes {
			entries = entries[:index]
			break
		}
	}
	return slices.Clip(entries), nil
}

// Term implements [raft.Storage].
func (l *Log) Term(index uint64) (uint64, error) {
	switch base := l.base.GetIndex(); {
	case index < base:
		return 0, raft.ErrCompacted
	case index == base:
		return l.base.GetTerm(), nil
	case index > l.getLastIndex():
		return 0, raft.ErrUnavailable
	default:
		return l.entries[index-base-1].GetTerm(), nil
	}
}

// LastIndex implements [raft.Storage].
func (l *Log) LastIndex() (uint64, error) { return l.getLastIndex(), nil }

// FirstIndex implements [raft.Storage].
func (l *Log) FirstIndex() (uint64, error) { return l.base.GetIndex() + 1, nil }

// Snapshot implements [raft.Storage].
func (l *Log) Snapshot() (*raftpb.Snapshot, error) {
	position := l.snapshot.GetPosition()
	return &raftpb.Snapshot{Data: schema.Encode(l.snapshot), Metadata: &raftpb.SnapshotMetadata{
		ConfState: l.newConfState(), Index: new(position.GetIndex()), Term: new(position.GetTerm()),
	}}, nil
}

func (l *Log) newConfState() *raftpb.ConfState {
	replicas := l.snapshot.GetReplicas()
	return raftpb.EnsureConfState(
		&raftpb.ConfState{Voters: slices.Clone(replicas.GetVoters()), Learners: slices.Clone(replicas.GetLearners())},
	)
}
