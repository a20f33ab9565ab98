package core

import (
	"slices"
	"time"

	"github.com/galewright/galewright/internal/server/replication/schema"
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
	// isCorrectionPending is set while a difference has not yet lasted for clockErrorDelay.
	isCorrectionPending bool
	// wasCompared is set once other nodes have confirmed or corrected the local clock, or count as down.
	wasCompared bool
	// originMs is the cluster's Unix time at zero on the driver's clock, as of the latest comparison, or 0.
	originMs int64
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

// listClockLeads returns how far the local clock is ahead of each heard member's, including its own, in ascending order.
func (c *Core) listClockLeads() []time.Duration {
	leads := append(make([]time.Duration, 0, maxMemberCount), 0)
	for _, member := range c.topology.Members {
		if p := c.getPeer(member.Id); p.hasClockLead && c.isHeard(member.Id) {
			leads = append(leads, p.clockLead)
		}
	}
	slices.Sort(leads)
	return leads
}

func countAgreeingClocks(leads []time.Duration, reference time.Duration) (count int) {
	for _, lead := range leads {
		if (lead - reference).Abs() <= maxClockDifference {
			count++
		}
	}
	return count
}

// estimateClockLead returns how far the local clock is ahead of a majority of leads that agree with each other, or 0 if
// there is none. While too few members are heard to tell, their last time continues on the driver's clock.
func (c *Core) estimateClockLead(leads []time.Duration) time.Duration {
	median, localOriginMs := leads[len(leads)/2], c.readWallClockMs()-c.lastTick.Milliseconds()
	hasAgreement, hearsMajority := 2*countAgreeingClocks(leads, median) > len(leads), 2*len(leads) > len(c.topology.Members)
	switch {
	case hasAgreement && hearsMajority:
		if median.Abs() <= maxClockDifference || c.clock.clockError != 0 {
			c.clock.originMs = localOriginMs - median.Milliseconds()
		}
		return median
	case c.clock.originMs != 0 && len(leads) < len(c.topology.Members):
		return time.Duration(localOriginMs-c.clock.originMs) * time.Millisecond
	case hasAgreement:
		return median
	default:
		return 0
	}
}

func (c *Core) isClockCompared() bool { return c.clock.wasCompared && !c.clock.isCorrectionPending }

func (c *Core) updateClockError() {
	monitor, leads := &c.clock, c.listClockLeads()
	lead := c.estimateClockLead(leads)
	switch wasWrong := monitor.clockError != 0; {
	case lead.Abs() <= maxClockDifference:
		monitor.clockError, monitor.agreedAt = 0, c.now
		if wasWrong {
			c.config.Logger.Info("the wall clock agrees with the other nodes again")
		}
	case c.now-monitor.agreedAt >= clockErrorDelay:
		monitor.clockError = lead
		if !wasWrong {
			c.config.Logger.Error(describeClockError(lead) + "; this node uses their time and leads no shard")
		}
	}
	monitor.isCorrectionPending = lead.Abs() > maxClockDifference && monitor.clockError == 0
	isSilent := func(member *schema.Member) bool { return !c.isHeard(member.Id) }
	monitor.wasCompared = monitor.wasCompared || monitor.clockError != 0 || countAgreeingClocks(leads, 0) > 1 ||
		!slices.ContainsFunc(c.topology.Members, isSilent) || c.now >= defaultNodeDownTimeout
}

func describeClockError(clockError time.Duration) string {
	direction := " ahead of"
	if clockError < 0 {
		direction = " behind"
	}
	return "the wall clock is " + clockError.Abs().Round(time.Second).String() + direction + " the other nodes"
}
