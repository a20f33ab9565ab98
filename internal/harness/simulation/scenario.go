package simulation

import (
	"fmt"
	"time"

	"github.com/galewright/galewright/internal/harness/linkmodel"
	"github.com/galewright/galewright/internal/harness/loadtest/history"
	"github.com/galewright/galewright/internal/harness/loadtest/oracle"
	"github.com/galewright/galewright/internal/harness/loadtest/scenario"
	"github.com/galewright/galewright/internal/harness/loadtest/trace"
)

const (
	// warmUpDuration separates the join of the initial sessions from time 0.
	warmUpDuration = 8 * time.Second
	// counterInterval is the period of the byte counter samples.
	counterInterval = time.Second
	// siteNodeCount is the number of signaling nodes that each site gets.
	siteNodeCount = 3
)

// Scenario runs a load test's plan on virtual time. Each site has a cluster of its own,
// so sites never compete for admission or relay capacity.
type Scenario struct {
	Plan   *scenario.Plan
	Traces trace.Library
	// DisablesStandby reports whether a session keeps no idle relay path.
	DisablesStandby func(session int) bool
}

// siteRun is the simulation of one site of a scenario.
type siteRun struct {
	*Scenario
	*simulator
	site        *scenario.Site
	timeZero    time.Duration
	relayFaults []oracle.RelayFault
}

// RunSite returns the histories, without labels, of the sessions of one site. It is safe for concurrent use.
func (s *Scenario) RunSite(index int) []*history.Session {
	plan, sim := s.Plan, newSimulator(s.Plan.NewRandom("simulation", index).Uint64(), nil)
	sim.startCluster(config{
		nodeCount: siteNodeCount, relayCount: plan.Cluster.RelayCount, relayRates: idleRelayRates, video: plan.Scenario.Video,
	})
	r := &siteRun{Scenario: s, simulator: sim, site: &plan.Sites[index], timeZero: sim.Now() + warmUpDuration}
	fieldUplinks := r.newPlannedUplinks(r.site.FieldLinks...)
	for _, session := range r.site.Sessions {
		r.addPlannedSession(plan.Sessions[session], fieldUplinks)
	}
	r.scheduleNodeEvents()
	sim.RunFor(warmUpDuration + plan.Scenario.Duration)

	connectivity := oracle.New(plan, s.Traces, r.relayFaults)
	histories := make([]*history.Session, len(sim.sessions))
	for position, session := range r.site.Sessions {
		description := history.Description{Connections: connectivity.ListConnections(session)}
		histories[position] = sim.sessions[position].finishHistory(r.timeZero, description)
	}
	return histories
}

// scheduleAt runs action at an instant of the plan.
func (r *siteRun) scheduleAt(instant time.Duration, action func()) {
	r.Schedule(r.timeZero+instant-r.Now(), action)
}

func (r *siteRun) newPlannedUplinks(links ...int) (uplinks []*uplink) {
	for _, index := range links {
		planned := &uplink{
			name: r.Plan.FormatUplinkName(index), up: newLink(r.simulator, 0, 0), down: newLink(r.simulator, 0, 0),
		}
		r.applyLinkState(planned, index)
		for _, instant := range scenario.ListTransitions(r.Plan.ListLinkOccurrences(index)) {
			r.scheduleAt(instant, func() { r.applyLinkState(planned, index) })
		}
		uplinks = append(uplinks, planned)
	}
	return uplinks
}

func (r *siteRun) applyLinkState(target *uplink, index int) {
	state := r.Plan.ResolveLinkState(index, r.Now()-r.timeZero)
	target.cost = state.Cost
	target.generation = state.ReaddressCount
	target.filtersPackets = state.NATTimeout > 0
	for direction, changed := range []*link{scenario.Up: target.up, scenario.Down: target.down} {
		changed.ChangeProperties(func(properties *linkmodel.Properties) {
			*properties = state.BuildProperties(scenario.Direction(direction), r.site, r.Traces, r.timeZero)
		})
	}
}

func (r *siteRun) addPlannedSession(planned scenario.Session, fieldUplinks []*uplink) {
	config := sessionConfig{isStandbyDisabled: r.DisablesStandby(planned.Index), speech: r.Plan.Scenario.Speech}
	s := r.addSession(fmt.Sprint("s", planned.Index), config, fieldUplinks, r.newPlannedUplinks(planned.ExpertLink))
	if planned.Initial {
		// The draw gives the frames and probes of each session their own phase.
		r.Schedule(r.DrawDuration(time.Second), s.startPeers)
	} else {
		r.scheduleAt(planned.JoinAt, s.startPeers)
	}
	r.schedulePeerEvents(s.field, planned, scenario.Field)
	r.schedulePeerEvents(s.expert, planned, scenario.Expert)
	if planned.SendsFiles {
		r.scheduleAt(planned.JoinAt, func() { r.sendFilesInTurn(s.field, planned.Index, 0) })
	}
	var goodputBytes int64
	r.ScheduleEvery(counterInterval, func() {
		goodputBytes += s.field.measureGoodputBytes() + s.expert.measureGoodputBytes()
		received := s.expert.counters.received
		counters := history.Counters{
			FieldSent: s.field.counters.sent, GoodputBytes: goodputBytes,
			ExpertReceived: received[directTraffic] + received[relayTraffic], ExpertRelayed: received[relayTraffic],
		}
		for _, counted := range fieldUplinks {
			counters.FieldLinkBytes = append(counters.FieldLinkBytes, s.field.counters.byUplink[counted])
		}
		s.recorder.RecordCounters(counters)
	})
}

// measureGoodputBytes returns the bytes that the reported file goodput gives in one counterInterval.
func (p *peer) measureGoodputBytes() int64 {
	running := p.getRunningInstance()
	if running == nil {
		return 0
	}
	return int64(float64(running.engine.GetStatistics(running.getTime()).SendGoodput) / 8 * counterInterval.Seconds())
}
