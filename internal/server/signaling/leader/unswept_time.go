package leader

import "time"

// minSweepDelay is the part of a term before its first sweep, in which the gateways announce their sockets.
const minSweepDelay = 500 * time.Millisecond

// unsweptTime is how long a shard has had a leader since its last sweep, as one replica has seen it.
// A new leader continues from it, or else terms that are shorter than the sweep interval would stop all expiry.
type unsweptTime struct {
	duration  time.Duration
	updatedAt time.Time
	// clockMs is the registry's clock, which each sweep advances.
	clockMs uint64
}

func (r *replica) updateUnsweptTime(now time.Time) {
	switch {
	case r.registry == nil:
	case r.unswept.updatedAt.IsZero() || r.registry.GetClockMs() != r.unswept.clockMs:
		r.unswept = unsweptTime{clockMs: r.registry.GetClockMs()}
	case r.leaderID != 0:
		r.unswept.duration += now.Sub(r.unswept.updatedAt)
	}
	r.unswept.updatedAt = now
}

func (s *shard) getSweepInterval() time.Duration {
	return min(maxSweepInterval, s.config.Retention/4, s.config.IdleTimeout/4)
}

// resumeSweeps dates the previous sweep back by the unswept time. What this term hears then counts as heard after it.
func (s *shard) resumeSweeps(now time.Time) {
	s.sweptAt = now.Add(-min(s.leader.replicas[s.id].unswept.duration, s.getSweepInterval()-minSweepDelay))
}
