package pool

import (
	"cmp"
	"maps"
	"math"
	"slices"
	"time"

	"github.com/galewright/galewright/internal/server/registry"
	"github.com/galewright/galewright/internal/server/sfu/control"
	"github.com/galewright/galewright/internal/wire"
)

// The placer's clock is the count of its ticks, so a pause of this node makes no SFU look silent.
const (
	// TickInterval bounds the time from a participant's join until the SFU learns of it.
	TickInterval = 50 * time.Millisecond
	// silenceTimeout marks an SFU dead. Five reports are missing by then.
	silenceTimeout = time.Second + TickInterval
	// redialTimeout replaces it once the SFU's connection has closed. A running SFU redials sooner.
	redialTimeout = 3 * TickInterval
	// startupDelay lets every SFU reach a node that has just started, before that moves a call.
	startupDelay = 3 * time.Second
	// proposalTimeout is the time after which an assignment that has not been committed is proposed again.
	proposalTimeout = time.Second
	// drainInterval spaces the moves off draining SFUs, whose legs all need an admission.
	drainInterval = 250 * time.Millisecond
	// technicianTimeout is how long the first placement among several regions waits for a technician who joins after an expert.
	technicianTimeout = time.Second
	// sharingTimeout is how long a call's idle standby stays on the SFU that has become its primary one.
	sharingTimeout = 30 * time.Second
	// deadRetention is how long operators still see an SFU that has stopped reporting.
	deadRetention = time.Hour
)

// Status is what one node knows of an SFU.
type Status struct {
	*control.Report
	IsAlive bool
}

// sfu is one entry of a placer.
type sfu struct {
	report *control.Report
	// deadAt is when the SFU counts as dead, unless it reports again.
	deadAt time.Duration
}

// slot names the primary or the standby assignment of a call.
type slot struct {
	callID    string
	isStandby bool
}

func listSlots(call *registry.Call) [2]slot { return [...]slot{{call.Id, false}, {call.Id, true}} }

func (s slot) getAssignment(call *registry.Call) *registry.SFUAssignment {
	if s.isStandby {
		return call.StandbySfu
	}
	return call.Sfu
}

// buildAssignment returns what the SFU of s is sent, without tokens.
func (s slot) buildAssignment(call *registry.Call) *control.Assignment {
	if s.isStandby {
		call = call.BuildStandbyView()
	}
	return &control.Assignment{Call: call, IsStandby: s.isStandby}
}

// callState is what a placer remembers of a call.
type callState struct {
	// location may be nil.
	location *wire.Location
	// firstSeenAt and seenAt are the first and the newest tick with the call, and separateAt the newest at which its two assignments named different SFUs.
	firstSeenAt, seenAt, separateAt time.Duration
}

// proposal is an assignment that may not have been committed yet.
type proposal struct {
	*registry.SFUAssignment
	legCount   int
	proposedAt time.Duration
}

// placer decides which SFU serves each call. It has no I/O.
type placer struct {
	// region is that of this node, which a call without a region or a location prefers.
	region string
	now    time.Duration
	sfus   map[string]*sfu
	calls  map[string]*callState
	// proposals holds the recent ones. The reports do not count their legs yet.
	proposals   map[slot]proposal
	nextDrainAt time.Duration
	// unplacedCount is the number of calls without a live SFU, as of the newest tick.
	unplacedCount int
}

func newPlacer(region string) *placer {
	return &placer{region: region, sfus: map[string]*sfu{}, calls: map[string]*callState{}, proposals: map[slot]proposal{}}
}

// handleReport ignores report while another process with the same ID is alive. Each change of the incarnation would move all its calls.
func (p *placer) handleReport(report *control.Report) {
	if known := p.sfus[report.Id]; known != nil && p.now < known.deadAt && known.report.Incarnation != report.Incarnation {
		return
	}
	p.sfus[report.Id] = &sfu{report: report, deadAt: p.now + silenceTimeout}
}

