package pool

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/galewright/galewright/internal/server/relay/control"
)

const (
	// MinPathRate is the rate in bits per second that every active path is
	// guaranteed: video at its minimum bitrate, with headers and repair. Admission
	// compares this with the egress limit, not the measured rate, because file
	// transfers fill any relay and yield when its queue grows.
	MinPathRate = control.MinPathRate
	// maxStartRate is the highest rate at which a new path starts. The sender knows
	// nothing about the route yet, however idle the relay is.
	maxStartRate = 1_000_000
	// A path may start at 1/startRateDivisor of the headroom and grow to
	// 1/rateCapDivisor of it, because other nodes assign the same headroom at the
	// same time.
	startRateDivisor = 64
	rateCapDivisor   = 8
	// standbyShare is the share of a relay's allocations and guaranteed rate up to
	// which it takes standby paths. The rest is kept for sessions that are stalled.
	standbyShare = 0.9
	// standbyRate is what a standby path weighs in the choice of a relay: its start
	// rate, times the fifth of all sessions that one regional outage hits.
	standbyRate = maxStartRate / 5
	// placementDelay is how long a placement counts locally. By then it has been
	// committed, pushed and included in a report, or abandoned.
	placementDelay = 2 * control.LoadInterval
	// congestedShare of the egress limit is about the least that senders use of a relay which limits them.
	congestedShare = 0.8
	// relocationShare is the share up to which a relay takes paths that already work elsewhere. The
	// remainder keeps paths that have spilled from a congested region from moving back and forth.
	relocationShare = 0.7
)

// Request describes a path to place.
type Request struct {
	// Standby is true for a path that carries only probes until it is activated.
	Standby bool
	// IsUrgent lets a standby path take the capacity that is kept for stalled sessions.
	IsUrgent bool
	// Avoid lists relays to use only if no other has capacity. The same then holds for their
	// zones and, for a standby path, their regions.
	Avoid []string
	// Retired lists the relays of the session's retired paths. One that was only late has the most headroom, but comes last in its region.
	Retired []string
	// AvoidRegion, unless it is "", is used only if no other region has capacity.
	AvoidRegion string
	// Regions is in order of preference. Those that it omits come last.
	Regions []string
	// NearRegionCount of them are near enough that a call is better off there than on a congested relay.
	NearRegionCount int
}

// Placement is the relay chosen for a path. Rates are in bits per second.
type Placement struct {
	RelayID string
	// Incarnation is the relay's [Status.Incarnation].
	Incarnation uint64
	// URLs are TURN URLs (RFC 7065), UDP first. The caller must not modify them.
	URLs      []string
	StartRate int64
	RateCap   int64
}

// Place chooses a relay for a new path, or returns [ErrNoCapacity]. A placement
// that is never reserved needs no release.
func (p *Pool) Place(request Request) (Placement, error) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	now := time.Now()
	candidates := p.listCandidatesLocked(now, request)
	if len(candidates) == 0 {
		return Placement{}, ErrNoCapacity
	}
	// The better of two random relays: if all nodes chose the best one from the
	// same reports, they would overload it together.
	sample := p.sampleRelaysLocked(candidates, 2)
	chosen := slices.MaxFunc(sample, func(a, b *relay) int { return cmp.Compare(a.getWeight(now), b.getWeight(now)) })
	return chosen.addPath(now, request.Standby), nil
}

// Activate returns current rates for a standby path that goes into use. It returns
// [ErrRelayUnavailable] or [ErrNoCapacity] if the path should be placed elsewhere.
func (p *Pool) Activate(relayID string) (Placement, error) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	now := time.Now()
	r := p.findRelayLocked(relayID)
	if r == nil || !r.isAvailable(now) {
		return Placement{}, fmt.Errorf("%w: %q", ErrRelayUnavailable, relayID)
	}
	if r.getGuaranteedShare(now) > 1 {
		return Placement{}, ErrNoCapacity
	}
	return r.addPath(now, false), nil
}

