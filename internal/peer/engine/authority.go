package engine

import (
	"time"

	"github.com/galewright/galewright/internal/peer/engine/health"
	"github.com/galewright/galewright/internal/peer/engine/probe"
	"github.com/galewright/galewright/internal/wire"
)

// adoptionMargin is added to one round trip to bound how long the expert keeps
// accepting flowing video of the previous epoch.
const adoptionMargin = 300 * time.Millisecond

// authority is what the registry has granted.
type authority struct {
	// grant is in force. newest differs from it only until adoptAt, while the
	// expert lets the field peer adopt first. Both are nil before the first update.
	grant, newest *wire.Grant
	adoptAt       time.Duration
	// epochAdoptedAt and outcomeAdoptedAt are when those parts of grant last changed.
	epochAdoptedAt, outcomeAdoptedAt time.Duration
	// generation and remoteGeneration identify the newest registered instances; 0 if unknown.
	generation, remoteGeneration uint64
	// remoteGrantVersion is the newest grant version that the other peer has shown.
	remoteGrantVersion uint64
	// sessionEnded is true once the registry has ended or deleted the session.
	sessionEnded bool
}

func (e *Engine) getEpoch() wire.Epoch { return wire.Epoch(e.authority.grant.GetEpoch()) }

// isAdmitted reports whether this instance may use paths.
func (e *Engine) isAdmitted() bool {
	a := &e.authority
	return !e.hasEnded() && a.generation != 0 && a.grant.GetGeneration(e.config.Role) == a.generation
}

// isSettled reports whether both current instances are admitted and no grant awaits adoption.
func (e *Engine) isSettled() bool {
	a := &e.authority
	return e.isAdmitted() && a.grant == a.newest && a.grant.GetGeneration(e.config.Role.Other()) >= a.remoteGeneration
}

// acceptEpoch is the fence: every input that carries an epoch passes through it.
func (e *Engine) acceptEpoch(epoch wire.Epoch) bool {
	if a := &e.authority; a.grant != a.newest && uint64(epoch) == a.newest.Epoch {
		e.adoptNewestGrant()
	}
	return e.isAdmitted() && epoch == e.getEpoch()
}

// grantReceived handles a committed grant from signaling or from the other peer.
func (e *Engine) grantReceived(grant *wire.Grant) {
	a := &e.authority
	if grant.GetVersion() <= a.newest.GetVersion() || grant.Epoch < a.newest.GetEpoch() {
		return
	}
	if a.grant == a.newest {
		a.adoptAt = e.now + e.getRoundTrip() + adoptionMargin
	}
	if grant.Epoch > a.newest.GetEpoch() {
		e.cancelFencedRequests()
	}
	e.cancelObsoleteAdmission(a.newest, grant)
	a.newest = grant
	e.requestControls()
	// Dropping the frames that are in flight would itself freeze the picture.
	keepsVideo := e.isVideoFlowing() && grant.FindPath(e.video.freshPath) != nil
	if grant.Epoch == a.grant.GetEpoch() || !keepsVideo {
		e.adoptNewestGrant()
	}
}

func (e *Engine) adoptOverdueGrant() {
	if a := &e.authority; a.grant != a.newest && e.isDue(a.adoptAt) {
		e.adoptNewestGrant()
	}
}

func (e *Engine) adoptNewestGrant() {
	a := &e.authority
	previous := a.grant
	a.grant = a.newest
	e.output.GrantAdopted(a.grant)
	if a.grant.Epoch != previous.GetEpoch() || a.grant.Outcome != previous.GetOutcome() {
		a.outcomeAdoptedAt = e.now
	}
	if remote := e.config.Role.Other(); a.grant.GetGeneration(remote) != previous.GetGeneration(remote) {
		e.video.delay, e.signals.probes = health.DelayMeter{}, probe.Tracker{}
	}
	if a.grant.Epoch != previous.GetEpoch() {
		e.enterEpoch()
	}
	e.synchronizePaths()
}

// enterEpoch resets everything that counts only under one epoch.
func (e *Engine) enterEpoch() {
	if !e.isAdmitted() {
		return
	}
	e.authority.epochAdoptedAt = e.now
	e.recovery.heartbeatPath = 0
	e.restartVideo()
	e.plane.SetEpoch(e.now, e.getEpoch())
	if e.authority.grant.Step == wire.Step_REJOIN && e.config.Role == wire.Role_EXPERT {
		e.output.ResetDecoder()
	}
}
