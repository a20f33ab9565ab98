package netem

import (
	"net/netip"
	"time"

	"github.com/galewright/galewright/internal/harness/loadtest/scenario"
	"github.com/galewright/galewright/internal/platform/clock"
	"github.com/galewright/galewright/internal/platform/timerqueue"
)

// link is one link instance of the plan, shared by all hosts behind it.
type link struct {
	shaper *Shaper
	index  int
	state  scenario.LinkState
	// pipes is indexed by scenario.Direction.
	pipes         [2]pipe
	publicAddress netip.Addr
	hosts         map[*Host]struct{}
	// sockets includes closed ones whose last packets are still in the up pipe.
	sockets map[*udpSocket]struct{}

	// transitions holds the plan instants at which state has yet to change.
	transitions     []time.Duration
	transitionTimer timerqueue.Timer
	// changes are applied, in order, on top of the plan.
	changes []func(*scenario.LinkState)
}

// getLink returns the link instance with the given index, creating it on first use.
func (s *Shaper) getLink(now time.Duration, index int) *link {
	if existing := s.links[index]; existing != nil {
		return existing
	}
	l := &link{
		shaper:        s,
		index:         index,
		publicAddress: s.allocatePublicAddress(),
		hosts:         map[*Host]struct{}{},
		sockets:       map[*udpSocket]struct{}{},
		transitions:   scenario.ListTransitions(s.config.Plan.ListLinkOccurrences(index)),
	}
	l.transitionTimer.Fire = l.applyPlan
	for direction := range l.pipes {
		l.pipes[direction] = s.newPipe(index, direction)
	}
	l.applyPlan(now)
	s.links[index] = l
	return l
}

// applyPlan gives the link its current state and schedules the next change.
func (l *link) applyPlan(now time.Duration) {
	shaper, plan := l.shaper, l.shaper.config.Plan
	planTime := now - shaper.timeZero
	previous := l.state
	l.state = plan.ResolveLinkState(l.index, planTime)
	for _, change := range l.changes {
		change(&l.state)
	}

	site := &plan.Sites[plan.Links[l.index].Site]
	for direction, p := range l.pipes {
		properties := l.state.BuildProperties(scenario.Direction(direction), site, shaper.config.Traces, shaper.timeZero)
		p.SetProperties(now, properties)
	}
	if l.state.ReaddressCount != previous.ReaddressCount {
		l.publicAddress = shaper.allocatePublicAddress()
		for socket := range l.sockets {
			// Shaper.Close reports a failure.
			_ = socket.bindPublicAddress()
		}
	}

	for len(l.transitions) > 0 && l.transitions[0] <= planTime {
		l.transitions = l.transitions[1:]
	}
	due := clock.Never
	if len(l.transitions) > 0 {
		due = shaper.timeZero + l.transitions[0]
	}
	shaper.scheduler.SetTimer(&l.transitionTimer, due)
}

// neverSent is the time of the last packet to an address that nothing was sent to.
const neverSent = -clock.Never

// passesNAT reports whether the NAT accepts a packet from an address that it last
// forwarded a packet to at lastSentAt.
func (l *link) passesNAT(now, lastSentAt time.Duration) bool {
	return l.state.NATTimeout == 0 || now-lastSentAt < l.state.NATTimeout
}
