package paths

import (
	"time"

	"github.com/galewright/galewright/internal/wire"
)

const (
	// promotionDelay is how long a path carries the session before an attempt records that. It outlasts
	// the repair of a direct path after a change of address, which then costs the registry nothing.
	promotionDelay = 3 * time.Second
	// replacementTimeout is how long a spare path may stay silent in a working session before another is tried.
	replacementTimeout = 5 * time.Minute
)

// Plan lists the requests that would give a session the paths that it should have.
type Plan struct {
	// Drop and Promote are 0 for no path.
	Drop, Promote       wire.PathID
	AddDirect, AddRelay bool
}

// Planner keeps one direct path, one relay path, and a second relay path for a relayed session. Only the expert has one.
type Planner struct {
	keepsStandby bool
	// carrier has carried the session's evidence since carrierSince; 0 during an outage.
	carrier      wire.PathID
	carrierSince time.Duration
}

// NewPlanner returns a Planner. Unless keepsStandby is true, it keeps no idle relay path.
func NewPlanner(keepsStandby bool) *Planner { return &Planner{keepsStandby: keepsStandby} }

// PlanPaths returns the requests that are due. carrier is the path of the newest evidence, or 0 during an outage.
func (p *Planner) PlanPaths(now time.Duration, grant *wire.Grant, open []Path, carrier wire.PathID) Plan {
	if carrier != p.carrier || carrier == 0 {
		p.carrier, p.carrierSince = carrier, now
	}
	var plan Plan
	carrying, isSteady := grant.FindPath(carrier), now-p.carrierSince >= promotionDelay
	if isSteady && carrying != nil && carrying.Id != grant.ActivePath {
		plan.Promote = carrier
	}
	expectedRelayCount := 0
	switch active := grant.FindPath(wire.PathID(grant.ActivePath)); {
	case p.keepsStandby && isSteady && active == carrying && active.GetKind() == wire.PathKind_RELAY:
		expectedRelayCount = 2
	case p.keepsStandby || active.GetRetired():
		expectedRelayCount = 1
	}
	plan.AddDirect = grant.CountUsablePaths(wire.PathKind_DIRECT) == 0
	plan.AddRelay = grant.CountUsablePaths(wire.PathKind_RELAY) < expectedRelayCount &&
		!grant.HasSparePath(wire.PathKind_RELAY)
	for _, path := range open {
		isUnneeded := path.Retired || path.Kind == wire.PathKind_RELAY && expectedRelayCount == 0
		isSilent := now-max(path.OpenedAt, path.AnsweredAt, p.carrierSince) >= replacementTimeout
		if id := wire.PathID(path.Id); (isUnneeded || isSilent) && !path.InUse && id != carrier {
			plan.Drop = id
		}
	}
	return plan
}
