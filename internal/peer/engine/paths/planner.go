package paths

import (
	"slices"
	"time"

	"github.com/galewright/galewright/internal/wire"
)

const (
	// promotionDelay and six round trips are how long a path carries the session before an attempt records that.
	// They outlast the repair of a direct path after a change of address, which then costs the registry nothing.
	promotionDelay = 3 * time.Second
	// replacementTimeout is how long a spare path may stay silent in a working session before another is tried.
	// For a relay path that has never answered, or must replace a retired one or a ticket path, it starts at connectTimeout
	// and doubles with each replacement.
	connectTimeout, replacementTimeout = 15 * time.Second, 4 * time.Minute
	// answerTimeout spans three heartbeats. A dead relay has been silent for as long when its paths are retired.
	answerTimeout = time.Second
)

// Plan lists the requests that would give a session the paths that it should have.
type Plan struct {
	// Drop and Promote are 0 for no path.
	Drop, Promote       wire.PathID
	AddDirect, AddRelay bool
	// RenewDirect asks for a new direct path beside the one in use.
	RenewDirect bool
}

// Planner keeps one direct path and one relay path. It keeps a second relay path for a relayed session, and a
// second or third if the grant says so. Only the expert uses it.
type Planner struct {
	// IsLinkNarrow postpones the second standby and the replacement of a silent spare path.
	IsLinkNarrow bool
	// IsLinkFading postpones the third relay path, whose probes would queue in each pause.
	IsLinkFading bool
	// IsInterrupted is true while evidence is missing, or the video is late or too slow.
	IsInterrupted bool
	// steadySince is when the link was last narrow or fading, or had no evidence.
	steadySince time.Duration
	// Uplink is that of the best route.
	Uplink       string
	keepsStandby bool
	// evidencePath has carried the session's evidence since evidenceSince; 0 during an outage.
	evidencePath  wire.PathID
	evidenceSince time.Duration
	// unconnected is the newest relay path that was dropped without an answer, and connectTimeout that of the next.
	unconnected    wire.PathID
	connectTimeout time.Duration
	// refusedVersion is that of the newest grant to which the registry would not add a path.
	refusedVersion uint64
	search         routeSearch
	soleRelay      soleRelayDetector
}

// NewPlanner returns a Planner. Unless keepsStandby is true, it keeps no idle relay path.
func NewPlanner(keepsStandby bool) *Planner {
	return &Planner{keepsStandby: keepsStandby, connectTimeout: connectTimeout}
}

// HandleRefusal records that request, which may be nil, was stale.
// A registry of an earlier release adds no spare path beside a retired one.
func (p *Planner) HandleRefusal(request *wire.AddPath) {
	if request.GetKind() == wire.PathKind_RELAY {
		p.refusedVersion = request.GrantVersion
	}
}

// PlanPaths returns the requests that are due. evidencePath is the path of the newest evidence, or 0 during an outage.
func (p *Planner) PlanPaths(now, roundTrip time.Duration, grant *wire.Grant, open []Path, evidencePath wire.PathID) Plan {
	p.trackEvidence(now, evidencePath)
	var plan Plan
	proven, isSteady := grant.FindPath(evidencePath), now-p.evidenceSince >= promotionDelay+6*roundTrip
	active := grant.FindPath(wire.PathID(grant.ActivePath))
	if isSteady && proven != nil && (proven.Id != grant.ActivePath || proven.Id != grant.PreferredPath) && !hasLeftDetour(active, proven) {
		plan.Promote = evidencePath
	}
	expectedRelayCount := p.countExpectedRelays(now, grant, open, proven)
	plan.AddDirect = grant.CountUsablePaths(wire.PathKind_DIRECT) == 0
	canAddRelay := p.canAddRelay(grant, evidencePath)
	needsRelay := p.needsRelay(grant, expectedRelayCount)
	plan.AddRelay = needsRelay && canAddRelay
	for index, path := range open {
		isUnneeded := path.Kind == wire.PathKind_RELAY && expectedRelayCount == 0 && !isUnrecovered(grant) ||
			evidencePath == 0 && isLostInOutage(now, path, needsRelay && !canAddRelay) ||
			evidencePath != 0 && isReplaced(now, grant, path, open[index+1:])
		id := wire.PathID(path.Id)
		// While an attempt cannot complete, a path stays in use even if it never connects.
		if id != evidencePath && (isUnneeded && canDrop(path, grant, proven, isSteady) ||
			!p.IsLinkNarrow && p.trackSilence(now, path, active)) {
			plan.Drop = id
		}
	}
	if evidencePath != 0 && !p.IsLinkNarrow {
		p.search.extendPlan(&plan, now, roundTrip, p.Uplink, open, proven)
	}
	if p.soleRelay.detectSoleRelay(now, open, p.IsInterrupted && p.keepsStandby && grant.KeepsTwoRelays) {
		planSecondRelay(&plan, grant, evidencePath, canAddRelay)
	}
	return plan
}

func (p *Planner) trackEvidence(now time.Duration, evidencePath wire.PathID) {
	if evidencePath != p.evidencePath || evidencePath == 0 {
		p.evidencePath, p.evidenceSince = evidencePath, now
	}
	if p.IsLinkNarrow || p.IsLinkFading || evidencePath == 0 {
		p.steadySince = now
	}
}