// handleDisconnect takes the last report of a connection that has closed.
func (p *placer) handleDisconnect(last *control.Report) {
	if known := p.sfus[last.GetId()]; known != nil && known.report == last {
		known.deadAt = min(known.deadAt, p.now+redialTimeout)
	}
}

func (p *placer) listStatuses() (statuses []Status) {
	for _, id := range slices.Sorted(maps.Keys(p.sfus)) {
		statuses = append(statuses, Status{p.sfus[id].report, p.now < p.sfus[id].deadAt})
	}
	return statuses
}

// listUnlocated returns the IDs of the calls that are about to be placed for the first time, or that the placer has not seen.
func (p *placer) listUnlocated(calls []*registry.Call) (callIDs []string) {
	for _, call := range calls {
		if call.Sfu == nil || p.calls[call.Id] == nil {
			callIDs = append(callIDs, call.Id)
		}
	}
	return callIDs
}

func (p *placer) setLocation(callID string, location *wire.Location) {
	p.loadCall(callID).location = location
}

func (p *placer) loadCall(id string) *callState {
	if p.calls[id] == nil {
		p.calls[id] = &callState{firstSeenAt: p.now, seenAt: p.now, separateAt: p.now}
	}
	return p.calls[id]
}

// placeCalls advances the clock by one tick, and returns the assignments to propose.
func (p *placer) placeCalls(calls []*registry.Call) (changes []*registry.CallChange) {
	p.now, p.unplacedCount = p.now+TickInterval, 0
	maps.DeleteFunc(p.proposals, func(_ slot, old proposal) bool { return p.now-old.proposedAt >= proposalTimeout })
	maps.DeleteFunc(p.sfus, func(_ string, known *sfu) bool { return p.now-known.deadAt >= deadRetention })
	for _, call := range calls {
		state := p.loadCall(call.Id)
		if state.seenAt = p.now; call.Sfu.GetSfuId() != call.StandbySfu.GetSfuId() {
			state.separateAt = p.now
		}
		if p.findServer(call.Sfu) == nil {
			p.unplacedCount++
		}
		if assignment := p.placeSlot(call, slot{call.Id, false}); assignment != nil {
			changes = append(changes, &registry.CallChange{CallId: call.Id, AssignSfu: assignment})
		} else if assignment := p.placeSlot(call, slot{call.Id, true}); assignment != nil {
			changes = append(changes, &registry.CallChange{CallId: call.Id, AssignStandbySfu: assignment})
		}
	}
	maps.DeleteFunc(p.calls, func(_ string, state *callState) bool { return state.seenAt != p.now })
	return changes
}

// findServer returns the report of the live SFU that has assignment, or nil.
func (p *placer) findServer(assignment *registry.SFUAssignment) *control.Report {
	if known := p.sfus[assignment.GetSfuId()]; known != nil && p.now < known.deadAt && known.report.Incarnation == assignment.GetIncarnation() {
		return known.report
	}
	return nil
}

