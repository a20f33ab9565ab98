// Package raftlog keeps the Raft logs of one node in memory and translates
// their changes into key-value operations. It performs no I/O.
package raftlog

import (
	"errors"
	"fmt"
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/galewright/galewright/internal/server/replication/schema"
)

const (
	// maxRetainedBytes bounds the entries in memory that the snapshot already covers.
	// It holds about 15 s of a production shard's steady writes.
	maxRetainedBytes = 512 << 10
	// entryOverheadBytes approximates the memory of an entry beyond its data.
	entryOverheadBytes = 128
)

// Log is the snapshot, entries and hard state of one group.
type Log struct {
	disk  *Disk
	group uint32
	// offset is the disk's offset after this log's latest change.
	offset             uint64
	term, vote, commit uint64
	generations        *schema.Generations
	startedGeneration  uint64
	// snapshot is nil while the log is empty.
	snapshot *schema.Snapshot
	// entries follow base without gaps. base is at or before the snapshot.
	base    *schema.Position
	entries []*raftpb.Entry
	// tombstone is the configuration passed to the latest Delete, or nil.
	tombstone *schema.ReplicaSet
}

func (l *Log) loadRecord(kind byte, value []byte) error {
	switch kind {
	case snapshotKind:
		return l.resetToSnapshot(value)
	case entryKind:
		var entry schema.Entry
		if err := entry.UnmarshalVT(value); err != nil {
			return err
		}
		if l.IsEmpty() || entry.Index != l.getLastIndex()+1 {
			return errors.New("the preceding entry is missing")
		}
		l.entries = append(l.entries, importEntry(&entry))
	case tombstoneKind:
		l.tombstone = &schema.ReplicaSet{}
		return l.tombstone.UnmarshalVT(value)
	case hardStateKind:
		var state schema.HardState
		if err := state.UnmarshalVT(value); err != nil {
			return err
		}
		if state.Commit > l.getLastIndex() {
			return errors.New("the commit index exceeds the last index")
		}
		l.term, l.vote, l.commit = state.Term, state.Vote, max(l.commit, state.Commit)
		l.generations, l.startedGeneration = state.Generations, state.StartedGeneration
	default:
		return errors.New("unknown record kind")
	}
	return nil
}

// IsEmpty reports whether the log has neither a snapshot nor entries.
func (l *Log) IsEmpty() bool { return l.snapshot == nil }

// GetOffset returns the [Disk.Offset] at which this log's changes are durable.
func (l *Log) GetOffset() uint64 { return l.offset }

// GetCurrentTerm returns the term of the hard state.
func (l *Log) GetCurrentTerm() uint64 { return l.term }

// GetCommitIndex returns the commit index.
func (l *Log) GetCommitIndex() uint64 { return l.commit }

// GetEntryCount returns the number of entries in memory.
func (l *Log) GetEntryCount() int { return len(l.entries) }

// GetSnapshot returns the latest snapshot, which must not be modified, or nil if the log is empty.
func (l *Log) GetSnapshot() *schema.Snapshot { return l.snapshot }

func (l *Log) getLastIndex() uint64 { return l.base.GetIndex() + uint64(len(l.entries)) }

// GetLastPosition returns the position of the last entry, or nil if the log is empty.
func (l *Log) GetLastPosition() *schema.Position { return l.findPosition(l.getLastIndex()) }

func (l *Log) findPosition(index uint64) *schema.Position {
	term, err := l.Term(index)
	if err != nil || l.IsEmpty() {
		return nil
	}
	return &schema.Position{Term: term, Index: index}
}

// FindLastReplicas returns the newest configuration in the log, committed or
// not, at or before maxIndex. It returns nil if the log is empty.
func (l *Log) FindLastReplicas(maxIndex uint64) *schema.ReplicaSet {
	for _, entry := range slices.Backward(l.entries) {
		if entry.GetType() == raftpb.EntryConfChange && entry.GetIndex() <= maxIndex {
			if _, replicas, err := DecodeConfChange(entry); err == nil {
				return replicas
			}
		}
	}
	return l.snapshot.GetReplicas()
}

// SetTerm stores the term and the vote in it.
func (l *Log) SetTerm(term, vote uint64) {
	if term != l.term || vote != l.vote {
		l.term, l.vote = term, vote
		l.writeHardState()
	}
}

// GetGenerations returns the stored generations, which must not be modified, or nil.
func (l *Log) GetGenerations() *schema.Generations { return l.generations }

// SetGenerations stores generations.
func (l *Log) SetGenerations(generations *schema.Generations) {
	l.generations = generations
	l.writeHardState()
}

