// Package oracle computes when the network of a load test could have carried a
// session, from the plan and the traces alone. It observes neither the product nor
// the link shaper. docs/scenarios.md defines route, connected and floor.
package oracle

import (
	"maps"
	"slices"
	"time"

	"github.com/galewright/galewright/internal/harness/loadtest/scenario"
	"github.com/galewright/galewright/internal/harness/loadtest/trace"
	"github.com/galewright/galewright/internal/platform/clock"
)

const (
	// maxLoss is the highest one-way loss of a connected route, with a tolerance
	// for rounding so that exactly 10% qualifies.
	maxLoss = 0.1 + 1e-9
	// capacityMargin times min_kbps is the up capacity that each session needs.
	capacityMargin = 1.5
	// traceWindow is the interval over which a trace's capacity is averaged.
	traceWindow = 500 * time.Millisecond
)

// RelayFault is an interval in which one relay loses packets to and from peers.
// A relay that is crashed or paused has a Loss of 1.
type RelayFault struct {
	scenario.Interval
	// Relay is an index below the plan's count of relays or, if IsSFU, of SFUs.
	Relay int
	IsSFU bool
	Loss  float64
}

// Connection is an interval in which some route connects a session's peers, with
// the RTT and the floor of the route whose floor is lowest.
type Connection struct {
	scenario.Interval
	RTT   time.Duration
	Floor time.Duration
}

// Oracle answers for the sessions of one run. It is safe for concurrent use.
type Oracle struct {
	plan   *scenario.Plan
	traces trace.Library
	// relayLosses[i] applies from relayTransitions[i] on. The first transition is 0.
	relayTransitions []time.Duration
	relayLosses      []nodeLosses
}

// nodeLosses has the loss of the best relay and of the best SFU in each region. A plan without regions has the region 0.
type nodeLosses struct{ relays, sfus map[int]float64 }

// New returns the oracle of a run. traces holds every trace that the plan uses.
func New(plan *scenario.Plan, traces trace.Library, relayFaults []RelayFault) *Oracle {
	oracle := &Oracle{plan: plan, traces: traces}
	instants := []time.Duration{0}
	for _, fault := range relayFaults {
		instants = append(instants, max(0, fault.Start), max(0, fault.End))
	}
	slices.Sort(instants)
	_, relayRegions := plan.Regions.ListNodeRegions()
	if relayRegions == nil {
		relayRegions = make([]int, plan.Cluster.RelayCount)
	}
	var previous nodeLosses
	for index, instant := range slices.Compact(instants) {
		losses := nodeLosses{
			computeBestLosses(relayRegions, false, relayFaults, instant), computeBestLosses(plan.ListSFURegions(), true, relayFaults, instant),
		}
		if index == 0 || !maps.Equal(losses.relays, previous.relays) || !maps.Equal(losses.sfus, previous.sfus) {
			oracle.relayTransitions = append(oracle.relayTransitions, instant)
			oracle.relayLosses, previous = append(oracle.relayLosses, losses), losses
		}
	}
	return oracle
}

func (o *Oracle) findLosses(instant time.Duration) nodeLosses {
	next, _ := slices.BinarySearch(o.relayTransitions, instant+1)
	return o.relayLosses[next-1]
}

func computeBestLosses(regions []int, isSFU bool, faults []RelayFault, instant time.Duration) map[int]float64 {
	losses := map[int]float64{}
	for _, fault := range faults {
		if fault.IsSFU == isSFU && fault.Contains(instant) {
			losses[fault.Relay] = combineLosses(losses[fault.Relay], fault.Loss)
		}
	}
	best := map[int]float64{}
	for relay, region := range regions {
		if loss, found := best[region]; !found || losses[relay] < loss {
			best[region] = losses[relay]
		}
	}
	return best
}

// combineLosses returns the loss of independent stages in series.
func combineLosses(losses ...float64) float64 {
	delivered := 1.0
	for _, loss := range losses {
		delivered *= 1 - loss
	}
	return 1 - delivered
}

// ListConnections returns the ascending, disjoint intervals between time 0 and the
// end of the run in which the network connects a session. Adjacent intervals differ
// in RTT or floor. Whether both peers run is for the caller to intersect.
func (o *Oracle) ListConnections(session int) []Connection {
	return o.ListViewerConnections(session, scenario.Expert)
}

// ListViewerConnections is ListConnections from the field peer to any expert.
func (o *Oracle) ListViewerConnections(session int, viewer scenario.Side) []Connection {
	var connections []Connection
	boundaries := o.listBoundaries(session, viewer)
	for index, end := range boundaries[1:] {
		current, isConnected := o.findBestRoute(session, viewer, scenario.Interval{Start: boundaries[index], End: end})
		if !isConnected {
			continue
		}
		if count := len(connections); count > 0 {
			if last := &connections[count-1]; last.End == current.Start && last.RTT == current.RTT &&
				last.Floor == current.Floor {
				last.End = end
				continue
			}
		}
		connections = append(connections, current)
	}
	return connections
}

