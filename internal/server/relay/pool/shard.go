package pool

import (
	"context"
	"slices"

	"github.com/pion/stun/v4"

	"github.com/galewright/galewright/internal/server/relay/control"
)

// Leadership identifies one term of this node as the leader of a shard.
type Leadership struct {
	Shard uint32
	// Term rises with every leader change of the shard. Relays obey the highest.
	Term uint64
	// Confirm returns nil only if this node was still the leader in Term at some
	// time after the call began (Raft's ReadIndex). A restarted relay knows no
	// terms, so the pool calls it before it sends the shard on a new connection.
	// It may block until ctx ends, and is called concurrently.
	Confirm func(ctx context.Context) error
}

// Reservation declares all relay paths of one session.
type Reservation struct {
	SessionID string
	Epoch     uint64
	// Version rises with every change of the session, within an epoch too.
	Version uint64
	Paths   []Path
}

// Path is one relay path of a session.
type Path struct {
	ID      uint32
	RelayID string
	// Username is unique in the cluster. Both peers may allocate with it.
	Username string
	Password string
	Standby  bool
	// PeerAbsent releases the capacity of a path whose session has lost a peer. Its credential stays valid.
	PeerAbsent bool
	// RateCap is [Placement.RateCap]. 0 selects the relay's maximum.
	RateCap int64
	// ICEUfrag and ICEPassword are optional, and belong to the peer that holds the
	// allocation. The relay permits any source whose connectivity check they authenticate.
	ICEUfrag    string
	ICEPassword string
}

// Shard holds the reservations of one [Leadership].
type Shard struct {
	pool         *Pool
	leadership   Leadership
	reservations map[string]Reservation // by session ID
}

// AcquireShard starts to maintain the reservations of a shard that this node now
// leads, in place of any earlier term. reservations must be complete: the relays
// close the shard's other paths.
func (p *Pool) AcquireShard(leadership Leadership, reservations []Reservation) *Shard {
	s := &Shard{pool: p, leadership: leadership, reservations: make(map[string]Reservation, len(reservations))}
	for _, reservation := range reservations {
		reservation.Paths = slices.Clone(reservation.Paths)
		s.reservations[reservation.SessionID] = reservation
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.shards[leadership.Shard] = s
	for _, r := range p.relays {
		if r.connection != nil {
			r.connection.wakeup.Notify()
		}
	}
	return s
}

// Reserve replaces the relay paths of a session; the relays close those that it
// omits. It ignores a reservation whose epoch or version is older than the last.
func (s *Shard) Reserve(reservation Reservation) {
	s.pool.mutex.Lock()
	defer s.pool.mutex.Unlock()
	previous := s.reservations[reservation.SessionID]
	if reservation.Epoch < previous.Epoch || reservation.Version < previous.Version {
		return
	}
	reservation.Paths = slices.Clone(reservation.Paths)
	s.reservations[reservation.SessionID] = reservation
	// Most epoch changes keep the relay paths, and cost the relays nothing.
	if !slices.Equal(previous.Paths, reservation.Paths) {
		s.markChangedLocked(previous)
		s.markChangedLocked(reservation)
	}
}

// Release closes all relay paths of a session that has ended, and frees its state.
func (s *Shard) Release(sessionID string) {
	s.pool.mutex.Lock()
	defer s.pool.mutex.Unlock()
	s.markChangedLocked(s.reservations[sessionID])
	delete(s.reservations, sessionID)
}

// Forget stops maintaining the reservations without releasing them, so that the
// next leader takes them over. Later calls on s have no effect on any relay.
func (s *Shard) Forget() {
	s.pool.mutex.Lock()
	defer s.pool.mutex.Unlock()
	if s.pool.shards[s.leadership.Shard] == s {
		delete(s.pool.shards, s.leadership.Shard)
	}
}

// markChangedLocked schedules the session for each relay that reservation names.
func (s *Shard) markChangedLocked(reservation Reservation) {
	for _, path := range reservation.Paths {
		if r := s.pool.findRelayLocked(path.RelayID); r != nil && r.connection != nil {
			r.connection.markChangedLocked(s, reservation.SessionID)
		}
	}
}

// encodeSnapshotLocked returns the shard's reservations that have a path on a relay.
func (s *Shard) encodeSnapshotLocked(relayID string) []*control.Reservation {
	var encoded []*control.Reservation
	for sessionID, reservation := range s.reservations {
		if slices.ContainsFunc(reservation.Paths, func(path Path) bool { return path.RelayID == relayID }) {
			encoded = append(encoded, s.encodeReservationLocked(sessionID, relayID))
		}
	}
	return encoded
}

// encodeReservationLocked returns the part of a session's reservation that concerns
// one relay. For a released session, that has no paths.
func (s *Shard) encodeReservationLocked(sessionID, relayID string) *control.Reservation {
	reservation := s.reservations[sessionID]
	encoded := &control.Reservation{SessionId: sessionID, Epoch: reservation.Epoch, Version: reservation.Version}
	for _, path := range reservation.Paths {
		if path.RelayID == relayID {
			encoded.Paths = append(encoded.Paths, &control.Path{
				Id:          path.ID,
				Username:    path.Username,
				Key:         stun.NewLongTermIntegrity(path.Username, control.Realm, path.Password),
				Standby:     path.Standby,
				PeerAbsent:  path.PeerAbsent,
				RateCap:     path.RateCap,
				IceUfrag:    path.ICEUfrag,
				IcePassword: path.ICEPassword,
			})
		}
	}
	return encoded
}
