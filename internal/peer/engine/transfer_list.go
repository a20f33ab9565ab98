package engine

import (
	"time"

	"github.com/galewright/galewright/internal/platform/clock"
	"github.com/galewright/galewright/internal/wire"
)

// A long list of transfers arrives after the rest of its update. The call proceeds meanwhile, and the files wait.

// IsLoadingTransfers reports whether the first grant has arrived, but not yet the transfers of earlier instances.
func (e *Engine) IsLoadingTransfers() bool {
	return e.lifecycle < stopped && e.channel.KnownVersion == 0 && e.channel.IsListIncomplete()
}

// handleEndAnnouncement stops the call of an ended session, whose outcomes are still on their way. reason may be NO_REASON.
func (e *Engine) handleEndAnnouncement(reason wire.Reason) {
	if reason != wire.Reason_NO_REASON && e.outcomes.deadline == 0 {
		e.outcomes.deadline = clock.Never
		e.cancelFencedRequests()
		e.channel.Cancel(slotAdmittedBegin)
		e.end(leaving, reason, "")
	}
}

// awaitsFinalList reports whether the session's end has been announced, and its update is incomplete.
func (e *Engine) awaitsFinalList() bool { return e.lifecycle == leaving && e.outcomes.deadline != 0 }

// advanceFinalList is Advance while awaitsFinalList. Only Close sets a deadline, and the next instance then gets the outcomes.
func (e *Engine) advanceFinalList() time.Duration {
	if e.now >= e.outcomes.deadline {
		e.end(stopped, wire.Reason_CLOSED, "")
		return clock.Never
	}
	e.advanceDataPlane()
	e.publishChanges()
	return min(e.outcomes.deadline, e.now+maxAdvanceInterval, e.advanceChannel())
}
