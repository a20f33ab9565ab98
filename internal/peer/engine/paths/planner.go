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
	// For a relay path that has never answered, or must replace a retired one, it starts at connectTimeout
	// and doubles with each replacement.
	connectTimeout, replacementTimeout = 15 * time.Second, 4 * time.Minute
)

// Plan lists the requests that would give a session the paths that it should have.
type Plan struct {
	// Drop and Promote are 0 for no path.
	Drop, Promote       wire.PathID
	AddDirect, AddRelay bool
}

// Planner keeps one direct path, one relay path, and a second relay path for a relayed session.
// Only the expert uses it.
type Planner struct {
	// IsLinkNarrow postpones the second standby and the replacement of a silent spare path.
	IsLinkNarrow bool
	keepsStandby bool
	// evidencePath has carried the session's evidence since evidenceSince; 0 during an outage.
	evidencePath  wire.PathID
	evidenceSince time.Duration
	// unconnected is the newest relay path that was dropped without an answer, and connectTimeout that of the next.
	unconnected    wire.PathID
	connectTimeout time.Duration
}

// NewPlanner returns a Planner. Unless keepsStandby is true, it keeps no idle relay path.
func NewPlanner(keepsStandby bool) *Planner {
	return &Planner{keepsStandby: keepsStandby, connectTimeout: connectTimeout}
}

// PlanPaths returns the requests that are due. evidencePath is the path of the newest evidence, or 0 during an outage.
func (p *Planner) PlanPaths(now, roundTrip time.Duration, grant *wire.Grant, open []Path, evidencePath wire.PathID) Plan {
	if evidencePath != p.evidencePath || evidencePath == 0 {
		p.evidencePath, p.evidenceSince = evidencePath, now
	}
	var plan Plan
	proven, isSteady := grant.FindPath(evidencePath), now-p.evidenceSince >= promotionDelay+6*roundTrip
	if isSteady && proven != nil && (proven.Id != grant.ActivePath || proven.Id != grant.PreferredPath) {
		plan.Promote = evidencePath
	}
	expectedRelayCount := 0
	active := grant.FindPath(wire.PathID(grant.ActivePath))
	switch {
	case p.keepsStandby && active == proven && active.GetKind() == wire.PathKind_RELAY && p.staysRelayed(now, open):
		expectedRelayCount = 2
	case p.keepsStandby || active.GetRetired():
		expectedRelayCount = 1
	}
	plan.AddDirect = grant.CountUsablePaths(wire.PathKind_DIRECT) == 0
	plan.AddRelay = p.needsRelay(grant, expectedRelayCount)
	for _, path := range open {
		// A working session gives a relay that was only late the time to be reinstated.
		isLost := path.Retired && (evidencePath == 0 || now-path.RetiredAt >= promotionDelay)
		isUnneeded := isLost || path.Kind == wire.PathKind_RELAY && expectedRelayCount == 0
		id := wire.PathID(path.Id)
		// While an attempt cannot complete, a path stays in use even if it never connects.
		if id != evidencePath && (isUnneeded && !path.InUse || !p.IsLinkNarrow && p.trackSilence(now, path, active)) {
			plan.Drop = id
		}
	}
	return plan
}

// needsRelay reports whether a relay path must be added to reach expectedCount.
func (p *Planner) needsRelay(grant *wire.Grant, expectedCount int) bool {
	if p.IsLinkNarrow {
		expectedCount = min(expectedCount, 1)
	}
	return grant.CountUsablePaths(wire.PathKind_RELAY) < expectedCount && !grant.HasSparePath(wire.PathKind_RELAY)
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
	if path.Kind != wire.PathKind_RELAY || path.AnsweredAt != 0 && !active.GetRetired() {
		return silence >= replacementTimeout
	}
	id := wire.PathID(path.Id)
	if id != p.unconnected && silence >= p.connectTimeout {
		p.unconnected, p.connectTimeout = id, min(2*p.connectTimeout, replacementTimeout)
	}
	return id == p.unconnected
}
