package raftlog_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/galewright/galewright/internal/server/replication/raftlog"
	"github.com/galewright/galewright/internal/server/replication/schema"
)

// newCopy returns a snapshot at index 1 followed by entries of the given terms.
func newCopy(commit uint64, terms ...uint64) *schema.LogCopy {
	base := &schema.Position{Term: 1, Index: 1}
	snapshot := &schema.Snapshot{Position: base, Replicas: &schema.ReplicaSet{Position: base, Voters: []uint64{1}}}
	logCopy := &schema.LogCopy{Base: base, Snapshot: schema.Encode(snapshot), Commit: commit}
	for index, term := range terms {
		logCopy.Entries = append(logCopy.Entries, &schema.Entry{Term: term, Index: uint64(index) + 2})
	}
	return logCopy
}

func newLog(t *testing.T, commit uint64, terms ...uint64) *raftlog.Log {
	disk, err := raftlog.Load(nil)
	require.NoError(t, err)
	require.NoError(t, disk.GetLog(0).InstallCopy(newCopy(commit, terms...), nil))
	return disk.GetLog(0)
}

func TestCopyReplacesLongerTailOfOlderTerm(t *testing.T) {
	source, target := newLog(t, 2, 2, 3), newLog(t, 2, 2, 2, 2, 2)
	logCopy := source.ExportCopy(target.GetCommitIndex())
	require.Empty(t, logCopy.Snapshot)
	require.NoError(t, target.InstallCopy(logCopy, source.GetLastPosition()))
	require.Equal(t, &schema.Position{Term: 3, Index: 3}, target.GetLastPosition())
	require.Equal(t, uint64(2), target.GetCommitIndex(), "the copied tail is not committed")
	require.Equal(t, uint64(3), target.GetCurrentTerm())
}

func TestUnusableCopyChangesNothing(t *testing.T) {
	withGap := newCopy(1, 5, 5)
	withGap.Entries = withGap.Entries[1:]
	for cause, logCopy := range map[string]*schema.LogCopy{
		"below the floor":           newLog(t, 3, 2, 2, 2).ExportCopy(3),
		"last committed entry":      newLog(t, 2, 2, 5, 5).ExportCopy(3),
		"precedes the commit index": newCopy(1, 5),
		"has a gap":                 withGap,
	} {
		target := newLog(t, 3, 2, 2)
		offset := target.GetOffset()
		require.ErrorContains(t, target.InstallCopy(logCopy, &schema.Position{Term: 3}), cause)
		require.Equal(t, offset, target.GetOffset())
		require.Equal(t, &schema.Position{Term: 2, Index: 3}, target.GetLastPosition())
	}
}

// FuzzLoad replaces one record of a valid disk.
func FuzzLoad(f *testing.F) {
	disk, err := raftlog.Load(nil)
	require.NoError(f, err)
	disk.SetIdentity(&schema.Identity{Node: 1})
	require.NoError(f, disk.GetLog(0).InstallCopy(newCopy(2, 2, 2), nil))
	var valid []raftlog.Record
	for _, operation := range disk.TakeOperations() {
		if operation.End == nil {
			f.Add(uint8(len(valid)), operation.Key, operation.Value[1:])
			valid = append(valid, raftlog.Record{Key: operation.Key, Value: operation.Value})
		}
	}
	f.Fuzz(func(t *testing.T, index uint8, key, value []byte) {
		records := slices.Clone(valid)
		records[int(index)%len(records)] = raftlog.Record{Key: key, Value: value}
		disk, err := raftlog.Load(records)
		if err != nil {
			require.ErrorIs(t, err, raftlog.ErrCorrupt)
			return
		}
		require.LessOrEqual(t, disk.GetLog(0).GetCommitIndex(), disk.GetLog(0).GetLastPosition().GetIndex())
	})
}

func TestCompactRetainsBoundedSuffix(t *testing.T) {
	const entryCount = 8
	for entryBytes, expectedCount := range map[int]int{1: entryCount, 256 << 10: 2} {
		log, logCopy := newLog(t, 1), newCopy(entryCount+1, slices.Repeat([]uint64{2}, entryCount)...)
		for _, entry := range logCopy.Entries {
			entry.Data = make([]byte, entryBytes)
		}
		require.NoError(t, log.InstallCopy(logCopy, nil))
		log.Compact(log.GetCommitIndex(), nil)
		require.Equal(t, expectedCount, log.GetEntryCount())
		require.Equal(t, &schema.Position{Term: 2, Index: entryCount + 1}, log.GetLastPosition())
	}
}
