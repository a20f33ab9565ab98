package leader

import (
	"time"

	"github.com/galewright/galewright/internal/server/registry"
)

// longLeaseTimeout is the time without a late confirmation after which an admitter gives up its long lease.
// It exceeds endorsementLease, so an inherited lease has expired by then.
const longLeaseTimeout = 10 * time.Second

// longLeaseNodeDelay is the delay of a saturated node at which a confirmation's three hops exceed maxConfirmationAge.
// The record is then committed ahead, since two late confirmations and that commit would take seconds in a storm.
const longLeaseNodeDelay = 100 * time.Millisecond

// longLease lets an admitter grant while its confirmations are too slow or too uneven to be valid, as on a saturated node.
// It then relies on a confirmation for endorsementLease, and a record in its shard makes a successor wait that long.
type longLease struct {
	shard *shard
	// inheritedUntil is the expiry of a lease of another process, or zero.
	inheritedUntil time.Time
	// neededUntil is when the record should be cleared. From then on it is not used.
	neededUntil time.Time
	// lateAt is the end of the newest confirmation that was void on arrival.
	lateAt time.Time
}

func newLongLease(led *shard) longLease {
	if !led.registry.HasLongAdmissionLease() {
		return longLease{shard: led}
	}
	return longLease{
		shard: led, inheritedUntil: led.leader.endorser.shards[led.id].inheritedUntil,
		neededUntil: led.config.Clock.Now().Add(longLeaseTimeout),
	}
}

// recordConfirmation ignores a single late one, which a pause of the process causes too.
func (l *longLease) recordConfirmation(now time.Time, isValid bool) {
	if isValid {
		return
	}
	if now.Sub(l.lateAt) < longLeaseTimeout {
		l.neededUntil = now.Add(longLeaseTimeout)
	}
	l.lateAt = now
}

func (l *longLease) isValid(now time.Time) bool {
	return l.shard.registry.HasLongAdmissionLease() && !l.shard.isChangingLongLease && now.Before(l.neededUntil) &&
		now.Sub(l.shard.endorsement.confirmedAt) < endorsementLease-endorsementMargin
}

func (l *longLease) updateRecord(now time.Time) {
	if l.shard.leader.getNodeDelay() >= longLeaseNodeDelay {
		l.neededUntil = now.Add(longLeaseTimeout)
	}
	isNeeded := now.Before(l.neededUntil)
	if isNeeded == l.shard.registry.HasLongAdmissionLease() || l.shard.isChangingLongLease || l.shard.leader.formatVersion < endorsementFormat {
		return
	}
	l.shard.isChangingLongLease = true
	l.shard.proposeCommand(&registry.Command{SetLongAdmissionLease: &isNeeded}, func(registry.Result, error) {
		l.shard.isChangingLongLease = false
	})
}
