package bandwidth

import "time"

// queueProbe decides when the calls of a crowded link lower their rates to empty its queue. One call alone cannot do
// that, so each trigger is an event that all of them see at once. Without it, the queue becomes part of their base delays.
type queueProbe struct {
	endsAt time.Duration
	// followsDrain is true until the end of the first drain, which is followed by a probe.
	followsDrain bool
	// baseDelay is the base delay after its last change, or 0. A fall shows a queue below it.
	baseDelay time.Duration
	// leastDelay is the least standing delay since the last periodic probe began. It occurred at leastDelayAt, which is 0 before the first.
	leastDelay, leastDelayAt time.Duration
}

func (p *queueProbe) isActive(now time.Duration) bool { return now < p.endsAt }

// forgetDelays follows a move to another route, whose delays have another offset.
func (p *queueProbe) forgetDelays() { p.baseDelay, p.leastDelayAt = 0, 0 }

// trackDelay follows each report. A probe starts after the first drain, after each fall of the
// base delay, and probeInterval after the least delay, which the previous probe has usually caused.
func (p *queueProbe) trackDelay(now, loopDelay time.Duration, delay *delayFilter, state state, isShared bool) {
	baseDelay, standingDelay := delay.base.getValue(), delay.standing.getValue()
	isPeriodDue := p.leastDelayAt != 0 && now-p.leastDelayAt > crowded.probeInterval
	if isPeriodDue || p.leastDelayAt == 0 || standingDelay <= p.leastDelay {
		p.leastDelay, p.leastDelayAt = standingDelay, now
	}
	// The flows that have joined a standing queue see it fall together, and leave the rate that the others have yielded unused.
	isDue := p.followsDrain && state != drain || p.baseDelay != 0 && baseDelay < p.baseDelay-tuned.visibleQueue
	if isDue || p.baseDelay == 0 || baseDelay > p.baseDelay {
		p.baseDelay, p.followsDrain = baseDelay, p.followsDrain && !isDue
	}
	if isDue {
		p.endsAt = now + loopDelay*3/2
	} else if isPeriodDue && isShared {
		// The queue is near its target, so this time suffices on any route. A policer has no queue to empty.
		p.endsAt = max(p.endsAt, now+crowded.loopDelay*3/2)
	}
}
