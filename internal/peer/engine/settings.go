package engine

import (
	"slices"
	"time"

	"github.com/galewright/galewright/internal/peer/engine/intent"
	"github.com/galewright/galewright/internal/peer/engine/track"
	"github.com/galewright/galewright/internal/peer/engine/transfer"
	"github.com/galewright/galewright/internal/wire"
)

// Settings are both users' choices.
type Settings = intent.Settings

// ApplyAction records a user action. It binds this peer before it returns.
func (e *Engine) ApplyAction(now time.Duration, action *wire.Action) error {
	if e.lifecycle != running {
		return ErrEnded
	}
	action = e.departure.convertAction(e, action)
	if e.now = now; e.authority.GetGeneration() == 0 {
		action.ChosenAtMs = e.getDeviceTimeMs(now)
		e.publisher.RepeatReport()
	}
	if action.Transfer != 0 && e.plane.GetTransfers().HasEnded(wire.TransferID(action.Transfer)) {
		return nil
	}
	if action.Setting == wire.Setting_LEAVE && action.Value {
		// This leave applies to whichever session now has the ID.
		e.inherited.defersLeave = false
	}
	e.intents.Apply(action)
	e.handleChoiceChange()
	return nil
}

// handleDeviceStops takes stops, which may be nil, from a node or from the other peer.
func (e *Engine) handleDeviceStops(stops *wire.DeviceChoices) {
	if e.lifecycle == running && e.intents.HandleStops(e.now, stops) {
		e.handleChoiceChange()
	}
}

func (e *Engine) handleChoiceChange() {
	e.state.markChanged()
	e.applyIntents()
	e.control.RequestHeartbeat()
}

// applyIntents puts the current choices of both users into effect.
func (e *Engine) applyIntents() {
	local, remote := e.intents.GetLocal(), e.intents.GetRemote()
	e.plane.SetIntent(
		slices.Concat(local.PausedTransfers, remote.GetPausedTransfers()),
		slices.Concat(local.CancelledTransfers, remote.GetCancelledTransfers()))
	// The other peer's leave only stops the media: the registry alone ends the session.
	e.tracks.SetChoices(e.now, track.Choices{
		IsStopped: !e.intents.IsVideoEnabled() || remote.GetLeft(), IsPaused: e.intents.IsVideoPaused(), IsLocallyPaused: local.VideoPaused,
		IsIdle: e.use.isIdle(),
	})
	if e.localAudio.SetMuted(e.now, local.Muted); local.Muted || remote.GetLeft() || local.FinishesUploads {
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
	if uncommitted := e.intents.GetUncommitted(); uncommitted != nil {
		e.submit(slotIntent, &wire.Request{Operation: &wire.Request_SetIntent{SetIntent: uncommitted}})
	}
}

// getDeviceTimeMs returns the Unix time of instant on this device's wall clock.
func (e *Engine) getDeviceTimeMs(instant time.Duration) int64 {
	return e.config.ClockOriginMs + instant.Milliseconds()
}
