package registry

import (
	"fmt"
	"slices"

	"google.golang.org/protobuf/encoding/protowire"
)

// sessionsField is the field number of Snapshot.sessions.
const sessionsField = 3

// Snapshot serializes the whole state as a [Snapshot] message. Equal states give equal bytes.
func (r *Registry) Snapshot() ([]byte, error) {
	// Generated encoders have no failure case.
	prefix, _ := (&Snapshot{FormatVersion: uint32(r.format), ClockMs: r.clockMs}).MarshalVT()
	suffix, _ := (&Snapshot{Outbox: r.outbox.Outbox, Restoration: r.restoration}).MarshalVT()
	ids := r.ListSessionIDs()
	sizes, totalSize := make([]int, len(ids)), len(suffix)
	for index, id := range ids {
		if packed := r.packed.byID[id]; packed != nil {
			sizes[index] = len(packed.encoded)
		} else {
			sizes[index] = r.sessions[id].SizeVT()
		}
		totalSize += protowire.SizeTag(sessionsField) + protowire.SizeBytes(sizes[index])
	}
	encoded := slices.Grow(prefix, totalSize)
	for index, id := range ids {
		encoded = protowire.AppendTag(encoded, sessionsField, protowire.BytesType)
		encoded = protowire.AppendVarint(encoded, uint64(sizes[index]))
		if packed := r.packed.byID[id]; packed != nil {
			encoded = append(encoded, packed.encoded...)
		} else {
			encoded = encoded[:len(encoded)+sizes[index]]
			_, _ = r.sessions[id].MarshalToSizedBufferVT(encoded) // It fills the end of the buffer.
		}
	}
	return append(encoded, suffix...), nil
}

// Restore replaces the whole state with a snapshot.
func (r *Registry) Restore(encoded []byte) error {
	return r.restoreSnapshot(encoded, format(FormatVersion))
}

func (r *Registry) restoreSnapshot(encoded []byte, maxFormat format) error {
	snapshot := new(Snapshot)
	if err := snapshot.UnmarshalVT(encoded); err != nil {
		return fmt.Errorf("registry: decode snapshot: %w", err)
	}
	if err := checkFormat(snapshot.FormatVersion, maxFormat); err != nil {
		return err
	}
	r.format = max(r.format, format(snapshot.FormatVersion))
	r.clockMs, r.outbox, r.restoration = snapshot.ClockMs, newOutbox(snapshot.Outbox), snapshot.Restoration
	r.sessions, r.packed = map[string]*Session{}, newPackedSessions()
	clear(r.transferIndexes)
	for _, session := range snapshot.Sessions {
		r.packed.removeSession(session.Id) // Of two sessions with one ID, the later counts.
		r.sessions[session.Id] = session
		r.PackSession(session.Id)
	}
	return nil
}