// ListSTUNURLs returns the STUN URLs (RFC 7064) of two live relays. The second covers a failure that
// has not been detected yet, so it is in another region if there is one. regions is as in [Request].
func (p *Pool) ListSTUNURLs(regions []string) []string {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	now := time.Now()
	candidates := filterRelays(p.relays, func(r *relay) bool { return r.isAlive(now) })
	typicalRatio := p.getTypicalFailureRatioLocked(now)
	candidates = preferRelays(candidates, func(r *relay) bool { return !r.draining && !r.isSuspect(now, typicalRatio) })
	var urls []string
	for _, first := range p.sampleRelaysLocked(preferNearestRegion(candidates, regions), 1) {
		urls = append(urls, first.hello.StunUrls...)
		others := filterRelays(candidates, func(r *relay) bool { return r != first })
		others = preferRelays(others, func(r *relay) bool { return !r.sharesRegion(first) })
		for _, second := range p.sampleRelaysLocked(preferNearestRegion(others, regions), 1) {
			urls = append(urls, second.hello.StunUrls...)
		}
	}
	return urls
}

func (p *Pool) listCandidatesLocked(now time.Time, request Request) []*relay {
	maxShare := 1.0
	if request.Standby && !request.IsUrgent {
		maxShare = standbyShare
	}
	candidates := filterRelays(p.relays, func(r *relay) bool { return r.hasCapacity(now, maxShare) })
	if len(candidates) == 0 && !request.Standby {
		// Such a path is retired at once, and works until its relay exits. Only its replacement must wait for another relay.
		candidates = filterRelays(p.relays, func(r *relay) bool { return r.isLastResort(now) && r.getUsedShare(now) <= maxShare })
	}
	typicalRatio := p.getTypicalFailureRatioLocked(now)
	candidates = preferRelays(candidates, func(r *relay) bool { return !r.evidence.IsDegraded() })
	candidates = preferRelays(candidates, func(r *relay) bool { return !r.isSuspect(now, typicalRatio) })
	if len(request.Retired) > 0 {
		// They may have failed together with the session's relays, and not be known as dead yet.
		candidates = preferRelays(candidates, func(r *relay) bool { return now.Sub(r.reportedAt) < minPauseGap })
	}
	avoided := filterRelays(p.relays, func(r *relay) bool { return slices.Contains(request.Avoid, r.hello.RelayId) })
	candidates = preferRelays(candidates, func(r *relay) bool { return !slices.Contains(avoided, r) })
	if request.AvoidRegion != "" {
		candidates = preferRelays(candidates, func(r *relay) bool { return r.hello.Region != request.AvoidRegion })
	}
	if request.Standby && len(avoided) > 0 {
		candidates = preferRelays(candidates, func(r *relay) bool { return !slices.ContainsFunc(avoided, r.sharesRegion) })
		// Peers prefer the shorter route, so a call that has spilled would return through a standby in its own region.
		candidates = preferRelays(candidates, func(r *relay) bool { return !r.isCongested(now) })
	}
	if request.NearRegionCount > 1 {
		candidates = preferRelays(candidates, func(r *relay) bool {
			return slices.Contains(request.Regions[:request.NearRegionCount], r.hello.Region) && !r.isCongested(now)
		})
	}
	candidates = preferNearestRegion(candidates, request.Regions)
	candidates = preferRelays(candidates, func(r *relay) bool { return !slices.Contains(request.Retired, r.hello.RelayId) })
	return preferRelays(candidates, func(r *relay) bool { return !slices.ContainsFunc(avoided, r.sharesZone) })
}

func (r *relay) sharesRegion(other *relay) bool { return r.hello.Region == other.hello.Region }

func (r *relay) sharesZone(other *relay) bool {
	return r.hello.Zone != "" && r.hello.Zone == other.hello.Zone && r.sharesRegion(other)
}

// preferNearestRegion returns the relays in the first of regions that has any, or else all of them.
func preferNearestRegion(relays []*relay, regions []string) []*relay {
	for _, region := range regions {
		if near := filterRelays(relays, func(r *relay) bool { return r.hello.Region == region }); len(near) > 0 {
			return near
		}
	}
	return relays
}

// sampleRelaysLocked returns up to count random relays. It reorders its argument.
func (p *Pool) sampleRelaysLocked(relays []*relay, count int) []*relay {
	p.config.Random.Shuffle(len(relays), func(i, j int) { relays[i], relays[j] = relays[j], relays[i] })
	return relays[:min(count, len(relays))]
}

