package leader

import (
	"github.com/galewright/galewright/internal/server/relay/pool"
)

// A new leader builds the soft state of a session at its first message, and that of the others in slices.
// Building all at once would stop the node's commits and heartbeats for longer than an election timeout.

// loadSliceLength sessions take about half a tick.
const loadSliceLength = 256

// shardLoader is the work that remains until a shard has the soft state of all its sessions.
type shardLoader struct {
	sessionIDs []string
	// calls are the operator's, whose answers cover the whole shard.
	calls []func()
}

// unacquiredReservations discards the changes that the complete list in acquireReservationsIfDue will include.
type unacquiredReservations struct{}

func (unacquiredReservations) Reserve(pool.Reservation) {}
func (unacquiredReservations) Release(string)           {}
func (unacquiredReservations) Forget()                  {}

// loadSlice does nothing once all sessions are loaded.
func (s *shard) loadSlice() {
	if s.loader == nil {
		return
	}
	count := min(len(s.loader.sessionIDs), loadSliceLength)
	for _, id := range s.loader.sessionIDs[:count] {
		s.loadSession(id)
	}
	if s.loader.sessionIDs = s.loader.sessionIDs[count:]; len(s.loader.sessionIDs) == 0 {
		s.finishLoading()
	}
}

func (s *shard) finishLoading() {
	calls := s.loader.calls
	s.loader = nil
	s.acquireReservationsIfDue()
	for _, call := range calls {
		call()
	}
}

// acquireReservationsIfDue waits while a restore may follow, because the relays would close the paths of its sessions.
func (s *shard) acquireReservationsIfDue() {
	if _, isDue := s.reservations.(unacquiredReservations); !isDue || s.loader != nil || s.mayAwaitRestore() {
		return
	}
	var reservations []pool.Reservation
	for _, session := range sortSessions(s.sessions) {
		if reservation := session.buildReservation(); len(reservation.Paths) > 0 {
			reservations = append(reservations, reservation)
		}
	}
	s.reservations = s.config.Relays.AcquireShard(s.id, s.term, reservations)
}
