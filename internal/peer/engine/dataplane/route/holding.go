package route

// This file spares a link that holds its packets instead of losing them. Every probe that enters
// such a link during a fade arrives later, ahead of the speech and the picture that follow it.

import "time"

const (
	// holdingMemory is how long a link counts as holding after it has delayed a packet by outageTimeout.
	holdingMemory = 30 * time.Second
	// On such a link, the time between the probes of the route in use grows with the silence, up to maxHeldProbeInterval.
	// The other routes wait spareProbeGain times as long, and streams, whose probes cost the most, twice that again.
	maxHeldProbeInterval = 500 * time.Millisecond
	spareProbeGain       = 2
)

// HasHeldPackets reports whether a route on the same pair of uplinks as route is narrow, or has recently held a packet.
func (t *Table) HasHeldPackets(now time.Duration, route *Route) bool {
	for _, other := range t.routes {
		if (other.hasHeldPacket(now) || other.IsNarrow(now)) && other.sharesUplinks(route) {
			return true
		}
	}
	return false
}

func (r *Route) hasHeldPacket(now time.Duration) bool {
	return r.heldAt > 0 && now-r.heldAt < holdingMemory
}

func (r *Route) sharesUplinks(other *Route) bool {
	return r.uplink == other.uplink && r.remoteUplinkIndex == other.remoteUplinkIndex
}

// getHeldProbeTime returns the earliest time for the next probe of route, which is 0 unless its link is slow or holds packets.
func (t *Table) getHeldProbeTime(route *Route) time.Duration {
	best := t.best
	if route.probedAt == 0 || route.answeredAt == 0 || best == nil {
		return 0
	}
	if route != best && route.sharesUplinks(best) && best.isSlow(best.answeredAt) && best.lateness < outageTimeout {
		return route.probedAt + idleTimeout
	}
	if !t.HasHeldPackets(route.probedAt, route) {
		return 0
	}
	interval := min(max((route.probedAt-t.heardAt)/probeBackoffDivisor, probeInterval), maxHeldProbeInterval)
	if route != t.best && route != t.routes[0] && route != route.uplink.leader {
		if interval *= spareProbeGain; route.IsStream() {
			interval *= spareProbeGain
		}
	}
	return route.probedAt + interval
}
