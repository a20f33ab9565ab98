package engine

import (
	"cmp"
	"hash/fnv"
	"slices"
	"time"

	"github.com/galewright/galewright/internal/peer/engine/transfer"
	"github.com/galewright/galewright/internal/wire"
)

// minDeviceChangeTime is the least time in which a user makes choices on two devices.
const minDeviceChangeTime = 4 * time.Second

// clusterTimeTolerance covers the correction of one device's estimate of the cluster's time between two choices.
const clusterTimeTolerance = time.Second

// generationMask selects the bits of wire.Intent.StoreHash that hold the generation of the instance which set it.
const generationMask = 1<<16 - 1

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
	if action.Setting == wire.Setting_LEAVE && action.Value {
		// This leave applies to whichever session now has the ID.
		e.inherited.defersLeave = false
	}
	if e.otherDevice.recordLocalAction(now, action); action.ChosenAtMs != 0 {
		e.publisher.RepeatReport()
	}
	e.applyAction(action)
	return nil
}

func (e *Engine) applyAction(action *wire.Action) {
	e.intents.Apply(action)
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
	isVideoStopped := !e.intents.IsVideoEnabled() || remote.GetLeft()
	if e.source.SetPaused(e.now, isVideoStopped); isVideoStopped {
		e.sink.DiscardEvidence()
		e.plane.RestartVideo(e.now)
	}
	e.sink.SetPaused(e.now, local.VideoPaused)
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
	if e.now < e.otherDevice.heldUntil {
		return
	}
	e.otherDevice.heldUntil = 0
	if uncommitted := e.intents.GetUncommitted(); uncommitted != nil && e.channel.IsFree(e.now, slotIntent) {
		submitted := uncommitted.CloneVT()
		submitted.SubmittedAtMs = e.getIntentTimeMs()
		submitted.StoreHash = e.getStoreHash(submitted.Generation)
		e.submit(slotIntent, &wire.Request{Operation: &wire.Request_SetIntent{SetIntent: submitted}})
	}
}

// discardOverriddenActions takes the intent that the registry holds at this instance's registration. With the
// cluster's time only the intent's age is used, so the device's clock need not be right. Without it, only this
// instance's actions can count as later.
func (e *Engine) discardOverriddenActions(committed *wire.Intent) {
	submittedAtMs, nowMs := committed.GetSubmittedAtMs(), e.getDeviceTimeMs(e.now)
	// A peer of an earlier release copies the time and the hash, which it does not know, from its predecessor's intent.
	if hash := committed.GetStoreHash(); hash != 0 && hash&generationMask != committed.Generation&generationMask {
		submittedAtMs = 0
	}
	// A device's later intent has the original of a copy, or the choice that has replaced it.
	e.intents.DiscardCopies(committed.GetStoreHash()&^generationMask, submittedAtMs-clusterTimeTolerance.Milliseconds())
	switch clusterTimeMs := e.freezes.ConvertToUnixMs(e.now); {
	case committed.GetStoreHash() == e.getStoreHash(committed.GetGeneration()) && e.config.Instance.StoreId != "":
		return
	case submittedAtMs == 0:
		submittedAtMs = e.getDeviceTimeMs(max(e.startedAt, e.now-minDeviceChangeTime))
	case clusterTimeMs >= submittedAtMs:
		submittedAtMs += nowMs - clusterTimeMs
	case clusterTimeMs == 0:
		submittedAtMs = max(submittedAtMs, e.getDeviceTimeMs(e.startedAt))
	default:
		submittedAtMs = e.getDeviceTimeMs(e.startedAt)
	}
	e.intents.DiscardOverridden(committed, submittedAtMs, nowMs)
}

func (e *Engine) getStoreHash(generation uint64) uint64 {
	hash := fnv.New64a()
	hash.Write([]byte(e.config.Instance.StoreId))
	return hash.Sum64()&^generationMask | generation&generationMask
}

// getOriginHash returns wire.Action.OriginalStoreHash for this device's choices.
func (e *Engine) getOriginHash() uint64 {
	if e.config.Instance.StoreId == "" {
		return 0
	}
	return e.getStoreHash(0)
}

// getClusterTimeMs returns the cluster's Unix time of instant, or the device's if no node has stated it.
func (e *Engine) getClusterTimeMs(instant time.Duration) int64 {
	return cmp.Or(e.freezes.ConvertToUnixMs(instant), e.getDeviceTimeMs(instant))
}

// getDeviceTimeMs returns the Unix time of instant on this device's wall clock.
func (e *Engine) getDeviceTimeMs(instant time.Duration) int64 {
	return e.config.ClockOriginMs + instant.Milliseconds()
}
