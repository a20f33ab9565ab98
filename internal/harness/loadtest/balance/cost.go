package balance

import (
	"github.com/galewright/galewright/internal/harness/loadtest/scenario"
)

// Costs are in cores of the machine that journal/generator-cost.md measured.
const (
	// workerCost is the part of a worker's CPU time that does not grow with its sessions.
	workerCost = 0.05
	// sessionCost and uplinkCost cover the frames, reports and probes of a session, whatever its bitrate.
	sessionCost, uplinkCost = 2e-3, 0.6e-3
	// udpFileCost is per nominal kbit/s of file data, and webRTCCost per kbit/s of any payload.
	udpFileCost, webRTCCost = 0.8e-6, 4.8e-6
	// traceKbps stands for the capacity of a link that follows a trace.
	traceKbps = 3000
)

// Cost is the CPU time that sessions are expected to need.
type Cost struct {
	// Joined applies until time 0, and Running from then on, when files are also sent.
	Joined, Running float64
}

// SumCores returns the cores that all of costs need after time 0.
func SumCores(costs []Cost) (cores float64) {
	for _, cost := range costs {
		cores += cost.Running
	}
	return cores
}

// EstimateCosts returns the cost of each session of plan.
func EstimateCosts(plan *scenario.Plan, usesWebRTC func(session int) bool) []Cost {
	costs := make([]Cost, len(plan.Sessions))
	for _, site := range plan.Sites {
		capacityKbps, senderCount := sumUplinkKbps(plan, site), 0.0
		for _, index := range site.Sessions {
			if plan.Sessions[index].SendsFiles {
				senderCount++
			}
		}
		sessionCount := float64(len(site.Sessions))
		videoKbps := min(plan.Scenario.Video.MaxKbps, capacityKbps/sessionCount)
		for _, index := range site.Sessions {
			cost, fileCost := sessionCost+uplinkCost*float64(len(site.FieldLinks)), udpFileCost
			if usesWebRTC(index) {
				cost, fileCost = cost+webRTCCost*videoKbps, webRTCCost
			}
			// With its standby leg, each device of a group call costs about as much as two peers.
			cost *= float64(plan.CountLegs(index))
			costs[index] = Cost{Joined: cost, Running: cost}
			if plan.Sessions[index].SendsFiles {
				costs[index].Running += fileCost * (capacityKbps - sessionCount*videoKbps) / senderCount
			}
		}
	}
	return costs
}

// sumUplinkKbps returns the capacity of the uplinks that cost no more than the preferred one.
func sumUplinkKbps(plan *scenario.Plan, site scenario.Site) (sum float64) {
	preferred := plan.ResolveLinkState(site.FieldLinks[0], 0)
	for _, index := range site.FieldLinks {
		switch link := plan.ResolveLinkState(index, 0); {
		case link.Cost > preferred.Cost:
		case link.Capacity[scenario.Up].Trace != "":
			sum += traceKbps
		default:
			sum += link.Capacity[scenario.Up].Kbps
		}
	}
	return sum
}
