package engine

import (
	"slices"
	"time"

	"github.com/galewright/galewright/internal/peer/engine/transfer"
	"github.com/galewright/galewright/internal/wire"
)

// Settings are both users' choices. Remote is nil until the other user has made one.
type Settings struct {
	Local, Remote *wire.Intent
}

// ApplyAction records a user action. It binds this peer before it returns.
func (e *Engine) ApplyAction(now time.Duration, action *wire.Action) error {
	if e.lifecycle != running {
		return ErrEnded
	}
	if e.now = now; e.authority.GetGeneration() == 0 {
		action.ChosenAtMs = e.getDeviceTimeMs(now)
	}
	if action.Transfer != 0 && e.plane.GetTransfers().HasEnded(wire.TransferID(action.Transfer)) {
		return nil
	}
	e.intents.Apply(action)
	if action.Setting == wire.Setting_LEAVE && action.Value {
		// This leave applies to whichever session now has the ID.
		e.inherited.defersLeave = false
	}
	e.state.markChanged()
	e.applyIntents()
	e.control.RequestHeartbeat()
	return nil
}

// applyIntents puts the current choices of both users into effect.
func (e *Engine) applyIntents() {
	local, remote := e.intents.GetLocal(), e.intents.GetRemote()
	e.plane.SetIntent(
		slices.Concat(local.PausedTransfers, remote.GetPausedTransfers()),
		slices.Concat(local.CancelledTransfers, remote.GetCancelledTransfers()))
	// The other peer's leave only stops the media: the registry alone ends the session.
	isVideoStopped := !e.intents.IsVideoEnabled() || remote.GetLeft()
	if e.source.SetPaused(e.now, isVideoStopped); isVideoStopped {
		e.sink.DiscardEvidence()
		e.plane.RestartVideo(e.now)
	}
	if e.localAudio.SetMuted(e.now, local.Muted); local.Muted || remote.GetLeft() {
		e.plane.DiscardAudio()
	}
	if local.Left && !e.inherited.defersLeave {
		e.plane.StopPayloads()
		e.end(leaving, wire.Reason_USER_LEFT, "")
	}
}

func (e *Engine) submitIntent() {
	if e.intents.ExceedsTransferLimit() {
		e.intents.RetainTransfers(transfer.ListUnfinished(e.state.PeerState))
		e.state.markChanged()
	}
	if uncommitted := e.intents.GetUncommitted(); uncommitted != nil && e.channel.IsFree(e.now, slotIntent) {
		submitted := uncommitted.CloneVT()
		submitted.SubmittedAtMs = e.freezes.ConvertToUnixMs(e.now)
		e.submit(slotIntent, &wire.Request{Operation: &wire.Request_SetIntent{SetIntent: submitted}})
	}
}

// discardOverriddenActions takes the intent that the registry holds at this instance's registration. Only the intent's
// age is used, so the device's clock need not be right. If that is unknown, only this instance's actions count as later.
func (e *Engine) discardOverriddenActions(committed *wire.Intent) {
	submittedAtMs, nowMs := e.getDeviceTimeMs(e.startedAt), e.getDeviceTimeMs(e.now)
	ageMs := e.freezes.ConvertToUnixMs(e.now) - committed.GetSubmittedAtMs()
	if committed.GetSubmittedAtMs() != 0 && ageMs >= 0 {
		submittedAtMs = nowMs - ageMs
	}
	e.intents.DiscardOverridden(committed, submittedAtMs, nowMs)
}

// getDeviceTimeMs returns the Unix time of instant on this device's wall clock.
func (e *Engine) getDeviceTimeMs(instant time.Duration) int64 {
	return e.config.ClockOriginMs + instant.Milliseconds()
}
