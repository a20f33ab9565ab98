package registry

import (
	"fmt"
	"slices"

	"google.golang.org/protobuf/encoding/protowire"
)

// sessionsField is the field number of Snapshot.sessions.
const sessionsField = 3

// Snapshot serializes the whole state as a [Snapshot] message. Equal states give equal bytes.
// The caller must not modify the result: idle sessions share its memory, which the log holds anyway.
func (r *Registry) Snapshot() ([]byte, error) {
	// Generated encoders have no failure case.
	prefix, _ := (&Snapshot{FormatVersion: uint32(r.format), ClockMs: r.clockMs}).MarshalVT()
	suffix, _ := (&Snapshot{
		Outbox: r.outbox.Outbox, Restoration: r.restoration, IdleTimeoutMs: r.idleTimeoutMs, IdleLoweredClockMs: r.idleLoweredClockMs,
		Tombstones: r.tombstones, UnconfirmedTransfers: r.unconfirmedTransfers, RestoredAt: r.restoredAt,
		FreezesCompleteSinceMs: r.freezesCompleteSinceMs,
		AdmissionShard:         r.admission.shard, HasLongAdmissionLease: r.admission.hasLongLease,
		Calls: r.ListCalls(),
	}).MarshalVT()
	ids := r.ListSessionIDs()
	sessions, totalSize := make([][]byte, len(ids)), len(suffix)
	for index, id := range ids {
		sessions[index] = r.encodeSession(id)
		totalSize += protowire.SizeTag(sessionsField) + protowire.SizeBytes(len(sessions[index]))
	}
	r.preparation = snapshotPreparation{}
	encoded := slices.Grow(prefix, totalSize)
	for index, id := range ids {
		encoded = protowire.AppendBytes(protowire.AppendTag(encoded, sessionsField, protowire.BytesType), sessions[index])
		if idle, isIdle := r.idle[id]; isIdle {
			r.idle[id] = idleSession{encoded[len(encoded)-len(idle.encoded):], idle.activeClockMs}
		}
	}
	return append(encoded, suffix...), nil
}

func (r *Registry) encodeSession(id string) []byte {
	encoded := r.findEncodedSession(id)
	if encoded == nil {
		encoded = r.preparation.encoded[id]
	}
	if encoded == nil {
		encoded, _ = r.sessions[id].MarshalVT() // Generated encoders have no failure case.
	}
	return encoded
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
	r.idleTimeoutMs, r.idleLoweredClockMs = snapshot.IdleTimeoutMs, snapshot.IdleLoweredClockMs
	r.sessions, r.packed, r.tombstones = map[string]*Session{}, newPackedSessions(), snapshot.Tombstones
	r.idle, r.idleChecks, r.preparation = map[string]idleSession{}, nil, snapshotPreparation{}
	r.restoredAt, r.admission = snapshot.RestoredAt, admissionRecord{snapshot.AdmissionShard, snapshot.HasLongAdmissionLease}
	r.freezesCompleteSinceMs = snapshot.FreezesCompleteSinceMs
	clear(r.transferIndexes)
	clear(r.calls)
	for _, call := range snapshot.Calls {
		r.calls[call.Id] = call
	}
	r.unconfirmedTransfers, r.unconfirmedIDCount = nil, 0
	for _, list := range snapshot.UnconfirmedTransfers {
		r.addUnconfirmedTransfers(list)
	}
	for _, session := range snapshot.Sessions {
		r.packed.removeSession(session.Id) // Of two sessions with one ID, the later counts.
		r.addSession(session)
		r.PackSession(session.Id)
	}
	return nil
}
