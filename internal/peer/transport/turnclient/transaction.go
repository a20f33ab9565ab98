package turnclient

import (
	"time"

	"github.com/pion/stun/v4"

	"github.com/galewright/galewright/internal/platform/clock"
)

const (
	// MinRetryInterval is the first wait for a response over UDP. A spurious
	// retransmission on a long route is cheaper than a late one on a short route.
	MinRetryInterval = 100 * time.Millisecond
	// MaxRetryInterval is the period of a request that is never answered. It is below the shortest common NAT timeout.
	MaxRetryInterval = 15 * time.Second
)

// Schedule holds the send times of a STUN request that is repeated until it is answered. No request times out.
// The wait grows with the request's age, so it suits every round trip, and an outage costs few packets.
type Schedule struct {
	// DueAt is when the request is sent next.
	DueAt time.Duration
	// PendingSince is the time of the first transmission, or clock.Never before it.
	PendingSince time.Duration
}

// NewSchedule returns the schedule of a request that is first sent at dueAt.
func NewSchedule(dueAt time.Duration) Schedule { return Schedule{dueAt, clock.Never} }

// TakeDue reports whether the request must be sent now and, if so, schedules its retransmission.
func (s *Schedule) TakeDue(now, minInterval time.Duration) bool {
	if now < s.DueAt {
		return false
	}
	s.PendingSince = min(s.PendingSince, now)
	s.DueAt = now + min(max((now-s.PendingSince)/2, minInterval), MaxRetryInterval)
	return true
}

// transaction is a request that awaits a success response.
type transaction struct {
	Schedule
	id [stun.TransactionIDSize]byte
	// challenged is set if the previous response was an authentication challenge.
	challenged bool
}

func newTransaction(dueAt time.Duration) transaction {
	return transaction{Schedule: NewSchedule(dueAt), id: stun.NewTransactionID()}
}
