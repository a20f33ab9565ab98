// Package admission holds the cluster-wide budget for joins, rejoins and relay
// allocations, and the queue of sessions that wait for it.
//
// It has no I/O, goroutines or clock. The admission leader creates a Queue when it
// is elected, calls Submit and Cancel as requests arrive, and calls Admit after
// each Submit and at NextAdmitTime.
package admission

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"
)

const (
	// DefaultRatePerSecond is what 12 signaling and 30 relay nodes are sized for.
	DefaultRatePerSecond = 400
	// minRatePerSecond and maxRatePerSecond limit Config.RatePerSecond.
	minRatePerSecond = 0.01
	maxRatePerSecond = 1_000_000
	// DefaultCapacity holds every session of a 40,000-session cluster, with slack.
	DefaultCapacity = 100_000

	// Joins get 1/joinDivisor of the whole budget while recoveries wait too, also if relays withhold a part.
	joinDivisor = 10
	// minRetryAfter and maxRetryAfter govern when a refused request returns: not so
	// soon that retries become the load, and soon enough to find freed capacity.
	minRetryAfter, maxRetryAfter = time.Second, 30 * time.Second
)

// ErrConfig reports a Config value outside its limits.
var ErrConfig = errors.New("admission: invalid configuration")

// Class is the priority of a request; a greater value is more urgent.
type Class int

// The request classes.
const (
	// ClassStandby allocates a standby relay path or joins a spare leg, only from otherwise unused budget.
	ClassStandby Class = iota
	// ClassJoin starts a new session.
	ClassJoin
	// ClassRecovery is a rejoin or a relay allocation for a stalled session.
	ClassRecovery
	classCount
)

// String returns the class name used in logs and metrics.
func (c Class) String() string {
	return [classCount]string{"standby", "join", "recovery"}[c]
}

// Config holds the limits of a Queue. A zero field selects its default.
type Config struct {
	// RatePerSecond is the most grants in any one-second window. A fractional
	// rate above 1 is therefore rounded down.
	RatePerSecond float64
	// Capacity is the most entries of each class, so no class displaces another.
	Capacity int
	// OnGrant, if not nil, observes each grant and the number of entries that still wait.
	OnGrant func(now time.Time, waitingCount int) `json:"-"`
}

// Validate returns an [ErrConfig] if a value is outside its limits.
func (c Config) Validate() error {
	rate := cmp.Or(c.RatePerSecond, DefaultRatePerSecond)
	if inRange := rate >= minRatePerSecond && rate <= maxRatePerSecond; !inRange {
		return fmt.Errorf("%w: rate %v/s is outside [%v, %v]", ErrConfig, rate, minRatePerSecond, maxRatePerSecond)
	}
	if c.Capacity < 0 {
		return fmt.Errorf("%w: capacity %d is negative", ErrConfig, c.Capacity)
	}
	return nil
}

// Request asks for one admission.
type Request struct {
	SessionID string
	Class     Class
	// Age is how long the request has already waited, for example under a previous
	// leader. It orders the entry as if it had been submitted that much earlier.
	Age time.Duration
}

// Result is the answer to Submit: queued, or refused with RetryAfter.
type Result struct {
	Queued bool
	// Position counts the current entries that will be granted earlier.
	Position int
	// Estimate is the time until the grant if no more urgent request arrives.
	Estimate time.Duration
	// RetryAfter is positive exactly when Queued is false.
	RetryAfter time.Duration
}

// Grant is one spent admission.
type Grant struct {
	SessionID string
	Class     Class
	Waited    time.Duration
}

type entry struct {
	sessionID string
	class     Class
	since     time.Time
	sequence  uint64 // orders entries with equal since
}

func compareEntries(a, b *entry) int {
	return cmp.Or(a.since.Compare(b.since), cmp.Compare(a.sequence, b.sequence))
}

// Queue is the budget and its waiting sessions. It is not safe for concurrent use.
type Queue struct {
	capacity int
	rate     float64
	bucket   bucket
	onGrant  func(time.Time, int)
	// Every entry is in entries and in the list of its class, sorted by compareEntries.
	entries             map[string]*entry
	lists               [classCount][]*entry
	sequence            uint64
	recoveriesSinceJoin int // at most getRecoveriesPerJoin
}

// NewQueue returns a queue whose budget is empty at now, so the rate also holds
// across a change of leader.
func NewQueue(config Config, now time.Time) (*Queue, error) {
	if err := config.Validate(); err != nil {
		return nil, err
	}
	rate := cmp.Or(config.RatePerSecond, DefaultRatePerSecond)
	return &Queue{
		capacity: cmp.Or(config.Capacity, DefaultCapacity),
		rate:     rate,
		bucket:   newBucket(rate, now),
		onGrant:  config.OnGrant,
		entries:  make(map[string]*entry),
	}, nil
}

// ResetBudget empties the budget as NewQueue does, because another leader may have granted until now.
func (q *Queue) ResetBudget(now time.Time) { q.bucket = newBucket(q.rate, now) }

