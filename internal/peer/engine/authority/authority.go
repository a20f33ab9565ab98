// Package authority tracks what the registry has granted to one instance of a peer.
package authority

import (
	"time"

	"github.com/galewright/galewright/internal/platform/clock"
	"github.com/galewright/galewright/internal/wire"
)

// Authority holds the grant in force and the newest known grant. They differ only
// while the expert lets the field peer adopt a new epoch first.
type Authority struct {
	role          wire.Role
	grant, newest *wire.Grant
	adoptBy       time.Duration
	// confirmed is the newest grant from signaling. newest is that, unless unconfirmed is not nil.
	confirmed   *wire.Grant
	unconfirmed *unconfirmedGrant
	// nodeSilence is the time for which no signaling node has been responsive, since respondedAt.
	nodeSilence, respondedAt time.Duration
	// generation and remoteGeneration identify the newest registered instances; 0 if unknown.
	generation, remoteGeneration uint64
	remoteProgress               uint64
}

// New returns the Authority of an instance that has no grant yet.
func New(role wire.Role) *Authority { return &Authority{role: role} }

// getProgress orders grants by their attempts.
func getProgress(grant *wire.Grant) uint64 {
	if grant.GetOutcome() > wire.Outcome_OPEN {
		return 2*grant.Epoch + 1
	}
	return 2 * grant.GetEpoch()
}

// GetGrant returns the grant in force, or nil.
func (a *Authority) GetGrant() *wire.Grant { return a.grant }

// GetNewest returns the newest known grant, or nil.
func (a *Authority) GetNewest() *wire.Grant { return a.newest }

// GetEpoch returns the epoch in force.
func (a *Authority) GetEpoch() wire.Epoch { return wire.Epoch(a.grant.GetEpoch()) }

// GetGeneration returns this instance's generation; 0 until it is registered.
func (a *Authority) GetGeneration() uint64 { return a.generation }

// HandleRegistration records the generation of this instance or of the other peer's.
func (a *Authority) HandleRegistration(peer *wire.Peer) {
	if peer.Role == a.role {
		a.generation = peer.Generation
	} else {
		a.remoteGeneration = max(a.remoteGeneration, peer.Generation)
	}
}

// IsPeerAbsent reports whether the other peer has never opened the session.
func (a *Authority) IsPeerAbsent() bool { return a.generation != 0 && a.remoteGeneration == 0 }

// IsAdmitted reports whether the grant in force names this instance.
func (a *Authority) IsAdmitted() bool {
	return a.generation != 0 && a.grant.GetGeneration(a.role) == a.generation
}

// IsRemoteAdmitted reports whether the grant in force names the other peer's newest registered instance.
func (a *Authority) IsRemoteAdmitted() bool {
	return a.grant.GetGeneration(a.role.Other()) == a.remoteGeneration
}

// IsSettled reports whether both current instances are admitted and no grant awaits adoption.
func (a *Authority) IsSettled() bool {
	return a.IsAdmitted() && a.grant == a.newest && a.grant.GetGeneration(a.role.Other()) >= a.remoteGeneration
}

// HandleRegistryGrant takes a grant from signaling, and reports whether the newest grant has changed.
// If so, that must be adopted by adoptBy.
func (a *Authority) HandleRegistryGrant(grant *wire.Grant, adoptBy time.Duration) bool {
	if grant.GetVersion() <= a.confirmed.GetVersion() {
		return false
	}
	a.confirmed = grant
	if a.unconfirmed == nil || getProgress(grant) >= getProgress(a.unconfirmed.attempt) {
		a.unconfirmed = nil
	} else {
		grant = a.unconfirmed.mergeWith(grant)
	}
	if grant.EqualVT(a.newest) {
		return false
	}
	a.setNewest(grant, adoptBy)
	return true
}

func (a *Authority) setNewest(grant *wire.Grant, adoptBy time.Duration) {
	if a.grant != a.newest {
		adoptBy = min(adoptBy, a.adoptBy)
	}
	a.newest, a.adoptBy = grant, adoptBy
	if grant.Epoch == a.grant.GetEpoch() || !haveSameInstances(grant, a.grant) {
		a.adoptBy = 0
	}
}

// HandlePeerEpoch makes the newest grant due if the other peer already sends under its epoch.
func (a *Authority) HandlePeerEpoch(epoch wire.Epoch) {
	if uint64(epoch) == a.newest.GetEpoch() {
		a.adoptBy = 0
	}
}

// GetAdoptionDeadline returns when AdoptNewest must be called, or clock.Never.
func (a *Authority) GetAdoptionDeadline() time.Duration {
	if a.grant == a.newest {
		return clock.Never
	}
	return a.adoptBy
}

// AdoptNewest puts the newest grant in force and returns the previous one.
func (a *Authority) AdoptNewest() (previous *wire.Grant) {
	previous, a.grant = a.grant, a.newest
	return previous
}

// FillControl adds the registry's newest grant to control, unless the other peer has shown it.
func (a *Authority) FillControl(control *wire.Control) {
	if control.GrantProgress = getProgress(a.newest); getProgress(a.confirmed) > a.remoteProgress {
		control.Grant = a.confirmed
	}
}