// placeSlot returns the assignment that must replace the one of key, or nil.
func (p *placer) placeSlot(call *registry.Call, key slot) *registry.SFUAssignment {
	current, primary := key.getAssignment(call), p.findServer(call.Sfu)
	server := p.findServer(current)
	isDraining := server.GetIsDraining() && p.now >= p.nextDrainAt
	isShared := key.isStandby && p.now-p.calls[call.Id].separateAt >= sharingTimeout
	// The standby legs carry the call until the primary ones have rejoined, and their move would interrupt it.
	_, isActive := slices.BinarySearch(server.GetActiveStandbyCallIds(), call.Id)
	switch {
	case server != nil && !isDraining && !isShared, key.isStandby && isActive,
		current != nil && p.sfus[current.SfuId] == nil && p.now < startupDelay,
		p.proposals[key].GetSequence() > current.GetSequence(),
		call.Sfu == nil && p.awaitsTechnician(call),
		key.isStandby && (primary == nil || server == nil && !call.NeedsStandbySFU()):
		return nil
	}
	legCount := countRemainingParticipants(call)
	chosen := p.chooseSFU(legCount, key.isStandby, func(candidate *control.Report) []int {
		distance := p.measureDistance(call, candidate)
		if !key.isStandby {
			return []int{distance, countTrue(candidate.Id == call.StandbySfu.GetSfuId())}
		}
		isSameRegion := candidate.Region == primary.Region
		return []int{countTrue(isSameRegion, isSameRegion && candidate.Zone == primary.Zone, candidate == primary), distance}
	})
	// A standby on the primary SFU protects against nothing, and only lets a drain finish.
	if chosen == nil || key.isStandby && chosen == primary && !isDraining {
		return nil
	}
	assignment := &registry.SFUAssignment{Sequence: current.GetSequence() + 1, SfuId: chosen.Id, Incarnation: chosen.Incarnation}
	if p.proposals[key] = (proposal{assignment, legCount, p.now}); isDraining {
		p.nextDrainAt = p.now + drainInterval
	}
	return assignment
}

// awaitsTechnician reports whether the call's region may soon be known. The experts have no picture meanwhile anyway.
func (p *placer) awaitsTechnician(call *registry.Call) bool {
	isExpected := func(participant *registry.CallParticipant) bool {
		return participant.Role.SendsVideo() && participant.JoinedAtMs == 0 && !participant.HasLeft()
	}
	state := p.calls[call.Id]
	return call.Region == "" && state.location != nil && p.now-state.firstSeenAt < technicianTimeout && slices.ContainsFunc(call.Participants, isExpected)
}

func countTrue(conditions ...bool) int {
	return len(slices.DeleteFunc(conditions, func(holds bool) bool { return !holds }))
}

func countRemainingParticipants(call *registry.Call) int {
	return len(slices.DeleteFunc(slices.Clone(call.Participants), (*registry.CallParticipant).HasLeft))
}

// measureDistance is 0 in the call's region. Otherwise it rises with the round trip from the call's location, and is largest if that is unknown.
func (p *placer) measureDistance(call *registry.Call, candidate *control.Report) int {
	region, roundTrips := call.Region, p.calls[call.Id].location.GetRoundTrips()
	if len(roundTrips) == 0 {
		region = cmp.Or(region, p.region)
	}
	if candidate.Region == region {
		return 0
	}
	for _, entry := range roundTrips {
		if entry.Region == candidate.Region {
			return 1 + int(entry.RoundTripMs)
		}
	}
	return math.MaxInt
}

// chooseSFU returns the SFU with room for legCount legs that has the least rank, and then the least load, or nil.
// Standby legs are idle, and take no room from primary ones.
func (p *placer) chooseSFU(legCount int, isStandby bool, getRank func(*control.Report) []int) (chosen *control.Report) {
	proposedCounts, proposedStandbyCounts := map[string]int{}, map[string]int{}
	for key, recent := range p.proposals {
		if proposedCounts[recent.SfuId] += recent.legCount; key.isStandby {
			proposedStandbyCounts[recent.SfuId] += recent.legCount
		}
	}
	var leastLoad float64
	for _, status := range p.listStatuses() {
		count := int(status.LegCount) + proposedCounts[status.Id] + legCount
		load := float64(count) / float64(status.MaxLegCount)
		if !isStandby {
			count -= int(status.StandbyLegCount) + proposedStandbyCounts[status.Id]
		}
		if !status.IsAlive || status.IsDraining || count > int(status.MaxLegCount) {
			continue
		}
		if chosen == nil || cmp.Or(slices.Compare(getRank(status.Report), getRank(chosen)), cmp.Compare(load, leastLoad)) < 0 {
			chosen, leastLoad = status.Report, load
		}
	}
	return chosen
}