// Submit queues a request; only Admit grants. A session has one entry: a repeated
// request never moves it back, and a request of a higher class replaces it.
func (q *Queue) Submit(request Request, now time.Time) Result {
	since := now.Add(-max(0, request.Age))
	current := q.entries[request.SessionID]
	switch {
	case current == nil || request.Class > current.class:
		if length := q.Len(request.Class); length >= q.capacity {
			halfDrained := q.estimateWait(q.countAhead(request.Class, length/2), now)
			return Result{RetryAfter: min(max(halfDrained, minRetryAfter), maxRetryAfter)}
		}
		current = q.replaceEntry(request, since)
	case request.Class == current.class && since.Before(current.since):
		q.advanceEntry(current, since)
	}
	position := q.countAhead(current.class, q.findIndex(current))
	return Result{Queued: true, Position: position, Estimate: q.estimateWait(position, now)}
}

// Cancel removes the session's entry and reports whether it had one.
func (q *Queue) Cancel(sessionID string) bool {
	current, found := q.entries[sessionID]
	if found {
		index := q.findIndex(current)
		q.lists[current.class] = slices.Delete(q.lists[current.class], index, index+1)
		delete(q.entries, sessionID)
	}
	return found
}

// Admit removes and returns every entry that the budget permits at now.
func (q *Queue) Admit(now time.Time) []Grant {
	var grants []Grant
	for len(q.entries) > 0 && q.bucket.takeToken(now) {
		class := q.advanceClass()
		first := q.lists[class][0]
		q.lists[class][0] = nil
		q.lists[class] = q.lists[class][1:]
		delete(q.entries, first.sessionID)
		grants = append(grants, Grant{SessionID: first.sessionID, Class: class, Waited: now.Sub(first.since)})
		if q.onGrant != nil {
			q.onGrant(now, len(q.entries))
		}
	}
	return grants
}

// SetWithheld lowers the grants in any one-second window by count, which relays may spend instead. One grant always remains.
func (q *Queue) SetWithheld(count int) {
	q.bucket.withheldCount = min(count, len(q.bucket.releases)-1)
	q.recoveriesSinceJoin = min(q.recoveriesSinceJoin, q.getRecoveriesPerJoin())
}

// getRecoveriesPerJoin leaves recoveries at least half of what is not withheld.
func (q *Queue) getRecoveriesPerJoin() int {
	rate := len(q.bucket.releases)
	return max(joinDivisor*(rate-q.bucket.withheldCount)/rate-1, 1)
}

// NextAdmitTime returns the earliest time at which Admit grants, which may have
// passed, or false if the queue is empty.
func (q *Queue) NextAdmitTime() (time.Time, bool) {
	return q.bucket.getReadyTime(), len(q.entries) > 0
}

// Len returns the number of waiting entries of a class.
func (q *Queue) Len(class Class) int {
	return len(q.lists[class])
}

func (q *Queue) replaceEntry(request Request, since time.Time) *entry {
	q.Cancel(request.SessionID)
	q.sequence++
	added := &entry{sessionID: request.SessionID, class: request.Class, since: since, sequence: q.sequence}
	q.entries[added.sessionID] = added
	q.lists[added.class] = slices.Insert(q.lists[added.class], q.findIndex(added), added)
	return added
}

// advanceEntry moves an entry toward the front. It shifts only the entries that it passes, since the
// delays of messages make about every second repetition of a request seem slightly older.
func (q *Queue) advanceEntry(moved *entry, since time.Time) {
	list, oldIndex := q.lists[moved.class], q.findIndex(moved)
	q.sequence++
	moved.since, moved.sequence = since, q.sequence
	newIndex, _ := slices.BinarySearchFunc(list[:oldIndex], moved, compareEntries)
	copy(list[newIndex+1:], list[newIndex:oldIndex])
	list[newIndex] = moved
}

func (q *Queue) findIndex(target *entry) int {
	index, _ := slices.BinarySearchFunc(q.lists[target.class], target, compareEntries)
	return index
}

// advanceClass selects the class of the next grant. The queue must not be empty.
func (q *Queue) advanceClass() Class {
	joinWaits := q.Len(ClassJoin) > 0
	switch {
	case q.Len(ClassRecovery) > 0 && (!joinWaits || q.recoveriesSinceJoin < q.getRecoveriesPerJoin()):
		if joinWaits {
			q.recoveriesSinceJoin++
		}
		return ClassRecovery
	case joinWaits:
		q.recoveriesSinceJoin = 0
		return ClassJoin
	default:
		return ClassStandby
	}
}

// countAhead returns how many entries advanceClass serves before the one at index in class.
func (q *Queue) countAhead(class Class, index int) int {
	recoveriesPerJoin := q.getRecoveriesPerJoin()
	switch class {
	case ClassRecovery:
		return index + min(q.Len(ClassJoin), (index+q.recoveriesSinceJoin)/recoveriesPerJoin)
	case ClassJoin:
		return index + min(q.Len(ClassRecovery), (index+1)*recoveriesPerJoin-q.recoveriesSinceJoin)
	default:
		return index + q.Len(ClassRecovery) + q.Len(ClassJoin)
	}
}

func (q *Queue) estimateWait(position int, now time.Time) time.Duration {
	return max(0, q.bucket.getReadyTime().Sub(now)) + time.Duration(position)*q.bucket.getInterval()
}