// listBoundaries returns 0, each instant at which a route can change, and the end of the run.
func (o *Oracle) listBoundaries(session int, viewer scenario.Side) []time.Duration {
	duration := o.plan.Scenario.Duration
	boundaries := slices.Clone(o.relayTransitions)
	usesTrace := false
	for _, link := range slices.Concat(o.plan.ListLinks(session, scenario.Field),
		o.plan.ListLinks(session, viewer)) {
		for _, instant := range append(scenario.ListTransitions(o.plan.ListLinkOccurrences(link)), 0) {
			capacity := o.plan.ResolveLinkState(link, instant).Capacity
			usesTrace = usesTrace || capacity[scenario.Up].Trace != "" || capacity[scenario.Down].Trace != ""
			boundaries = append(boundaries, instant)
		}
	}
	for instant := traceWindow; usesTrace && instant < duration; instant += traceWindow {
		boundaries = append(boundaries, instant)
	}
	boundaries = slices.DeleteFunc(boundaries, func(instant time.Duration) bool { return instant >= duration })
	slices.Sort(boundaries)
	return append(slices.Compact(boundaries), duration)
}

// findBestRoute evaluates an interval in which no route changes.
func (o *Oracle) findBestRoute(session int, viewer scenario.Side, interval scenario.Interval) (best Connection, isConnected bool) {
	site, video := o.plan.GetSite(session), o.plan.Scenario.Video
	requiredKbps := capacityMargin * video.MinKbps
	keyframeKilobits := video.MinKbps / video.FPS * video.KeyframeRatio
	expert := o.resolveLink(o.plan.ListLinks(session, viewer)[0], interval.Start)
	findRoundTrip := o.findCoreRoundTrip
	if o.plan.IsGroupCall(session) {
		findRoundTrip = o.findSFURoundTrip
	}
	for _, link := range site.FieldLinks {
		field := o.resolveLink(link, interval.Start)
		upKbps := field.Capacity[scenario.Up].Kbps
		forwardKbps := min(upKbps, expert.Capacity[scenario.Down].Kbps)
		reverseKbps := min(expert.Capacity[scenario.Up].Kbps, field.Capacity[scenario.Down].Kbps)
		hasCapacity := upKbps >= requiredKbps*float64(len(site.Sessions)) && forwardKbps >= requiredKbps && reverseKbps > 0
		coreRoundTrip := findRoundTrip(field, expert, interval.Start)
		if !hasCapacity || coreRoundTrip == clock.Never {
			continue
		}
		rtt := field.RTT + coreRoundTrip + expert.RTT
		floor := rtt + time.Duration((1/video.FPS+keyframeKilobits/forwardKbps)*float64(time.Second))
		if !isConnected || floor < best.Floor {
			best, isConnected = Connection{Interval: interval, RTT: rtt, Floor: floor}, true
		}
	}
	return best, isConnected
}

// findCoreRoundTrip returns the shortest round trip between two links, directly or through a relay,
// on which they pass packets both ways with at most maxLoss. It is clock.Never if there is none.
func (o *Oracle) findCoreRoundTrip(field, expert scenario.LinkState, instant time.Duration) time.Duration {
	blocked := field.Blocked[scenario.Up] | field.Blocked[scenario.Down] | expert.Blocked[scenario.Up] |
		expert.Blocked[scenario.Down]
	regions, shortest := o.plan.Regions, clock.Never
	if blocked&scenario.PathDirect == 0 && combineLosses(field.Loss, expert.Loss) <= maxLoss {
		shortest = regions.GetRoundTrip(field.Region, expert.Region)
	}
	for region, relayLoss := range o.findLosses(instant).relays {
		// A relayed packet crosses the relay's lossy interface twice.
		if blocked&scenario.PathRelay == 0 && combineLosses(field.Loss, relayLoss, relayLoss, expert.Loss) <= maxLoss {
			shortest = min(shortest, regions.GetRoundTrip(field.Region, region)+regions.GetRoundTrip(region, expert.Region))
		}
	}
	return shortest
}

// resolveLink returns a link's state, with Kbps of a traced direction set to the
// mean of the window that contains instant.
func (o *Oracle) resolveLink(link int, instant time.Duration) scenario.LinkState {
	state := o.plan.ResolveLinkState(link, instant)
	for direction, capacity := range state.Capacity {
		if capacity.Trace == "" {
			continue
		}
		opportunities := o.traces[capacity.Trace]
		start := opportunities.GetOffset(o.plan.Sites[o.plan.Links[link].Site].TraceOffset) + instant.Truncate(traceWindow)
		count := opportunities.CountBefore(start+traceWindow) - opportunities.CountBefore(start)
		state.Capacity[direction].Kbps = float64(count*trace.OpportunityBytes*8) / 1000 / traceWindow.Seconds()
	}
	return state
}
