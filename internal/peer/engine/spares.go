package engine

import (
	"time"

	"github.com/galewright/galewright/internal/peer/engine/ladder"
	"github.com/galewright/galewright/internal/wire"
)

const (
	// verifiedProbeCount is how many full-size probes must pass each way before a working session moves to a path.
	verifiedProbeCount = 5
	// verificationTimeout bounds the setup of a candidate path, and then its verification, in addition to ten round trips.
	verificationTimeout = 4 * time.Second
	// minDirectBackoff and maxDirectBackoff bound the pause between tries of a
	// direct path. It grows fourfold, since most sites that need a relay always will.
	minDirectBackoff, maxDirectBackoff = 2 * time.Second, 5 * time.Minute
	// directStablePeriod is how long a direct path must work before the backoff is reset.
	directStablePeriod = time.Minute
)

// spareState is the expert's upkeep of the paths that carry no media.
type spareState struct {
	// candidate is the spare path under verification since candidateSince, or 0.
	candidate      wire.PathID
	candidateSince time.Duration
	// directBackoff is the pause after directTriedAt.
	directBackoff, directTriedAt time.Duration
}

// maintainPaths removes dead paths, keeps a path of each kind ready, and moves a
// working session to a better path.
func (e *Engine) maintainPaths() {
	if !e.isSettled() {
		return
	}
	if p := e.paths.find(e.isDisposable); p != nil {
		e.submit(slotDropPath, &wire.Request{Operation: &wire.Request_DropPath{DropPath: &wire.DropPath{Path: p.Id}}})
		return
	}
	if e.config.Role != wire.Role_EXPERT {
		return
	}
	active := e.paths.findOpen(wire.PathID(e.authority.grant.ActivePath))
	if e.recovery.active || active == nil || e.authority.grant.Outcome == wire.Outcome_OPEN {
		e.prepareForReturn()
		return
	}
	target := e.chooseSwitchTarget(active)
	if target != wire.PathKind_NO_PATH_KIND && !e.ensurePath(target) {
		return
	}
	if e.needsRelayPath() {
		e.ensurePath(wire.PathKind_RELAY)
	}
	e.verifyCandidate(e.findCurrentPath(target))
}

func (e *Engine) isDisposable(p *path) bool {
	unneeded := e.config.Role == wire.Role_EXPERT && p.Kind == wire.PathKind_RELAY && (p.Retired || !e.needsRelayPath())
	return p.failed || unneeded && !p.InUse
}

func (e *Engine) needsRelayPath() bool {
	grant := e.authority.grant
	return !e.config.Tuning.DisableStandby || grant.FindPath(wire.PathID(grant.ActivePath)).GetRetired()
}

// prepareForReturn replaces expired paths during an outage, so that their
// offers and allocations are waiting when the field peer returns.
func (e *Engine) prepareForReturn() {
	e.spares.candidate, e.spares.directTriedAt = 0, e.now
	if e.recovery.stall == wire.Reason_NO_REASON || e.channel.GetRequest(slotAdmittedBegin) != nil {
		return
	}
	absent := !e.signals.remote.IsRecent(e.now)
	if (!absent || e.ensurePath(wire.PathKind_DIRECT)) && e.needsRelayPath() {
		e.ensurePath(wire.PathKind_RELAY)
	}
}

// chooseSwitchTarget returns the kind of path that should replace active, if any.
func (e *Engine) chooseSwitchTarget(active *path) wire.PathKind {
	s := &e.spares
	switch {
	case active.Kind == wire.PathKind_DIRECT:
		if e.now-s.directTriedAt >= directStablePeriod {
			s.directBackoff = 0
		}
	case active.Retired:
		return wire.PathKind_RELAY
	case e.now-s.directTriedAt >= max(s.directBackoff, minDirectBackoff):
		return wire.PathKind_DIRECT
	}
	return wire.PathKind_NO_PATH_KIND
}

func (e *Engine) findCurrentPath(kind wire.PathKind) *path {
	return e.paths.find(func(p *path) bool { return p.Kind == kind && !p.Retired })
}

// ensurePath requests a spare path unless the grant has a usable one of kind, and reports whether it has.
func (e *Engine) ensurePath(kind wire.PathKind) bool {
	for _, granted := range e.authority.grant.Paths {
		if granted.Kind == kind && !granted.Retired {
			return true
		}
	}
	slot := slotAddDirect
	if kind == wire.PathKind_RELAY {
		slot = slotAddRelay
	}
	e.submit(slot, &wire.Request{Operation: &wire.Request_AddPath{
		AddPath: &wire.AddPath{Kind: kind, GrantVersion: e.authority.grant.Version},
	}})
	return false
}

// verifyCandidate switches to p once it has carried full-size packets, and
// closes it if it does not in time. p may be nil.
func (e *Engine) verifyCandidate(p *path) {
	s := &e.spares
	isNew := p.getID() != s.candidate
	if s.candidate = p.getID(); p == nil {
		return
	}
	switch {
	case isNew:
		s.candidateSince = e.now
		p.ResetFullSize()
		return
	case p.CountFullSize() >= verifiedProbeCount:
		e.beginAttempt(ladder.Decision{
			Step: ladder.GetStep(p.Kind), Evidence: wire.Evidence_SPARE_PATH_VERIFIED, UsePath: p.getID(),
		}, wire.Reason_PATH_SWITCH)
	case e.now-max(s.candidateSince, p.connectedAt) >= verificationTimeout+10*e.getRoundTrip():
		e.closePath(p)
	default:
		return
	}
	s.candidate = 0
	if p.Kind == wire.PathKind_DIRECT {
		s.directTriedAt, s.directBackoff = e.now, min(4*max(s.directBackoff, minDirectBackoff), maxDirectBackoff)
	}
}
