package registry

import (
	"maps"
	"slices"
)

// Encoding a shard's decoded sessions takes tens of milliseconds, in which its node commits nothing. So they
// are encoded in slices before a snapshot, which then encodes only those that have had a command since.

// preparationSliceBytes take about half a tick.
const preparationSliceBytes = 128 << 10

// snapshotPreparation is the work done for the next snapshot. The zero value is none.
type snapshotPreparation struct {
	// pendingIDs are the sessions that remain to be encoded.
	pendingIDs []string
	// encoded holds current encodings: a command deletes those of all sessions that it may change.
	encoded map[string][]byte
}

// PrepareSnapshot does one slice of the work of the next [Registry.Snapshot], and reports whether it was the last.
func (r *Registry) PrepareSnapshot() (isPrepared bool) {
	p := &r.preparation
	if p.encoded == nil {
		p.pendingIDs, p.encoded = slices.Sorted(maps.Keys(r.sessions)), make(map[string][]byte, len(r.sessions))
	}
	for byteCount := 0; byteCount < preparationSliceBytes && len(p.pendingIDs) > 0; p.pendingIDs = p.pendingIDs[1:] {
		if session := r.sessions[p.pendingIDs[0]]; session != nil {
			encoded, _ := session.MarshalVT() // Generated encoders have no failure case.
			p.encoded[session.Id], byteCount = encoded, byteCount+len(encoded)
		}
	}
	return len(p.pendingIDs) == 0
}

func (p *snapshotPreparation) invalidateEncodings(command *Command) {
	if command.Sweep != nil || command.MarkRollback || command.Restore != nil {
		clear(p.encoded)
	} else {
		delete(p.encoded, command.SessionId)
	}
}
