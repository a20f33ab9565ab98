// Package balance assigns the sites of a load test to workers. A worker has whole sites, because the field
// peers of a site share their links.
//
// The slowest worker decides whether a run is valid. Sessions differ in cost by a factor of 20 and
// machines in speed by a factor of 2, so a site is assigned only shortly before it joins, when the
// sessions that already run have shown each worker's speed. That speed includes waiting for a CPU and pauses, so a
// machine that other programs or its hypervisor slow down gets fewer sites, or none.
package balance

import (
	"cmp"
	"slices"
	"time"

	"github.com/galewright/galewright/internal/harness/loadtest/scenario"
)

const (
	// sampleDecay is the weight that earlier samples keep at each new one.
	sampleDecay = 0.9
	// priorCost of samples at the workers' mean speed is added to each worker's own, which are noisy at first.
	priorCost = 0.3
	// A sample's longest lag is normal up to toleratedLag. Each coreLag beyond it counts as a busy core, up to one.
	toleratedLag, coreLag = 25 * time.Millisecond, 100 * time.Millisecond
)

// Balancer holds the assignments so far. Instants count from the first join.
type Balancer struct {
	plan      *scenario.Plan
	costs     []Cost
	joinTimes []time.Duration
	// unassigned is in order of falling cost.
	unassigned []site
	workers    []worker
}

type site struct {
	sessions []int
	cost     float64
	neededAt time.Duration
}

type worker struct {
	sessions []int
	cost     float64
	// measuredSum and estimatedSum are decaying sums of the cores that it needed, and was expected to need.
	measuredSum, estimatedSum float64
}

// New returns a balancer for sessions with the given costs. The initial ones join at the plan's admission rate.
func New(plan *scenario.Plan, costs []Cost, workerCount int) *Balancer {
	b := &Balancer{
		plan: plan, costs: costs, joinTimes: make([]time.Duration, len(costs)), workers: make([]worker, workerCount),
	}
	var lastJoinAt time.Duration
	rank := 0
	for _, index := range plan.ListInitialSessions() {
		lastJoinAt = time.Duration(float64(rank) / plan.Cluster.AdmissionPerSecond * float64(time.Second))
		if b.joinTimes[index], rank = lastJoinAt, rank+plan.CountLegs(index); plan.IsGroupCall(index) {
			// Each participant's standby leg joins too.
			rank += plan.CountLegs(index)
		}
	}
	for _, planned := range plan.Sites {
		added := site{sessions: planned.Sessions, neededAt: lastJoinAt}
		for _, index := range planned.Sessions {
			if added.cost += costs[index].Running; plan.Sessions[index].Initial {
				added.neededAt = min(added.neededAt, b.joinTimes[index])
			}
		}
		b.unassigned = append(b.unassigned, added)
	}
	slices.SortStableFunc(b.unassigned, func(first, second site) int { return cmp.Compare(second.cost, first.cost) })
	return b
}

// GetJoinTime returns when an initial session joins.
func (b *Balancer) GetJoinTime(session int) time.Duration { return b.joinTimes[session] }

// ListSessions returns the sessions assigned to a worker so far.
func (b *Balancer) ListSessions(workerIndex int) []int { return b.workers[workerIndex].sessions }

// Load is what one worker experienced during a sample.
type Load struct {
	// Cores is the CPU that it used, and RunQueueCores the mean number of its threads that waited for one.
	Cores, RunQueueCores float64
	// StolenShare is the part of its machine's CPU time in which the hypervisor ran something else.
	StolenShare float64
	// Lag is the longest delay of one of its timers.
	Lag time.Duration
}

// RecordLoad takes the load of a worker around instant.
func (b *Balancer) RecordLoad(workerIndex int, instant time.Duration, load Load) {
	w, estimate := &b.workers[workerIndex], workerCost
	for _, index := range w.sessions {
		if b.plan.Sessions[index].Initial && b.joinTimes[index] <= instant {
			estimate += b.costs[index].Joined
		}
	}
	cores := load.Cores + load.RunQueueCores + load.StolenShare +
		min(1, float64(max(0, load.Lag-toleratedLag))/float64(coreLag))
	w.measuredSum, w.estimatedSum = sampleDecay*w.measuredSum+cores, sampleDecay*w.estimatedSum+estimate
}

// listSlowdowns returns the CPU time that each worker needs for equal work, relative to the mean.
func (b *Balancer) listSlowdowns() []float64 {
	var measuredTotal, estimatedTotal float64
	for _, w := range b.workers {
		measuredTotal, estimatedTotal = measuredTotal+w.measuredSum, estimatedTotal+w.estimatedSum
	}
	slowdowns := slices.Repeat([]float64{1}, len(b.workers))
	if measuredTotal > 0 {
		for index, w := range b.workers {
			slowdowns[index] = (w.measuredSum*estimatedTotal/measuredTotal + priorCost) / (w.estimatedSum + priorCost)
		}
	}
	return slowdowns
}

// AssignSites assigns the sites that are needed by deadline, and returns each worker's new sessions.
//
// It plans all unassigned sites, the costliest first, each for the worker with the least load. Only the needed
// ones keep their worker. Planning the others too leaves room for a costly site that joins last.
func (b *Balancer) AssignSites(deadline time.Duration) [][]int {
	slowdowns, loads := b.listSlowdowns(), make([]float64, len(b.workers))
	for index, w := range b.workers {
		loads[index] = slowdowns[index] * (workerCost + w.cost)
	}
	added, remaining := make([][]int, len(b.workers)), b.unassigned[:0]
	for _, planned := range b.unassigned {
		index := slices.Index(loads, slices.Min(loads))
		loads[index] += slowdowns[index] * planned.cost
		if planned.neededAt > deadline {
			remaining = append(remaining, planned)
			continue
		}
		w := &b.workers[index]
		w.sessions, w.cost = append(w.sessions, planned.sessions...), w.cost+planned.cost
		added[index] = append(added[index], planned.sessions...)
	}
	b.unassigned = remaining
	return added
}
