package engine

import (
	"slices"

	"github.com/galewright/galewright/internal/wire"
)

// inheritedState describes the persisted state until the registry has shown whether that belongs to
// this session, or to an earlier one with the same ID. From then on it is the zero value.
type inheritedState struct {
	isUnchecked, wasRegistered, hasCommittedLeave bool
	// defersLeave is true while a stored leave only keeps the instance from joining.
	defersLeave bool
	// offerIDs lists the outgoing transfers that the application has not offered to this instance.
	offerIDs []uint64
}

func newInheritedState(state *wire.PeerState) inheritedState {
	inherited := inheritedState{
		isUnchecked: true, wasRegistered: state.SessionKnown,
		hasCommittedLeave: state.CommittedIntent.GetLeft(),
	}
	inherited.defersLeave = inherited.hasCommittedLeave ||
		slices.ContainsFunc(state.PendingActions, func(action *wire.Action) bool { return action.Setting == wire.Setting_LEAVE })
	for _, outgoing := range state.OutgoingFiles {
		inherited.offerIDs = append(inherited.offerIDs, outgoing.Id)
	}
	return inherited
}

func (s *inheritedState) adoptOffer(id uint64) {
	s.offerIDs = slices.DeleteFunc(s.offerIDs, func(other uint64) bool { return other == id })
}

// applyOverdueLeave ends an instance with a stored leave that the registry has not answered in the time of a join.
func (e *Engine) applyOverdueLeave() {
	if !e.inherited.defersLeave {
		return
	}
	if status, _ := e.recovery.GetStatus(e.now); status != wire.Status_CONNECTING {
		e.inherited.defersLeave = false
		e.applyIntents()
	}
}

// checkSessionIdentity precedes the handling of update, and reports whether update belongs to this instance's session.
func (e *Engine) checkSessionIdentity(update *wire.Update) bool {
	if len(update.Peers) == 0 {
		return true
	}
	isRecreated, inherited := e.isRecreatedSession(update), e.inherited
	if isRecreated && !inherited.isUnchecked {
		e.handleSessionDeletion("the session has ended, and another session has its ID")
		return false
	}
	if inherited.isUnchecked && (update.CreatedAtMs == 0 || e.state.SessionCreatedAtMs == 0) {
		// These may be the outcomes of an earlier session, so only the registry may answer a repeated offer.
		e.state.SentTransfers, e.state.CancelledOutgoingTransfers = nil, nil
	}
	if isRecreated || update.CreatedAtMs != 0 && e.state.SessionCreatedAtMs == 0 {
		e.state.SessionCreatedAtMs = update.CreatedAtMs
		e.state.markChanged()
	}
	if e.inherited = (inheritedState{}); isRecreated {
		// The registry remembers a session that it has deleted. Any other may have been lost in a restore while it ran.
		e.intents.DiscardEarlierSession(update.CreatedAtMs != 0 && update.MinTokenIssuedAt == 0)
		e.discardEarlierSession(inherited)
	}
	return e.lifecycle < stopped
}

// isRecreatedSession reports whether update and the persisted state belong to different sessions.
func (e *Engine) isRecreatedSession(update *wire.Update) bool {
	if update.CreatedAtMs != 0 && e.state.SessionCreatedAtMs != 0 {
		return update.CreatedAtMs != e.state.SessionCreatedAtMs
	}
	// The nodes and the state of earlier releases have no creation time. A registry
	// that has lost a registration or a leave in a restore ends the session.
	isFirstOfRole := slices.ContainsFunc(update.Peers, func(peer *wire.Peer) bool {
		return peer.Instance.GetId() == e.config.Instance.Id && peer.Generation == 1
	})
	return update.EndReason == wire.Reason_NO_REASON &&
		(e.inherited.hasCommittedLeave || e.inherited.wasRegistered && isFirstOfRole)
}

func (e *Engine) endEarlierTransfers(offerIDs []uint64) {
	for _, failure := range e.plane.GetTransfers().EndEarlierSession(e.state.PeerState, offerIDs) {
		e.output.TransferProgressed(failure)
	}
	e.outcomes.unreleased = nil
}

func (e *Engine) discardEarlierSession(inherited inheritedState) {
	e.endEarlierTransfers(inherited.offerIDs)
	e.state.Established, e.state.IsRecorded, e.state.SessionVersion = false, false, 0
	e.freezes.DiscardInherited()
	if e.lifecycle == leaving && !e.intents.GetLocal().Left {
		// The application has been told of the end, which is final for an instance.
		e.end(stopped, e.endReason, "")
	}
}

// handleSessionDeletion follows the news that the registry no longer has this instance's session.
func (e *Engine) handleSessionDeletion(detail string) {
	if e.intents.GetLocal().Left {
		e.end(sessionEnded, wire.Reason_USER_LEFT, detail)
	} else {
		e.end(sessionEnded, wire.Reason_EXPIRED, detail)
	}
}
