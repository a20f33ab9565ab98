package netem

import (
	"net/netip"
	"time"

	"github.com/galewright/galewright/internal/harness/loadtest/scenario"
	"github.com/galewright/galewright/internal/platform/clock"
	"github.com/galewright/galewright/internal/platform/timerqueue"
)

// delayLine holds the packets that cross the core network with one delay. Timers of their own
// could reorder packets that enter in one batch.
type delayLine struct {
	entries []delayedPacket
	timer   timerqueue.Timer
}

type delayedPacket struct {
	packet
	due     time.Duration
	deliver func(now time.Duration, arrived packet)
}

// getCoreDelay returns the one-way delay between the link's region and remote. The field link
// alone adds that of a direct route.
func (l *link) getCoreDelay(remote netip.AddrPort, path scenario.Path) time.Duration {
	config := &l.shaper.config
	instance := config.Plan.Links[l.index]
	switch {
	case l.reachesNode(path) && config.GetNodeDelay != nil:
		return config.GetNodeDelay(l.state.Region, remote)
	case !l.reachesNode(path) && instance.Side == scenario.Field:
		return config.Plan.Regions.GetRoundTrip(l.state.Region, config.Plan.Sites[instance.Site].ExpertRegion) / 2
	default:
		return 0
	}
}

// reachesNode reports whether path leads to a node. In a group call, the direct one leads to an SFU.
func (l *link) reachesNode(path scenario.Path) bool {
	plan := l.shaper.config.Plan
	return path != scenario.PathDirect || plan.Sites[plan.Links[l.index].Site].Group.HasGroupCalls()
}

// crossCore calls deliver once the packet has travelled between the link's region and its remote end.
// The result is false, and nothing is done, if that takes no time.
func (l *link) crossCore(now time.Duration, sent packet, deliver func(time.Duration, packet)) bool {
	s, delay := l.shaper, l.getCoreDelay(sent.remote, sent.path)
	if s.getRemoteDelay != nil && l.reachesNode(sent.path) {
		delay += s.getRemoteDelay(sent.remote)
	}
	if delay == 0 {
		return false
	}
	line := s.delayLines[delay]
	if line == nil {
		line = new(delayLine)
		line.timer.Fire = func(now time.Duration) { s.scheduler.SetTimer(&line.timer, line.deliverPackets(now)) }
		s.delayLines[delay] = line
	}
	if line.entries = append(line.entries, delayedPacket{sent, now + delay, deliver}); len(line.entries) == 1 {
		s.scheduler.SetTimer(&line.timer, now+delay)
	}
	return true
}

// deliverPackets returns when the next packet is due.
func (d *delayLine) deliverPackets(now time.Duration) time.Duration {
	for len(d.entries) > 0 {
		entry := d.entries[0]
		if entry.due > now {
			return entry.due
		}
		d.entries[0], d.entries = delayedPacket{}, d.entries[1:]
		entry.deliver(now, entry.packet)
	}
	return clock.Never
}
