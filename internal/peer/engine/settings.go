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
	if e.hasEnded() {
		return ErrEnded
	}
	e.now = now
	e.intents.Apply(action)
	e.stateChanged = true
	e.applyIntents()
	e.requestHeartbeat()
	return nil
}

// GetAudioPath returns the path on which to send audio, or 0 if none may be sent.
func (e *Engine) GetAudioPath() wire.PathID {
	if e.intents.GetLocal().Muted {
		return 0
	}
	return e.paths.sending.getID()
}

// AcceptsAudio reports whether audio from path id may be played.
func (e *Engine) AcceptsAudio(id wire.PathID) bool {
	p := e.paths.findOpen(id)
	return p != nil && p.InUse && !e.intents.GetRemote().GetMuted()
}

// applyIntents puts the current choices of both users into effect.
func (e *Engine) applyIntents() {
	local, remote := e.intents.GetLocal(), e.intents.GetRemote()
	e.plane.SetIntent(
		slices.Concat(local.PausedTransfers, remote.GetPausedTransfers()),
		slices.Concat(local.CancelledTransfers, remote.GetCancelledTransfers()))
	if !e.intents.IsVideoEnabled() {
		e.restartVideo()
	}
	if local.Left {
		e.end(wire.Reason_USER_LEFT, "")
	}
}

func (e *Engine) submitIntent() {
	if uncommitted := e.intents.GetUncommitted(); uncommitted != nil {
		e.submit(slotIntent, &wire.Request{Operation: &wire.Request_SetIntent{SetIntent: uncommitted}})
	}
}
