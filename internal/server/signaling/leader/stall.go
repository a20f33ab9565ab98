package leader

import (
	"cmp"
	"time"

	"github.com/galewright/galewright/internal/wire"
)

// repairTimeout is how long the existing paths get to end a stall once the field peer is back. It is the least deadline of the ladder's wait.
const repairTimeout = 2 * time.Second

// stallState tells a call that waits for a path from one whose link is down, or has just returned. After a regional
// outage the latter are thousands, and nearly all heal on the paths that they have. See journal/starved-relays.md.
type stallState struct {
	// startedAt is zero unless the session is stalled.
	startedAt time.Time
	// fieldPresentSince is zero unless the field peer has been heard since startedAt, and is still reachable.
	fieldPresentSince time.Time
}

func (s *session) trackStall(now time.Time) {
	if !s.isStalled(now) {
		s.stall = stallState{}
		return
	}
	s.stall.startedAt = cmp.Or(s.stall.startedAt, now)
	s.stall.fieldPresentSince = cmp.Or(s.stall.fieldPresentSince, now)
	if s.getPeer(wire.Role_FIELD).heardAt.Before(s.stall.startedAt) || !s.isReachable(wire.Role_FIELD, now) {
		s.stall.fieldPresentSince = time.Time{}
	}
}

// needsRecoveryPath reports whether only a new relay path is likely to end the session's stall.
func (s *session) needsRecoveryPath(now time.Time) bool {
	since := s.stall.fieldPresentSince
	return !since.IsZero() && (s.state.Grant.CountUsablePaths(wire.PathKind_RELAY) == 0 || s.hasPassed(since.Add(repairTimeout), now))
}
