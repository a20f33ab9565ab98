package leader

import "time"

// A degraded session is absent once a peer is gone rather than cut off. A peer that sent a farewell is gone at
// once. Silence can be an outage, so it stays degraded for long enough to raise an alert and have it handled.
const (
	// abandonedTimeout applies while both peers are silent.
	abandonedTimeout = 15 * time.Minute
	// awaitedTimeout applies while the other peer is connected, so that a user may be waiting.
	awaitedTimeout = 2 * time.Hour
)

// isAbsent reports whether a peer of a degraded session is gone. The session stays absent until both are reachable.
func (s *session) isAbsent(wasAbsent bool, now time.Time) bool {
	if wasAbsent {
		return !s.isReachable(roles[0], now) || !s.isReachable(roles[1], now)
	}
	isAbandoned := true
	for index := range s.peers {
		peer := &s.peers[index]
		silentSince := selectLater(peer.heardAt, s.loadedAt)
		if peer.hasFarewell || s.hasPassed(silentSince.Add(awaitedTimeout), now) {
			return true
		}
		isAbandoned = isAbandoned && s.hasPassed(silentSince.Add(abandonedTimeout), now)
	}
	return isAbandoned
}

func selectLater(a, b time.Time) time.Time {
	if a.After(b) {
		return a
	}
	return b
}