// hasLeftDetour reports a move that needs no attempt: the call was meant to make it, stays relayed, and keeps both paths.
func hasLeftDetour(active, proven *wire.Path) bool {
	return active.GetIsDetour() && !active.Retired && proven != active && proven.Kind == wire.PathKind_RELAY && !proven.Retired
}

// canAddRelay reports whether grant has room for a spare relay path. A retired relay may only be cut off from
// the registry, so its path stays beside the replacement in an outage, and while it carries the session.
func (p *Planner) canAddRelay(grant *wire.Grant, evidencePath wire.PathID) bool {
	keepsRetired := evidencePath == 0 || grant.FindPath(evidencePath).GetRetired()
	return !grant.HasSparePath(wire.PathKind_RELAY) || grant.LacksSecondRelay() || grant.LacksThirdRelay() ||
		keepsRetired && grant.AcceptsSparePath(wire.PathKind_RELAY) && grant.Version != p.refusedVersion
}

// isUnrecovered is always true for a late call, which completes no attempt. A spare path may then carry it for good.
func isUnrecovered(grant *wire.Grant) bool {
	return grant.Outcome == wire.Outcome_OPEN || grant.Outcome == wire.Outcome_TIMED_OUT
}

// canDrop reports whether an unneeded path may go now. No promotion takes a retired path of an unrecovered
// session out of use, so it goes once the path proven, which may be nil, isSteady.
func canDrop(path Path, grant *wire.Grant, proven *wire.Path, isSteady bool) bool {
	if isUnrecovered(grant) && path.Retired && proven != nil && !proven.Retired {
		return isSteady
	}
	return !path.InUse
}

// countExpectedRelays returns the number of relay paths to keep. proven is the path of the newest evidence, or nil.
func (p *Planner) countExpectedRelays(now time.Duration, grant *wire.Grant, open []Path, proven *wire.Path) int {
	switch active := grant.FindPath(wire.PathID(grant.ActivePath)); {
	case p.keepsStandby && active == proven && active.GetKind() == wire.PathKind_RELAY && p.staysRelayed(now, open):
		if now-p.steadySince < connectTimeout {
			return 2
		}
		return grant.GetMaxRelayCount()
	case p.keepsStandby && grant.KeepsTwoRelays && proven != nil && grant.Outcome != wire.Outcome_OPEN:
		return 2
	case p.keepsStandby || active.GetRetired() || proven.GetRetired() || p.evidencePath.IsFromTicket():
		return 1
	default:
		return 0
	}
}

// isLostInOutage reports whether path is retired and silent, and either blocksReplacement or has delayed a drain for
// long. Each new epoch begins without evidence, even if the path still carries the session.
func isLostInOutage(now time.Duration, path Path, blocksReplacement bool) bool {
	return path.Retired && !path.isAnswering(now, answerTimeout) && (blocksReplacement || now-path.RetiredAt >= connectTimeout)
}

// isReplaced reports whether a working session should give up path, if that is spare.
func isReplaced(now time.Duration, grant *wire.Grant, path Path, newer []Path) bool {
	if path.Retired {
		// A relay that was only late gets the time to be reinstated.
		return now-path.RetiredAt >= promotionDelay
	}
	if path.Kind == wire.PathKind_RELAY && grant.CountUsablePaths(wire.PathKind_RELAY) <= grant.GetMaxRelayCount() {
		return false
	}
	return slices.ContainsFunc(newer, func(other Path) bool {
		return other.Kind == path.Kind && !other.InUse && !other.Retired
	})
}

// needsRelay reports whether a relay path must be added to reach expectedCount.
func (p *Planner) needsRelay(grant *wire.Grant, expectedCount int) bool {
	if p.IsLinkNarrow {
		expectedCount = min(expectedCount, 1)
	}
	return grant.CountUsablePaths(wire.PathKind_RELAY) < expectedCount
}

// staysRelayed reports whether the direct path has never worked, or has had connectTimeout to return.
func (p *Planner) staysRelayed(now time.Duration, open []Path) bool {
	hadDirectRoute := slices.ContainsFunc(open, func(path Path) bool {
		return path.Kind == wire.PathKind_DIRECT && path.AnsweredAt != 0
	})
	return now-p.evidenceSince >= connectTimeout || now-p.evidenceSince >= promotionDelay && !hadDirectRoute
}

// trackSilence reports whether the spare path has been silent for long enough to be replaced.
// Each relay path that never connects doubles the timeout of the next.
func (p *Planner) trackSilence(now time.Duration, path Path, active *wire.Path) bool {
	silence := now - max(path.OpenedAt, path.AnsweredAt, p.evidenceSince)
	if path.Kind != wire.PathKind_RELAY || path.AnsweredAt != 0 && !active.GetRetired() && !p.evidencePath.IsFromTicket() {
		return silence >= replacementTimeout
	}
	id := wire.PathID(path.Id)
	if id != p.unconnected && silence >= p.connectTimeout {
		p.unconnected, p.connectTimeout = id, min(2*p.connectTimeout, replacementTimeout)
	}
	return id == p.unconnected
}
