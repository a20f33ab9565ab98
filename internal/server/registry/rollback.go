package registry

import (
	"slices"

	"github.com/galewright/galewright/internal/server/registry/timeline"
	"github.com/galewright/galewright/internal/wire"
)

// markRollback makes every counter skip the values that lost commits may have used. The wall clock bounds
// those, also if one backup is restored twice: a session takes under a version a millisecond and an epoch a second.
func (r *Registry) markRollback(command *Command) Result {
	timeMs, isTrusted := uint64(max(command.TimeMs, 0)), command.getRules().trustsRestoredSessions
	if !isTrusted {
		r.restoredAt = int64(timeMs / 1000)
	}
	r.outbox.LastSequence = max(r.outbox.LastSequence, timeMs)
	r.recordFreezeLoss(int64(timeMs), int64(timeMs))
	r.skipLostCallVersions(timeMs)
	for _, id := range r.ListUnpackedSessionIDs() {
		if session := r.decodeUnlessPacked(id); !session.HasEnded() {
			session.EpochGaps = appendGap(session.EpochGaps, session.Grant.Epoch+1, timeMs/1000)
			session.VersionGaps = appendGap(session.VersionGaps, session.Version+1, timeMs)
			session.Version = session.VersionGaps[len(session.VersionGaps)-1].Last + 1
			if !isTrusted {
				r.beginMutation(session, command).awaitReturns()
			}
			// A lost commit may have recorded the end of the freeze. If it lasts, the expert reports it again.
			if log := session.Freezes; log != nil && r.format >= format4 {
				log.Open, log.LastPicture = nil, nil
				timeline.DiscardOpenGap(log.Timeline)
			}
		}
	}
	return applied
}

// awaitReturns follows a rollback. Until a role has returned, it may know of a lost end, cancellation or publication.
func (m *mutation) awaitReturns() {
	for _, participant := range []*Participant{m.session.Field, m.session.Expert} {
		if participant != nil {
			participant.AwaitsReturn = true
		}
	}
	m.recordEvent(&Event{Kind: EventKind_SESSION_RESTORED, IsDegraded: m.session.Degraded})
}

// recordReturn follows a registration of role. The leader proposes none for a peer that knows of a lost commit, so
// once both roles have returned, the records of the active transfers are current and no longer precede the rollback.
func (m *mutation) recordReturn(role wire.Role) {
	m.session.getParticipant(role).AwaitsReturn = false
	if m.session.AwaitsReturn(role.Other()) {
		return
	}
	for _, transfer := range m.session.Transfers {
		if transfer.State == wire.TransferState_TRANSFER_ACTIVE {
			m.markChanged(&transfer.Version)
		}
	}
}

// AwaitsReturn reports whether the live session has had no registration of role since its latest rollback.
func (s *Session) AwaitsReturn(role wire.Role) bool {
	return !s.HasEnded() && s.getParticipant(role).GetAwaitsReturn()
}

// AwaitsSender reports whether change would finalize a transfer whose sender may have cancelled it in a lost commit.
func (r *Registry) AwaitsSender(session *Session, change *wire.TransferChange) bool {
	if change.State != wire.TransferState_TRANSFER_FINALIZING {
		return false
	}
	transfer := r.FindTransfer(session, change.Id)
	return transfer.GetState() == wire.TransferState_TRANSFER_ACTIVE && session.AwaitsReturn(transfer.Sender)
}

func appendGap(gaps []*Gap, first, last uint64) []*Gap {
	gap := findGap(gaps, first)
	if gap == nil {
		gap = &Gap{First: first, Last: first}
		gaps = append(gaps, gap)
	}
	gap.Last = max(gap.Last, last)
	return gaps
}

func findGap(gaps []*Gap, value uint64) *Gap {
	if index := slices.IndexFunc(gaps, func(g *Gap) bool { return g.First <= value && value <= g.Last }); index >= 0 {
		return gaps[index]
	}
	return nil
}

// HasLost reports whether this state lacks the commit that produced version or epoch, which a peer has seen.
func (s *Session) HasLost(version, epoch uint64) bool {
	return version > s.Version || s.HasSkipped(version) || epoch > s.Grant.Epoch || findGap(s.EpochGaps, epoch) != nil
}

// HasSkipped reports whether only a commit that a declared rollback has lost can have produced version.
func (s *Session) HasSkipped(version uint64) bool { return findGap(s.VersionGaps, version) != nil }

// precedesRollback reports whether lost commits may have followed version.
func (s *Session) precedesRollback(version uint64) bool {
	return s.EndReason == wire.Reason_REGISTRY_ROLLED_BACK ||
		slices.ContainsFunc(s.VersionGaps, func(gap *Gap) bool { return version < gap.First })
}

// skipLostEpochs precedes the increment of the epoch.
func (m *mutation) skipLostEpochs() {
	if gap := findGap(m.session.EpochGaps, m.grant.Epoch+1); gap != nil {
		m.grant.Epoch = gap.Last
	}
}

// countSkippedEpochs returns the number of epochs below epoch that have no attempt.
func (s *Session) countSkippedEpochs(epoch uint64) (count uint64) {
	for _, gap := range s.EpochGaps {
		if gap.Last < epoch {
			count += gap.Last - gap.First + 1
		}
	}
	return count
}
