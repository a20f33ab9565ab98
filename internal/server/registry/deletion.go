package registry

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"slices"

	"github.com/galewright/galewright/internal/wire"
)

// An ID can be used again once its ended session has been deleted. A tombstone keeps that session's tokens out of the next.

const (
	tombstoneKeySize, tombstoneSize = 8, 17
	// maxTombstoneCount gives a shard about 1 MiB of them.
	maxTombstoneCount = 1 << 16
	// maxUnconfirmedIDCount bounds the transfer IDs that accompany the tombstones, to between 0.5 and 1.5 MiB.
	maxUnconfirmedIDCount = 1 << 16
)

// The last byte of a tombstone tells which outcomes of transfers are final.
const (
	allOutcomesFinal byte = iota
	unlistedOutcomesFinal
	// The next two follow a rollback, because the session may then lack transfers that were finalizing.
	listedOutcomesFinal
	noOutcomeFinal
)

func computeTombstoneKey(sessionID string) []byte {
	digest := sha256.Sum256([]byte(sessionID))
	return digest[:tombstoneKeySize]
}

// deleteEndedSession follows the retention of the session id.
func (r *Registry) deleteEndedSession(id string, sweep *Command) {
	if !sweep.getRules().forgetsDeletedSessions {
		session := r.GetSession(id)
		if session.ListAwaitedTransfers(wire.Role_FIELD) != nil || session.ListAwaitedTransfers(wire.Role_EXPERT) != nil {
			return
		}
		revokedUntil := sweep.TimeMs / 1000
		if sweep.getRules().revokesTokensNearEndOnly {
			revokedUntil = min(revokedUntil, session.EndedAtMs/1000+maxTokenLeadSeconds+1)
		}
		// A token that is issued from now on is valid, unless a fast clock has issued a later one before.
		minIssuedAt := max(revokedUntil, session.MaxTokenIssuedAt+1, session.MinTokenIssuedAt)
		kept := r.tombstones[max(0, len(r.tombstones)-(maxTombstoneCount-1)*tombstoneSize):]
		r.tombstones = binary.BigEndian.AppendUint64(append(kept, computeTombstoneKey(id)...), uint64(minIssuedAt))
		finality, ids := session.classifyOutcomes()
		if len(ids) > 0 {
			r.addUnconfirmedTransfers(&UnconfirmedTransfers{TombstoneKey: computeTombstoneKey(id), Ids: ids})
		}
		r.tombstones = append(r.tombstones, finality)
		r.deleteParticipants(session)
		latest := session.Freezes.GetLatest()
		r.recordFreezeLoss(latest.GetWallStartMs()+int64(latest.GetDurationMs()), sweep.TimeMs)
	}
	delete(r.transferIndexes, r.sessions[id])
	delete(r.sessions, id)
	r.packed.removeSession(id)
}

// classifyOutcomes returns the last byte of the session's tombstone, and the transfers to list with it.
func (s *Session) classifyOutcomes() (finality byte, ids []uint64) {
	var publishable []uint64
	final := slices.Clone(s.LostCancellations)
	for _, transfer := range s.Transfers {
		if transfer.UnconfirmedSince != 0 && transfer.State != wire.TransferState_TRANSFER_CANCELLED {
			publishable = append(publishable, transfer.Id)
		} else if transfer.State != wire.TransferState_TRANSFER_COMPLETED {
			final = append(final, transfer.Id)
		}
	}
	switch isRolledBack := s.precedesRollback(0); {
	case isRolledBack && len(final) > 0:
		return listedOutcomesFinal, final
	case isRolledBack:
		return noOutcomeFinal, nil
	case len(publishable) > 0:
		return unlistedOutcomesFinal, publishable
	}
	return allOutcomesFinal, nil
}

// addUnconfirmedTransfers evicts only whole lists, because a receiver deletes each file that its list omits.
func (r *Registry) addUnconfirmedTransfers(added *UnconfirmedTransfers) {
	r.unconfirmedTransfers = append(r.unconfirmedTransfers, added)
	for r.unconfirmedIDCount += len(added.Ids); r.unconfirmedIDCount > maxUnconfirmedIDCount; {
		r.unconfirmedIDCount -= len(r.unconfirmedTransfers[0].Ids)
		r.unconfirmedTransfers[0], r.unconfirmedTransfers = nil, r.unconfirmedTransfers[1:]
	}
}

// ListUnconfirmedTransfers returns the exceptions for which AreOutcomesFinal is false, or nil if they are unknown.
func (r *Registry) ListUnconfirmedTransfers(sessionID string) []uint64 {
	return r.findTombstoneList(sessionID, unlistedOutcomesFinal)
}

// ListFinalTransfers returns the cancelled and failed transfers of a session that was deleted after a rollback.
func (r *Registry) ListFinalTransfers(sessionID string) []uint64 {
	return r.findTombstoneList(sessionID, listedOutcomesFinal)
}

func (r *Registry) findTombstoneList(sessionID string, finality byte) []uint64 {
	tombstone := r.findTombstone(sessionID)
	if tombstone == nil || tombstone[tombstoneSize-1] != finality {
		return nil
	}
	for _, list := range slices.Backward(r.unconfirmedTransfers) {
		if bytes.Equal(list.TombstoneKey, tombstone[:tombstoneKeySize]) {
			return list.Ids
		}
	}
	return nil
}

// findMinTokenIssuedAt returns Session.MinTokenIssuedAt for a new session.
func (r *Registry) findMinTokenIssuedAt(sessionID string) int64 {
	if tombstone := r.findTombstone(sessionID); tombstone != nil {
		return int64(binary.BigEndian.Uint64(tombstone[tombstoneKeySize:]))
	}
	return 0
}

// AreOutcomesFinal reports whether sessionID was last deleted without a transfer that its receiver could still complete.
func (r *Registry) AreOutcomesFinal(sessionID string) bool {
	tombstone := r.findTombstone(sessionID)
	return tombstone != nil && tombstone[tombstoneSize-1] == allOutcomesFinal
}

// findTombstone returns the newest tombstone of sessionID, or nil.
func (r *Registry) findTombstone(sessionID string) []byte {
	key := computeTombstoneKey(sessionID)
	for offset := len(r.tombstones) - tombstoneSize; offset >= 0; offset -= tombstoneSize {
		if tombstone := r.tombstones[offset:]; tombstone[0] == key[0] && bytes.HasPrefix(tombstone, key) {
			return tombstone[:tombstoneSize]
		}
	}
	return nil
}
