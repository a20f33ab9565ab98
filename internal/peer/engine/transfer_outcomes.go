package engine

import (
	"slices"
	"time"

	"github.com/galewright/galewright/internal/peer/engine/transfer"
	"github.com/galewright/galewright/internal/platform/clock"
	"github.com/galewright/galewright/internal/wire"
)

// These timeouts bound the lifecycle confirming. An outgoing transfer then fails without its receiver's confirmation.
const (
	// confirmationSilenceTimeout applies while no node answers. It covers a change of node on a satellite link.
	confirmationSilenceTimeout = 30 * time.Second
	// approvalTimeout is how long the receiver of a verified file waits for its sender after a rollback.
	approvalTimeout = 30 * time.Second
	// maxConfirmationTime lets a slow disk verify and publish the largest file.
	maxConfirmationTime = 5 * time.Minute
	// closingConfirmationTime follows Close, which an application may call as soon as it sees the session's end.
	closingConfirmationTime = 2 * time.Second
)

// outcomeState makes both peers and the registry agree on the outcomes of transfers.
type outcomeState struct {
	confirmer *transfer.Confirmer
	// unreleased holds the outcomes of earlier instances until they have been reported again.
	unreleased []*wire.Transfer
	// hasRecords is true once the registry has sent its transfers, and so has identified the session.
	hasRecords bool
	// deadline ends the lifecycle confirming, or the wait for the final list. It is 0 before the session's end.
	deadline time.Duration
}

func newOutcomeState(config Config, state *wire.PeerState) outcomeState {
	return outcomeState{
		confirmer:  transfer.NewConfirmer(config.Role, config.Instance.StoreId),
		unreleased: slices.Clone(state.UnreleasedTransfers),
	}
}

// repeatUnreleasedOutcomes follows the registry's first records, which take precedence.
func (e *Engine) repeatUnreleasedOutcomes() {
	for _, record := range e.outcomes.unreleased {
		e.plane.HandleTransferChange(record)
	}
	e.outcomes.unreleased = nil
}

// endTransfers gives an outcome to every transfer that the ended session has left without one,
// except those that the lifecycle confirming waits for.
func (e *Engine) endTransfers() {
	e.repeatUnreleasedOutcomes()
	for _, record := range e.plane.GetTransfers().ListFinalRecords(e.state.PeerState) {
		e.plane.HandleTransferChange(record)
	}
	e.plane.GetTransfers().EndSession(e.lifecycle == confirming)
}

// handleSessionEnd follows each update of a session that has ended.
func (e *Engine) handleSessionEnd(reason wire.Reason) {
	if reason == wire.Reason_REGISTRY_ROLLED_BACK && e.lifecycle < confirming {
		e.outcomes.confirmer.HandleRollback(e.state.PeerState, e.plane.GetTransfers())
		e.plane.GetTransfers().AwaitApprovals(e.now + approvalTimeout)
	}
	call := describeCall(e)
	call.HasEnded = true
	if e.freezes.Advance(call); !e.needsConfirmation() {
		e.end(sessionEnded, reason, "")
	} else if e.lifecycle < confirming {
		e.outcomes.deadline = e.now + maxConfirmationTime
		e.cancelFencedRequests()
		e.channel.Cancel(slotAdmittedBegin)
		e.end(confirming, reason, "")
	}
}

// needsConfirmation reports whether the instance still has something to tell or to learn in an ended session.
func (e *Engine) needsConfirmation() bool {
	// The epoch no longer changes, so a request that was refused as stale would stay so.
	isRefused := e.lifecycle == confirming && e.channel.GetResult(slotFreezes) == wire.Result_STALE
	return e.outcomes.confirmer.IsPending() || e.isAnnouncingLeave() || e.freezes.HasUnreported() && !isRefused
}

func (e *Engine) submitConfirmation() {
	if e.lifecycle >= stopped || !e.outcomes.confirmer.IsPending() || !e.channel.IsFree(e.now, slotConfirmation) {
		return
	}
	if built := e.outcomes.confirmer.BuildConfirmation(e.state.PeerState, e.plane.GetTransfers()); built != nil {
		e.submit(slotConfirmation, &wire.Request{Operation: &wire.Request_ConfirmTransfers{ConfirmTransfers: built}})
	}
}

// advanceConfirmation is Advance in the lifecycle confirming.
func (e *Engine) advanceConfirmation() time.Duration {
	e.advanceDataPlane()
	deadline := min(e.outcomes.deadline, e.channel.GetHeardAt()+confirmationSilenceTimeout)
	if e.now >= deadline || !e.needsConfirmation() {
		e.end(sessionEnded, e.endReason, "")
		return clock.Never
	}
	e.submitObservations()
	e.publishChanges()
	return min(deadline, e.now+maxAdvanceInterval, e.advanceLeave(), e.advanceChannel())
}
