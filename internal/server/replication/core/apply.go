package core

import (
	"fmt"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/galewright/galewright/internal/server/replication/raftlog"
	"github.com/galewright/galewright/internal/server/replication/schema"
)

// snapshotGrowthFactor makes the log grow to this multiple of the snapshot
// before the next one, which keeps snapshots to a third of the bytes written.
const snapshotGrowthFactor = 2

func (r *replica) applyEntries(message *raftpb.Message) error {
	g := r.group
	previousReplicas := r.replicas
	for _, entry := range message.Entries {
		apply := r.applyBatch
		if entry.GetType() == raftpb.EntryConfChange {
			apply = r.applyConfChange
		}
		if err := apply(entry); err != nil {
			return fmt.Errorf("entry %d: %w", entry.GetIndex(), err)
		}
		if entry.GetTerm() != r.appliedTerm {
			r.precedingTerm = r.appliedTerm
		}
		r.appliedIndex, r.appliedTerm = entry.GetIndex(), entry.GetTerm()
		r.bytesSinceSnapshot += len(entry.Data) + overheadBytes
	}
	for _, response := range message.Responses {
		r.step(response)
	}
	g.advanceCommittedReplicas(r.replicas)
	// Raft rejects a snapshot that omits its recipient, so each configuration needs its own.
	if r.replicas != previousReplicas {
		return r.takeSnapshot()
	}
	return nil
}

func (r *replica) applyBatch(entry *raftpb.Entry) error {
	commands, err := schema.SplitBatch(entry.Data)
	if err != nil || len(commands) == 0 {
		return err
	}
	var proposals []proposal
	if l := r.group.leadership; l != nil && l.term == entry.GetTerm() {
		proposals = l.takeOldestBatch()
	}
	for index, command := range commands {
		result := r.machine.Apply(command)
		if proposals != nil && proposals[index].done != nil {
			proposals[index].done(result, nil)
		}
	}
	r.group.core.counters.AppliedCommands += uint64(len(commands))
	return nil
}

func (r *replica) applyConfChange(entry *raftpb.Entry) error {
	change, replicas, err := raftlog.DecodeConfChange(entry)
	if err != nil {
		return err
	}
	r.raft.ApplyConfChange(change)
	r.replicas = replicas
	if l := r.group.leadership; l != nil {
		l.isChangePending = false
		// A removed node must learn the configuration while it is still a member.
		r.group.core.announcementDue = true
	}
	return nil
}

// findLargestLog returns the group whose log is furthest beyond its limit, or nil.
func (c *Core) findLargestLog() (largest *group) {
	maxExcessBytes := 0
	for _, g := range c.groups {
		if excessBytes := g.getExcessLogBytes(); excessBytes > maxExcessBytes {
			largest, maxExcessBytes = g, excessBytes
		}
	}
	return largest
}

// getExcessLogBytes is positive if a snapshot is due.
func (g *group) getExcessLogBytes() int {
	if g.replica == nil {
		return 0
	}
	limit := max(g.core.config.SnapshotBytes, min(snapshotGrowthFactor*len(g.log.GetSnapshot().GetState()), maxLogBytes))
	return g.replica.bytesSinceSnapshot - limit
}

// advanceCompaction does one tick's work on the group's snapshot, and reports whether none is due any longer.
func (g *group) advanceCompaction() (isDone bool) {
	if g.getExcessLogBytes() <= 0 {
		return true
	}
	if preparer, isPreparer := g.replica.machine.(SnapshotPreparer); isPreparer && !preparer.PrepareSnapshot() {
		return false
	}
	g.core.recordFailure(g.replica.takeSnapshot())
	return true
}

func (r *replica) takeSnapshot() error {
	state, err := r.machine.Snapshot()
	if err != nil {
		return fmt.Errorf("take snapshot: %w", err)
	}
	r.group.log.Compact(r.appliedIndex, state)
	r.bytesSinceSnapshot = 0
	return nil
}

// restoreSnapshot resets the state machine to the snapshot of the log.
func (r *replica) restoreSnapshot() error {
	snapshot := r.group.log.GetSnapshot()
	if snapshot.Position.Index > genesisIndex {
		if err := r.machine.Restore(snapshot.State); err != nil {
			return fmt.Errorf("restore snapshot: %w", err)
		}
	}
	r.appliedIndex, r.appliedTerm, r.precedingTerm = snapshot.Position.Index, snapshot.Position.Term, 0
	r.replicas, r.bytesSinceSnapshot = snapshot.Replicas, 0
	r.group.core.hasRestoredState = true
	return nil
}
