package transfer

import (
	"maps"
	"slices"
	"time"

	"github.com/galewright/galewright/internal/wire"
)

// obsoleteFile is what the store may hold of a discarded provisional transfer, or of a publication in an earlier session.
type obsoleteFile struct {
	state
	wasProvisional bool
}

// obsoleteFiles are removed from the store. A new transfer with such an ID starts no operation until then.
type obsoleteFiles map[wire.TransferID]*obsoleteFile

func (o obsoleteFiles) addPublications(ids []uint64) {
	for _, listed := range ids {
		if id := wire.TransferID(listed); o[id] == nil {
			o[id] = &obsoleteFile{state: state{id: id}}
		}
	}
}

// planRemovals makes only one attempt for a provisional file once the session has ended, and none for a publication.
func (o obsoleteFiles) planRemovals(schedule *schedule) {
	if len(o) == 0 {
		return
	}
	for _, id := range slices.Sorted(maps.Keys(o)) {
		file := o[id]
		if (!schedule.sessionEnded || file.wasProvisional && !file.diskFailing) && schedule.canStartOperation(&file.state) {
			schedule.startOperation(&file.state, RemoveFile, nil)
		}
	}
}

// handleObsoleteResult reports whether result is that of a removal from
// planRemovals, or of the operation during which its transfer was discarded.
func (m *Manager) handleObsoleteResult(now time.Duration, result Result) bool {
	r := &m.Receiver
	file := r.obsolete[result.Transfer]
	if file == nil || result.Kind == ReadSource || result.Kind == CloseSource || result.Kind == CheckSource {
		return false
	}
	if m.changed = true; result.Kind != RemoveFile {
		r.unstoredSize -= sumChunkSizes(file.file, result.Chunks)
		file.operationPending = false
	} else if file.endOperation(now, result.Err, true); result.Err == nil || file.failure != "" {
		delete(r.obsolete, result.Transfer)
		m.provisional.hasChanged = m.provisional.hasChanged || file.wasProvisional
	}
	return true
}
