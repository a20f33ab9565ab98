package registry

import (
	"bytes"
	"fmt"
)

// restoreChunk collects a backup in an empty shard. Repeating the chunks of a complete restore changes nothing.
func (r *Registry) restoreChunk(command *Command) Result {
	chunk := command.Restore
	isSameBackup := r.restoration != nil && bytes.Equal(r.restoration.Digest, chunk.Digest)
	if r.countSessions() > 0 || len(r.outbox.Events) > 0 {
		if isSameBackup && len(r.restoration.Received) == 0 {
			return applied
		}
		r.restoration = nil
		return rejectAsStale("the shard already holds sessions or events; restore into a new cluster")
	}
	if !isSameBackup {
		r.restoration = &Restoration{Digest: chunk.Digest}
	}
	switch size := uint64(len(r.restoration.Received)); {
	case chunk.Offset < size:
		return applied
	case chunk.Offset > size:
		return rejectAsInvalid(fmt.Errorf("the chunk's offset is %d, expected %d", chunk.Offset, size))
	}
	if r.restoration.Received = append(r.restoration.Received, chunk.Data...); !chunk.IsLast {
		return applied
	}
	// A replica of an earlier release would reject a later format, so all do.
	admission := r.admission
	err := r.restoreSnapshot(r.restoration.Received, r.format)
	if r.restoration, r.admission = nil, admission; err != nil {
		return rejectAsInvalid(err)
	}
	r.restoration = &Restoration{Digest: chunk.Digest}
	return r.markRollback(command)
}

// GetRestoreProgress reports whether the shard has received any part of a backup, and whether it has received all of it.
func (r *Registry) GetRestoreProgress() (hasBegun, isComplete bool) {
	return r.restoration != nil, r.restoration != nil && len(r.restoration.Received) == 0
}
