package raftlog

import (
	"errors"
	"fmt"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/galewright/galewright/internal/server/replication/schema"
)

// ErrDiverged means that a peer's log lacks an entry that is committed in this one.
var ErrDiverged = errors.New("replication: the logs have diverged")

// ContradictsCommit reports whether a log with an entry of term at index lacks a committed entry of this one.
func (l *Log) ContradictsCommit(term, index uint64) bool {
	switch {
	case index > l.commit:
		return false
	case index < l.base.GetIndex():
		return term > l.base.GetTerm()
	default:
		return term != l.findPosition(index).GetTerm()
	}
}

// ExportCopy returns what a replica that has committed up to index needs to
// obtain this log. It includes the snapshot only if the entry at index is not in memory.
func (l *Log) ExportCopy(index uint64) *schema.LogCopy {
	logCopy := &schema.LogCopy{Base: l.findPosition(index), Commit: l.commit}
	if logCopy.Base == nil {
		logCopy.Base, logCopy.Snapshot = l.snapshot.GetPosition(), schema.Encode(l.snapshot)
	}
	for _, entry := range l.entries[logCopy.Base.GetIndex()-l.base.GetIndex():] {
		logCopy.Entries = append(logCopy.Entries, exportEntry(entry))
	}
	return logCopy
}

// InstallCopy replaces the log with a peer's. It changes nothing and returns an
// error if the copy ends below floor or does not continue the committed entries.
func (l *Log) InstallCopy(logCopy *schema.LogCopy, floor *schema.Position) error {
	last := logCopy.Base
	entries := make([]*raftpb.Entry, len(logCopy.Entries))
	for index, entry := range logCopy.Entries {
		if entry.Index != last.GetIndex()+1 {
			return errors.New("the copy has a gap")
		}
		entries[index], last = importEntry(entry), &schema.Position{Term: entry.Term, Index: entry.Index}
	}
	switch {
	case last.Compare(floor) < 0:
		return errors.New("the copy ends below the floor")
	case len(logCopy.Snapshot) > 0:
		if err := l.InstallSnapshot(logCopy.Snapshot); err != nil {
			return err
		}
	case l.IsEmpty() || logCopy.Base.Compare(l.findPosition(l.commit)) != 0:
		return fmt.Errorf("%w: the copy does not start at the last committed entry", ErrDiverged)
	}
	l.Append(entries, logCopy.Commit)
	if last.GetTerm() > l.term {
		l.SetTerm(last.GetTerm(), 0)
	}
	return nil
}

// OverwriteWithCopy is [Log.InstallCopy] that also discards committed entries. The copy needs a snapshot.
func (l *Log) OverwriteWithCopy(logCopy *schema.LogCopy, floor *schema.Position) error {
	commit := l.commit
	l.commit = 0
	if err := l.InstallCopy(logCopy, floor); err != nil {
		l.commit = commit
		return err
	}
	l.writeHardState()
	return nil
}
