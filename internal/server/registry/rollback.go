package registry

import (
	"slices"

	"github.com/galewright/galewright/internal/wire"
)

// markRollback makes every counter skip the values that lost commits may have used. The wall clock bounds
// those, also if one backup is restored twice: a session takes under a version a millisecond and an epoch a second.
func (r *Registry) markRollback(timeMs uint64) Result {
	r.outbox.LastSequence = max(r.outbox.LastSequence, timeMs)
	for _, id := range r.ListUnpackedSessionIDs() {
		if session := r.decodeUnlessPacked(id); !session.HasEnded() {
			session.EpochGaps = appendGap(session.EpochGaps, session.Grant.Epoch+1, timeMs/1000)
			session.VersionGaps = appendGap(session.VersionGaps, session.Version+1, timeMs)
			session.Version = session.VersionGaps[len(session.VersionGaps)-1].Last + 1
			// A lost commit may have recorded the end of the freeze. If it lasts, the expert reports it again.
			if log := session.Freezes; log != nil && r.format >= format4 {
				log.Open, log.LastPicture = nil, nil
			}
		}
	}
	return applied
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
