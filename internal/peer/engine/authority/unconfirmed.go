package authority

import (
	"time"

	"github.com/galewright/galewright/internal/wire"
)

// The other peer repeats each grant in its control messages, which is often quicker than signaling. Such a copy may be
// wrong, so it only names an attempt: the registry alone admits instances and closes paths. An epoch cannot be taken
// back, because stores are fenced by it. If the registry does not confirm one, the peer makes the registry catch up.

const (
	// maxEpochLead bounds how far a copy may be ahead of the registry's grant, and so the attempts of catching up.
	// It grows by one in each epochLeadInterval without a node, which is quicker than real attempts follow each other.
	maxEpochLead      = 4
	epochLeadInterval = time.Second
	// confirmationTimeout is how long a copy may stay unconfirmed while a node answers.
	confirmationTimeout = 2 * time.Second
)

// unconfirmedGrant is a copy that is ahead of the registry's newest grant.
type unconfirmedGrant struct {
	attempt *wire.Grant
	// awaitedSince is the time since which a responsive node has failed to confirm a copy; 0 if none has.
	awaitedSince time.Duration
	// isRefuted is set once the registry has refused a request under the copy's epoch, as it does after a restore.
	isRefuted bool
}

func haveSameInstances(a, b *wire.Grant) bool {
	return a.GetFieldGeneration() == b.GetFieldGeneration() && a.GetExpertGeneration() == b.GetExpertGeneration()
}

// mergeWith returns the attempt of the copy with the instances and the set of paths of confirmed.
func (u *unconfirmedGrant) mergeWith(confirmed *wire.Grant) *wire.Grant {
	if !haveSameInstances(u.attempt, confirmed) {
		// The copy was wrong. The rejoin applies at once, under an epoch that has not been used.
		epoch := u.attempt.Epoch + 1
		u.attempt = confirmed.CloneVT()
		u.attempt.Epoch, u.attempt.Outcome = epoch, wire.Outcome_OPEN
	}
	merged := u.attempt.CloneVT()
	merged.Paths = nil
	for _, path := range confirmed.Paths {
		if copied := u.attempt.FindPath(wire.PathID(path.Id)); copied.GetKind() == path.Kind {
			path = copied
		}
		merged.Paths = append(merged.Paths, path)
	}
	return merged
}

// HandleControl is HandleRegistryGrant for the other peer's copy of a grant, which
// counts only if it shows a later attempt or outcome of the same instances.
func (a *Authority) HandleControl(control *wire.Control, adoptBy time.Duration) bool {
	a.remoteProgress = control.GrantProgress
	copied := control.Grant
	if !a.isPlausible(copied) || getProgress(copied) <= getProgress(a.newest) {
		return false
	}
	if a.unconfirmed == nil {
		a.unconfirmed = new(unconfirmedGrant)
	}
	a.unconfirmed.attempt = copied
	a.setNewest(a.unconfirmed.mergeWith(a.confirmed), adoptBy)
	return true
}

func (a *Authority) isPlausible(copied *wire.Grant) bool {
	maxEpoch := a.confirmed.GetEpoch() + maxEpochLead + uint64(a.nodeSilence/epochLeadInterval)
	return copied != nil && a.confirmed != nil && haveSameInstances(copied, a.confirmed) && copied.Epoch <= maxEpoch &&
		copied.Step >= wire.Step_WAIT && copied.Step <= wire.Step_REJOIN &&
		copied.Outcome >= wire.Outcome_OPEN && copied.Outcome <= wire.Outcome_CANCELLED
}

// SetNodeResponsive states whether a signaling node answers at now.
func (a *Authority) SetNodeResponsive(now time.Duration, isResponsive bool) {
	if isResponsive || a.respondedAt == 0 {
		a.respondedAt = now
	}
	a.nodeSilence = now - a.respondedAt
	if u := a.unconfirmed; u != nil && !isResponsive {
		u.awaitedSince = 0
	} else if u != nil && u.awaitedSince == 0 {
		u.awaitedSince = now
	}
}

// HandleStaleReply follows the update that accompanies the refusal of a request under epoch. A true copy was committed
// before that request, so a registry that is still behind will never confirm it.
func (a *Authority) HandleStaleReply(epoch uint64) {
	if a.unconfirmed != nil && epoch > a.confirmed.GetEpoch() {
		a.unconfirmed.isRefuted = true
	}
}

// GetOverdueBase returns the registry's newest grant if it should have confirmed the copy by now, or nil.
// The peer must then begin an attempt on that grant. The reply either confirms the copy or raises the epoch.
func (a *Authority) GetOverdueBase(now time.Duration) *wire.Grant {
	if u := a.unconfirmed; u == nil || u.awaitedSince == 0 || now-u.awaitedSince < confirmationTimeout && !u.isRefuted {
		return nil
	}
	return a.confirmed
}

// GetConfirmedEpoch returns the epoch in force, but none above the registry's. A node takes a higher one for a rollback.
func (a *Authority) GetConfirmedEpoch() wire.Epoch {
	return min(a.GetEpoch(), wire.Epoch(a.confirmed.GetEpoch()))
}

// GetNewestAsReceived is GetNewest, but returns a copy with the paths that it lists.
func (a *Authority) GetNewestAsReceived() *wire.Grant {
	if a.unconfirmed != nil {
		return a.unconfirmed.attempt
	}
	return a.newest
}
