package simulation

import (
	"fmt"
	"time"

	"github.com/galewright/galewright/internal/harness/linkmodel"
	"github.com/galewright/galewright/internal/harness/loadtest/history"
	"github.com/galewright/galewright/internal/harness/loadtest/oracle"
	"github.com/galewright/galewright/internal/harness/loadtest/scenario"
	"github.com/galewright/galewright/internal/harness/loadtest/trace"
	"github.com/galewright/galewright/internal/server/admission"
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
	// DisablesSecondaryLegs leaves each device of a group call with one leg.
	DisablesSecondaryLegs bool
}

// siteRun is the simulation of one site of a scenario.
type siteRun struct {
	*Scenario
	*simulator
	site        *scenario.Site
	timeZero    time.Duration
	relayFaults []oracle.RelayFault
}

// RunSite returns the histories of the sessions of one site. labels has those of all sessions. It is safe for concurrent use.
func (s *Scenario) RunSite(index int, labels []history.Labels) []*history.Session {
	return s.runSite(newSimulator(s.Plan.NewRandom("simulation", index).Uint64(), nil), admission.Config{}, index, labels)
}

func (s *Scenario) runSite(sim *simulator, budget admission.Config, index int, labels []history.Labels) []*history.Session {
	plan, site := s.Plan, &s.Plan.Sites[index]
	chosen := config{
		nodeCount: siteNodeCount, relayCount: plan.Cluster.RelayCount, relayRates: idleRelayRates, video: plan.Scenario.Video, admission: budget,
	}
	if site.Group.HasGroupCalls() {
		chosen.sfuCount = plan.Cluster.SFUCount
	}
	sim.startCluster(chosen)
	r := &siteRun{Scenario: s, simulator: sim, site: site, timeZero: sim.Now() + warmUpDuration}
	fieldUplinks := r.newPlannedUplinks(site.FieldLinks...)
	finishers := make([]historyFinisher, len(site.Sessions))
	for position, session := range site.Sessions {
		finishers[position] = r.addPlannedSession(plan.Sessions[session], fieldUplinks)
	}
	r.scheduleNodeEvents()
	if sim.RunFor(r.timeZero + plan.Scenario.Duration - sim.Now()); site.Group.HasGroupCalls() {
		// No peer may learn of a commit that follows the inspection.
		for _, s := range sim.sessions {
			for _, running := range s.instances {
				running.isKilled = true
			}
		}
		sim.cluster.inspectSessions()
	}

	connectivity := oracle.New(plan, s.Traces, r.relayFaults)
	histories := make([]*history.Session, len(site.Sessions))
	for position, session := range site.Sessions {
		histories[position] = finishers[position](history.DescribeLegs(plan, connectivity, session, fmt.Sprint("s", session), labels[session]))
	}
	return histories
}

// historyFinisher returns the history of a session or a group call, from one description for each leg.
type historyFinisher func([]history.Description) *history.Session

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

func (r *siteRun) addPlannedSession(planned scenario.Session, fieldUplinks []*uplink) historyFinisher {
	id, uplinks := fmt.Sprint("s", planned.Index), [][]*uplink{fieldUplinks}
	config := sessionConfig{isStandbyDisabled: r.DisablesStandby(planned.Index), speech: r.Plan.Scenario.Speech, lacksSecondaryLegs: r.DisablesSecondaryLegs}
	config.isRecorded = planned.IsRecorded
	for _, link := range planned.ExpertLinks {
		uplinks = append(uplinks, r.newPlannedUplinks(link))
	}
	if r.Plan.IsGroupCall(planned.Index) {
		call := r.addGroupCall(id, config, uplinks)
		for number, leg := range call.legs {
			r.scheduleJoin(leg, planned)
			if r.schedulePeerEvents(leg.device, planned, scenario.GetParticipantSide(number)); number > 0 {
				r.scheduleCounters(call.legs[0].device, leg.device)
			}
		}
		r.scheduleFiles(call.legs[0].device, planned)
		return func(descriptions []history.Description) *history.Session {
			return call.finishHistory(r.timeZero, descriptions)
		}
	}
	s := r.addSession(id, config, fieldUplinks, uplinks[1])
	r.scheduleJoin(s, planned)
	r.schedulePeerEvents(s.field, planned, scenario.Field)
	r.schedulePeerEvents(s.expert, planned, scenario.Expert)
	r.scheduleFiles(s.field, planned)
	r.scheduleCounters(s.field, s.expert)
	return func(descriptions []history.Description) *history.Session {
		return s.finishHistory(r.timeZero, descriptions[0])
	}
}

func (r *siteRun) scheduleFiles(sender *peer, planned scenario.Session) {
	if planned.SendsFiles {
		r.scheduleAt(planned.JoinAt, func() { r.sendFilesInTurn(sender, planned.Index, 0) })
	}
}

func (r *siteRun) scheduleJoin(s *session, planned scenario.Session) {
	if planned.Initial {
		// The draw gives the frames and probes of each session their own phase.
		r.Schedule(r.DrawDuration(time.Second), s.startPeers)
	} else {
		r.scheduleAt(planned.JoinAt, s.startPeers)
	}
}

func (r *siteRun) scheduleCounters(field, expert *peer) {
	var goodputBytes int64
	r.ScheduleEvery(counterInterval, func() {
		goodputBytes += field.measureGoodputBytes() + expert.measureGoodputBytes()
		received := expert.counters.received
		counters := history.Counters{
			FieldSent: field.counters.sent, GoodputBytes: goodputBytes,
			ExpertReceived: received[directTraffic] + received[relayTraffic], ExpertRelayed: received[relayTraffic],
		}
		for _, counted := range field.uplinks {
			counters.FieldLinkBytes = append(counters.FieldLinkBytes, field.counters.byUplink[counted])
		}
		expert.session.recorder.RecordCounters(counters)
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