// GetStartedGeneration returns the value of the latest [Log.SetStartedGeneration], or 0.
func (l *Log) GetStartedGeneration() uint64 { return l.startedGeneration }

// SetStartedGeneration stores the generation of the replica whose votes and acknowledgements the log holds.
func (l *Log) SetStartedGeneration(generation uint64) {
	l.startedGeneration = generation
	l.writeHardState()
}

// Append raises the commit index and replaces the log from the index of
// entries[0] onward. A new commit index alone is not worth a write: it reaches
// the disk with the next change.
func (l *Log) Append(entries []*raftpb.Entry, commit uint64) {
	l.commit = max(l.commit, commit)
	if len(entries) == 0 {
		return
	}
	if first, last := entries[0].GetIndex(), l.getLastIndex(); first <= last {
		l.deleteEntries(first, last)
		// Clip forces a reallocation, because Raft may still hold the old suffix.
		l.entries = slices.Clip(l.entries[:first-l.base.GetIndex()-1])
	}
	l.entries = append(l.entries, entries...)
	for _, entry := range entries {
		l.write(entryKind, entry.GetIndex(), schema.Encode(exportEntry(entry)))
	}
	l.writeHardState()
}

// InstallSnapshot replaces the whole log with an encoded schema.Snapshot.
func (l *Log) InstallSnapshot(encoded []byte) error {
	last := l.getLastIndex()
	if err := l.resetToSnapshot(encoded); err != nil {
		return err
	}
	l.deleteEntries(0, last)
	l.write(snapshotKind, 0, encoded)
	return nil
}

func (l *Log) resetToSnapshot(encoded []byte) error {
	snapshot := &schema.Snapshot{}
	if err := snapshot.UnmarshalVT(encoded); err != nil {
		return err
	}
	if snapshot.Position.GetIndex() == 0 || len(snapshot.Replicas.GetVoters()) == 0 {
		return errors.New("the snapshot has no position or no voters")
	}
	if snapshot.Position.Index < l.commit {
		return fmt.Errorf("%w: the snapshot precedes the commit index", ErrDiverged)
	}
	l.snapshot = snapshot
	l.base, l.entries, l.commit = snapshot.Position, nil, snapshot.Position.Index
	return nil
}

// Compact stores state as the snapshot at the committed index. Memory keeps the
// entries since the previous snapshot, up to maxRetainedBytes, so that a lagging
// follower needs no snapshot.
func (l *Log) Compact(index uint64, state []byte) {
	previous := l.snapshot.Position
	l.snapshot = &schema.Snapshot{Position: l.findPosition(index), Replicas: l.FindLastReplicas(index), State: state}
	l.write(snapshotKind, 0, schema.Encode(l.snapshot))
	l.deleteEntries(previous.Index, index)
	baseIndex := index
	for retainedBytes := 0; baseIndex > previous.Index && retainedBytes < maxRetainedBytes; baseIndex-- {
		retainedBytes += len(l.entries[baseIndex-l.base.Index-1].Data) + entryOverheadBytes
	}
	l.base, l.entries = l.findPosition(baseIndex), slices.Clone(l.entries[baseIndex-l.base.Index:])
}

// Delete replaces all state of the group with tombstone, a committed configuration
// that excludes this node. Without it, a peer's old configuration could make the
// node a voter again that has forgotten what it acknowledged.
func (l *Log) Delete(tombstone *schema.ReplicaSet) {
	*l = Log{disk: l.disk, group: l.group, tombstone: tombstone}
	for _, kind := range []byte{snapshotKind, entryKind, hardStateKind} {
		l.enqueue(Operation{Key: makeKey(kind, l.group, 0), End: makeKey(kind, l.group+1, 0)})
	}
	l.write(tombstoneKind, 0, schema.Encode(tombstone))
}

// GetTombstone returns the configuration passed to the latest [Log.Delete], or nil.
func (l *Log) GetTombstone() *schema.ReplicaSet { return l.tombstone }

func (l *Log) writeHardState() {
	state := &schema.HardState{
		Term: l.term, Vote: l.vote, Commit: l.commit, Generations: l.generations, StartedGeneration: l.startedGeneration,
	}
	l.write(hardStateKind, 0, schema.Encode(state))
}

func (l *Log) write(kind byte, index uint64, value []byte) {
	l.enqueue(Operation{Key: makeKey(kind, l.group, index), Value: value})
}

func (l *Log) deleteEntries(first, last uint64) {
	l.enqueue(Operation{Key: makeKey(entryKind, l.group, first), End: makeKey(entryKind, l.group, last+1)})
}

func (l *Log) enqueue(operation Operation) {
	l.disk.enqueue(operation)
	l.offset = l.disk.GetOffset()
}
