// Package reservation decides which credentials a relay honours. It applies the
// shard leaders' updates, fences stale ones and expires leases. It performs no I/O
// and is not safe for concurrent use.
package reservation

import (
	"iter"
	"slices"
	"time"

	"github.com/galewright/galewright/internal/server/relay/control"
)

// LeaseDuration is how long a shard's reservations stay valid without a renewal.
// It is far above an election, so a leader change never expires a path.
const LeaseDuration = 30 * time.Second

// A session without a lease stays for as long as its paths have had traffic within one of these periods.
const (
	// LeaderlessIdleTimeout applies while the shard has no leader. It covers a
	// link outage during a registry outage, when no new path can be granted.
	LeaderlessIdleTimeout = 12 * time.Hour
	// unlistedIdleTimeout applies to a session that a leader of a lower term has omitted.
	unlistedIdleTimeout = 2 * time.Minute
)

// Owner holds the resources of reserved paths.
type Owner interface {
	// SetPath adds a path or updates its settings. Its key never changes.
	SetPath(path *control.Path)
	// RemovePath closes a path for good.
	RemovePath(username string)
	// HasTraffic reports whether a path has forwarded a packet within the last period.
	HasTraffic(username string, period time.Duration) bool
}

// Table holds a relay's reservations.
//
// It needs no record of released sessions: one leader per shard is obeyed, its
// updates arrive in order, and a new leader or connection starts with a snapshot.
type Table struct {
	owner  Owner
	shards map[uint32]*shard
	// sessionsByUsername has an entry for exactly the paths that the owner holds.
	sessionsByUsername map[string]*session
}

type shard struct {
	term      uint64
	expiresAt time.Duration
	sessions  map[string]*session
}

type session struct {
	shard          *shard
	epoch, version uint64
	paths          []*control.Path
	// isUnlisted excludes the session from its shard's lease.
	isUnlisted bool
}

func (s *session) isLeased(now time.Duration) bool { return now < s.shard.expiresAt && !s.isUnlisted }

// NewTable returns an empty table that reports changes to owner.
func NewTable(owner Owner) *Table {
	return &Table{owner: owner, shards: map[uint32]*shard{}, sessionsByUsername: map[string]*session{}}
}

// AllowsAllocation reports whether username belongs to a path that its shard's newest leader has listed. The admission
// of that path covers its allocations, so they need no lease.
func (t *Table) AllowsAllocation(username string) bool {
	s := t.sessionsByUsername[username]
	return s != nil && !s.isUnlisted
}

// IteratePaths yields the session ID and the settings of each path of a shard.
func (t *Table) IteratePaths(shardID uint32) iter.Seq2[string, *control.Path] {
	return func(yield func(string, *control.Path) bool) {
		current := t.shards[shardID]
		if current == nil {
			return
		}
		for sessionID, s := range current.sessions {
			for _, path := range s.paths {
				if !yield(sessionID, path) {
					return
				}
			}
		}
	}
}

// Apply applies update and renews its shard's lease. It returns false, and changes
// nothing, if the sender is deposed or must send a snapshot first.
func (t *Table) Apply(now time.Duration, update *control.ShardUpdate) bool {
	current := t.shards[update.Shard]
	switch {
	case !update.Snapshot:
		if current == nil || current.term != update.Term || now >= current.expiresAt {
			return false
		}
	case current == nil:
		current = &shard{sessions: map[string]*session{}}
		t.shards[update.Shard] = current
	case update.Term < current.term && now < current.expiresAt:
		return false
	case update.Term < current.term:
		// A restored registry continues from a lower term. The sender may as well
		// be a deposed leader, so the sessions that it omits stay while they have traffic.
		for _, s := range current.sessions {
			s.isUnlisted = true
		}
	default:
		t.removeUnlistedSessions(current, update.Reservations)
	}
	current.term, current.expiresAt = update.Term, now+LeaseDuration
	for _, reservation := range update.Reservations {
		t.applyReservation(current, reservation)
	}
	return true
}

// Expire removes the sessions that have neither a lease nor traffic. A shard's term
// is forgotten with its last session, so a re-created cluster can use the relay.
func (t *Table) Expire(now time.Duration) {
	for shardID, current := range t.shards {
		for sessionID, s := range current.sessions {
			if !s.isLeased(now) && !t.hasTraffic(s) {
				t.removeSession(current, sessionID)
			}
		}
		if len(current.sessions) == 0 && now >= current.expiresAt {
			delete(t.shards, shardID)
		}
	}
}

func (t *Table) hasTraffic(s *session) bool {
	period := LeaderlessIdleTimeout
	if s.isUnlisted {
		period = unlistedIdleTimeout
	}
	return slices.ContainsFunc(s.paths, func(path *control.Path) bool { return t.owner.HasTraffic(path.Username, period) })
}

func (t *Table) removeUnlistedSessions(current *shard, reservations []*control.Reservation) {
	listed := make(map[string]bool, len(reservations))
	for _, reservation := range reservations {
		listed[reservation.SessionId] = true
	}
	for sessionID := range current.sessions {
		if !listed[sessionID] {
			t.removeSession(current, sessionID)
		}
	}
}

func (t *Table) applyReservation(current *shard, reservation *control.Reservation) {
	if len(reservation.Paths) == 0 {
		t.removeSession(current, reservation.SessionId)
		return
	}
	s := current.sessions[reservation.SessionId]
	if s == nil {
		s = &session{shard: current}
		current.sessions[reservation.SessionId] = s
	}
	s.isUnlisted = false
	if reservation.Epoch >= s.epoch && reservation.Version >= s.version {
		s.epoch, s.version = reservation.Epoch, reservation.Version
		t.replacePaths(s, reservation.Paths)
	}
}

func (t *Table) removeSession(current *shard, sessionID string) {
	if s := current.sessions[sessionID]; s != nil {
		t.replacePaths(s, nil)
		delete(current.sessions, sessionID)
	}
}

// replacePaths skips a path whose username belongs to another session or path.
func (t *Table) replacePaths(s *session, paths []*control.Path) {
	var accepted []*control.Path
	for _, path := range paths {
		holder := t.sessionsByUsername[path.Username]
		if (holder == nil || holder == s) && findPath(accepted, path.Username) == nil {
			accepted = append(accepted, path)
		}
	}
	for _, previous := range s.paths {
		if next := findPath(accepted, previous.Username); next == nil || !slices.Equal(next.Key, previous.Key) {
			delete(t.sessionsByUsername, previous.Username)
			t.owner.RemovePath(previous.Username)
		}
	}
	s.paths = accepted
	for _, path := range accepted {
		t.sessionsByUsername[path.Username] = s
		t.owner.SetPath(path)
	}
}

func findPath(paths []*control.Path, username string) *control.Path {
	for _, path := range paths {
		if path.Username == username {
			return path
		}
	}
	return nil
}
