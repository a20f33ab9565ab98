package engine

import (
	"slices"
	"time"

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
	e.now = now
	e.intents.Apply(action)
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
	e.source.SetPaused(e.now, !e.intents.IsVideoEnabled())
	if !e.intents.IsVideoEnabled() {
		e.sink.DiscardEvidence()
		e.plane.RestartVideo(e.now)
	}
	if e.localAudio.SetMuted(e.now, local.Muted); local.Muted {
		e.plane.DiscardAudio()
	}
	if local.Left {
		e.end(leaving, wire.Reason_USER_LEFT, "")
	}
}

func (e *Engine) submitIntent() {
	if uncommitted := e.intents.GetUncommitted(); uncommitted != nil {
		e.submit(slotIntent, &wire.Request{Operation: &wire.Request_SetIntent{SetIntent: uncommitted}})
	}
}