func filterRelays(relays []*relay, matches func(*relay) bool) []*relay {
	return slices.DeleteFunc(slices.Clone(relays), func(r *relay) bool { return !matches(r) })
}

// preferRelays returns the relays that match, or all of them if none does.
func preferRelays(relays []*relay, matches func(*relay) bool) []*relay {
	if preferred := filterRelays(relays, matches); len(preferred) > 0 {
		return preferred
	}
	return relays
}

func (r *relay) hasCapacity(now time.Time, maxShare float64) bool {
	return r.isAvailable(now) && r.getUsedShare(now) <= maxShare
}

func (r *relay) getUsedShare(now time.Time) float64 {
	return max(r.getGuaranteedShare(now), r.getAllocationShare(now))
}

// getStartRateShare returns the share of the egress limit that the active paths, and one more, need at maxStartRate.
func (r *relay) getStartRateShare(now time.Time) float64 {
	return r.getGuaranteedShare(now) * maxStartRate / MinPathRate
}

// isCongested reports whether the relay would hold a new path below maxStartRate. Neither condition shows that
// alone: a few files fill any relay, and the relay path of a join is active for a while even if it stays unused.
func (r *relay) isCongested(now time.Time) bool {
	return r.getStartRateShare(now) > 1 && float64(r.load.GetEgressRate()) > congestedShare*float64(r.hello.EgressLimit)
}

func (r *relay) countActivePaths(now time.Time) int64 {
	return int64(r.load.GetActivePathCount()) + r.recentActive.count(now)
}

func (r *relay) countStandbyPaths(now time.Time) int64 {
	return int64(r.load.GetStandbyPathCount()) + r.recentStandby.count(now)
}

// getGuaranteedShare returns the share of the egress limit that the active paths,
// and one more, need at MinPathRate.
func (r *relay) getGuaranteedShare(now time.Time) float64 {
	return float64((r.countActivePaths(now)+1)*MinPathRate) / float64(r.hello.EgressLimit)
}

// getAllocationShare returns the share of the allocation limit that the paths, and
// one more, need. A path has at least one allocation once it is used.
func (r *relay) getAllocationShare(now time.Time) float64 {
	allocationCount := int64(r.load.GetAllocationCount()) - int64(r.load.GetDormantAllocationCount())
	count := max(r.countActivePaths(now)+r.countStandbyPaths(now), allocationCount)
	return float64(count+1) / float64(r.hello.MaxAllocations)
}

// getHeadroom returns the egress rate that is neither used nor promised to a path
// that is still starting. It is negative on an overloaded relay.
func (r *relay) getHeadroom(now time.Time) int64 {
	startingCount := int64(r.load.GetStartingPathCount()) + r.recentActive.count(now)
	return r.hello.EgressLimit - r.load.GetEgressRate() - startingCount*maxStartRate
}

func (r *relay) getWeight(now time.Time) int64 {
	return r.getHeadroom(now) - r.countStandbyPaths(now)*standbyRate
}

// addPath counts one more path on the relay and returns its rates.
func (r *relay) addPath(now time.Time, standby bool) Placement {
	headroom := r.getHeadroom(now)
	fairShare := r.hello.EgressLimit / (r.countActivePaths(now) + 1)
	rateCap := min(max(headroom/rateCapDivisor, fairShare), r.hello.MaxPathRate)
	if standby {
		r.recentStandby = append(r.recentStandby, now)
	} else {
		r.recentActive = append(r.recentActive, now)
	}
	return Placement{
		RelayID:     r.hello.RelayId,
		Incarnation: r.hello.Incarnation,
		URLs:        r.hello.TurnUrls,
		StartRate:   min(max(headroom/startRateDivisor, MinPathRate), maxStartRate, rateCap),
		RateCap:     rateCap,
	}
}

// recentPlacements holds the times of the last placementDelay's placements, oldest first.
type recentPlacements []time.Time

func (p *recentPlacements) count(now time.Time) int64 {
	for len(*p) > 0 && now.Sub((*p)[0]) > placementDelay {
		*p = (*p)[1:]
	}
	return int64(len(*p))
}
