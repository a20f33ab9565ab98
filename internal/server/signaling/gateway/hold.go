package gateway

import "time"

// A burst of recoveries is over before an overload is detected. So saves and freeze
// reports wait for as long as the node has a backlog; see journal/storm-backlog.md.

const (
	// maxHoldDuration keeps the gap between two saves, with wire.MaxSaveInterval, under 8 s.
	maxHoldDuration = 4 * time.Second
	// holdStep separates the checks of a held request.
	holdStep = 2 * TickInterval
)

func (g *Gateway) holdsRequests() bool { return g.saturation.median >= backloggedDelay }

// holdRequest postpones the first forward of a deferrable request by holdStep, and reports whether it has.
func (s *Socket) holdRequest(pending *pendingRequest, now time.Time) bool {
	age := now.Sub(pending.receivedAt)
	if pending.isUrgent() || pending.wasForwarded || age >= maxHoldDuration || !s.gateway.holdsRequests() {
		return false
	}
	pending.plannedDelay = batchDelay + age + holdStep
	pending.deadline = now.Add(holdStep + s.gateway.getReplyTimeout())
	s.scheduleResend(&pending.retry, now.Add(holdStep))
	return true
}
