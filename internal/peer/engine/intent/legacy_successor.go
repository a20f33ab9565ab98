package intent

import (
	"cmp"
	"time"

	"github.com/galewright/galewright/internal/wire"
)

// A successor of release cea17701 or earlier starts with the committed choices, whatever its predecessor has announced
// since. The other peer therefore keeps an announced mute or pause until the successor has made an intent, and
// repeats it in heartbeats, which release cea17701 obeys.

// orphanedStops are the mute and pause that a replaced device of the other user has announced, but not committed.
type orphanedStops struct {
	// announced is nil if there are none.
	announced *wire.Intent
	// successorGeneration is that of the instance which has replaced the device.
	successorGeneration uint64
	// firstSentAt is 0 until a heartbeat has carried them, and answeredAt until one has followed the successor's intent.
	firstSentAt, answeredAt time.Duration
}

// inheritStops returns GetRemote for peer, the other user's new instance on another store.
func (t *Tracker) inheritStops(peer *wire.Peer) *wire.Intent {
	announced := t.remote
	if !announced.IsNewerThan(peer.Intent) || announced.Generation >= peer.Generation || !announced.Muted && !announced.VideoPaused {
		return nil
	}
	t.orphaned = orphanedStops{announced: announced, successorGeneration: peer.Generation}
	inherited := cmp.Or(peer.Intent.CloneVT(), &wire.Intent{})
	inherited.Generation, inherited.Sequence = announced.Generation, announced.Sequence
	inherited.Muted, inherited.VideoPaused = inherited.Muted || announced.Muted, inherited.VideoPaused || announced.VideoPaused
	return inherited
}

// AwaitsSuccessor reports whether GetRemote has stops that the other user's present device may not know.
func (t *Tracker) AwaitsSuccessor() bool {
	return t.remote.GetGeneration() < t.orphaned.successorGeneration
}

// buildOrphanedStops returns wire.Heartbeat.UncommittedChoices, or nil.
func (t *Tracker) buildOrphanedStops(now time.Duration) *wire.DeviceChoices {
	orphaned := &t.orphaned
	if orphaned.announced != nil && !t.AwaitsSuccessor() {
		// That intent may have left before the stops arrived. A later instance has had them, and may have chosen since.
		orphaned.answeredAt = cmp.Or(orphaned.answeredAt, now)
		if now-orphaned.answeredAt > forwardingTime || t.remoteGeneration != orphaned.successorGeneration {
			*orphaned = orphanedStops{}
		}
	}
	if orphaned.announced == nil {
		return nil
	}
	// The receiver applies each InstanceId once, unless its user has chosen in the last SentAtMs.
	orphaned.firstSentAt = cmp.Or(orphaned.firstSentAt, now)
	stops := &wire.DeviceChoices{
		Role: t.config.Role.Other(), InstanceId: orphaned.announced.Generation, SentAtMs: (now - orphaned.firstSentAt).Milliseconds(),
	}
	for _, setting := range mediaSettings {
		if GetChoice(orphaned.announced, setting).IsStopped {
			stops.Actions = append(stops.Actions, &wire.Action{Setting: setting, Value: true})
		}
	}
	return stops
}
