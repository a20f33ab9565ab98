package core

import (
	"slices"
	"time"
)

const (
	// maxClockDifference is how far two wall clocks may differ and still agree. It exceeds any delay of
	// an announcement, and is small beside the five minutes by which a token's issuer may be ahead.
	maxClockDifference = 10 * time.Second
	// clockErrorDelay is how long a difference must last. After a pause, a node first reads old announcements.
	clockErrorDelay = 500 * time.Millisecond
)

// clockMonitor compares the local wall clock with those in the members' announcements.
type clockMonitor struct {
	// clockError is [Status.ClockError].
	clockError time.Duration
	// agreedAt is the last running time at which no majority contradicted the local clock.
	agreedAt time.Duration
}

// readWallClockMs returns 0 if the node has no wall clock.
func (c *Core) readWallClockMs() int64 {
	if c.config.GetWallTime == nil {
		return 0
	}
	return c.config.GetWallTime().UnixMilli()
}

func (c *Core) measureClockLead(peerClockMs int64) (lead time.Duration, isKnown bool) {
	if peerClockMs == 0 || c.config.GetWallTime == nil {
		return 0, false
	}
	return c.config.GetWallTime().Sub(time.UnixMilli(peerClockMs)), true
}

// findMajorityClockLead returns how far the local clock is ahead of a majority
// of the announced clocks that agree with each other, or 0 if there is none.
func (c *Core) findMajorityClockLead() time.Duration {
	leads := append(make([]time.Duration, 0, maxMemberCount), 0)
	for _, member := range c.topology.Members {
		if p := c.getPeer(member.Id); p.hasClockLead && c.isHeard(member.Id) {
			leads = append(leads, p.clockLead)
		}
	}
	slices.Sort(leads)
	median, agreeingCount := leads[len(leads)/2], 0
	for _, lead := range leads {
		if (lead - median).Abs() <= maxClockDifference {
			agreeingCount++
		}
	}
	if 2*agreeingCount <= len(leads) {
		return 0
	}
	return median
}

func (c *Core) updateClockError() {
	monitor, lead := &c.clock, c.findMajorityClockLead()
	switch wasWrong := monitor.clockError != 0; {
	case lead.Abs() <= maxClockDifference:
		*monitor = clockMonitor{agreedAt: c.now}
		if wasWrong {
			c.config.Logger.Info("the wall clock agrees with the other nodes again")
		}
	case c.now-monitor.agreedAt >= clockErrorDelay:
		monitor.clockError = lead
		if !wasWrong {
			c.config.Logger.Error(describeClockError(lead) + "; this node uses their time and leads no shard")
		}
	}
}

func describeClockError(clockError time.Duration) string {
	direction := " ahead of"
	if clockError < 0 {
		direction = " behind"
	}
	return "the wall clock is " + clockError.Abs().Round(time.Second).String() + direction + " the other nodes"
}
