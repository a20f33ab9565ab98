package intent

import (
	"hash/fnv"
	"slices"
	"time"

	"github.com/galewright/galewright/internal/wire"
)

// A second device replaces the first only through the registry. While that has no majority, the nodes and the other
// peer pass the second device's mute, pause and leave to the first. Devices tell each other only to stop.

const (
	// forwardingTime is how long heartbeats repeat the stops for a device of the other user.
	forwardingTime = 5 * time.Second
	// maxStopsSize holds a mute, a pause and a leave.
	maxStopsSize = 112
	// maxAppliedStopCount bounds the stops that are remembered. A forgotten one applies again if it is repeated.
	maxAppliedStopCount = 32
)

// stopID names one action on another device.
type stopID struct {
	storeHash  uint64
	setting    wire.Setting
	chosenAtMs int64
}

type deviceState struct {
	// applied lists the stops that this instance has handled, oldest first, so that a repetition undoes no later choice.
	applied []stopID
	// forwarded belongs to a device of the other user, and arrived at forwardedAt. It may be nil.
	forwarded   *wire.DeviceChoices
	forwardedAt time.Duration
	// minTokenIssuedAt is wire.Update.MinTokenIssuedAt.
	minTokenIssuedAt int64
}

// isUnregisteredStop reports whether action is a mute, a pause or a leave that no registered instance has merged.
func isUnregisteredStop(action *wire.Action) bool {
	return action.Value && action.Transfer == 0 && action.ChosenAtMs != 0
}

// BuildStops returns wire.Report.DeviceChoices, or nil. nowMs is on the clock of wire.Action.ChosenAtMs.
func (t *Tracker) BuildStops(nowMs int64) *wire.DeviceChoices {
	var actions []*wire.Action
	for _, action := range t.pending {
		if isUnregisteredStop(action) {
			actions = append(actions, &wire.Action{
				Setting: action.Setting, Value: true, ChosenAtMs: action.ChosenAtMs, OriginalStoreHash: t.getStoreHash(),
			})
		}
	}
	if actions == nil {
		return nil
	}
	return &wire.DeviceChoices{Role: t.config.Role, InstanceId: t.config.Instance.GetId(), Actions: actions, SentAtMs: nowMs}
}

// SetMinTokenIssuedAt takes wire.Update.MinTokenIssuedAt.
func (t *Tracker) SetMinTokenIssuedAt(issuedAt int64) {
	t.devices.minTokenIssuedAt = max(t.devices.minTokenIssuedAt, issuedAt)
}

// HandleStops takes stops, which may be nil, from a node or from the other peer, which has checked their token.
// It reports whether GetLocal has changed.
func (t *Tracker) HandleStops(now time.Duration, stops *wire.DeviceChoices) (hasChanged bool) {
	if stops == nil || stops.SizeVT() > maxStopsSize || t.generation == 0 {
		return false
	}
	devices, previous := &t.devices, t.local
	// Without a leader, no node can tell that a token belongs to an earlier session with this ID.
	if stops.TokenIssuedAt != 0 && stops.TokenIssuedAt < devices.minTokenIssuedAt {
		return false
	}
	if stops.Role != t.config.Role {
		stops.TokenIssuedAt = 0
		devices.forwarded, devices.forwardedAt = stops, now
		return false
	}
	for _, action := range stops.Actions {
		id := stopID{action.OriginalStoreHash, action.Setting, action.ChosenAtMs}
		// The actions of this store have been merged already.
		if !action.Value || id.storeHash == t.getStoreHash() || slices.Contains(devices.applied, id) {
			continue
		}
		devices.applied = append(devices.applied[max(len(devices.applied)+1-maxAppliedStopCount, 0):], id)
		isLeave := action.Setting == wire.Setting_LEAVE || action.Setting == wire.Setting_FINISH_UPLOADS
		for _, setting := range mediaSettings {
			// The leave itself is that device's to commit.
			if (action.Setting == setting || isLeave) && !GetChoice(t.local, setting).IsStopped {
				t.Apply(Choice{true, wire.ChoiceOrigin_OTHER_DEVICE}.buildAction(setting))
			}
		}
	}
	return t.local != previous
}

// buildForwardedStops returns wire.Heartbeat.DeviceChoices, or nil.
func (t *Tracker) buildForwardedStops(now time.Duration) *wire.DeviceChoices {
	heldDuration := now - t.devices.forwardedAt
	if t.devices.forwarded == nil || heldDuration > forwardingTime {
		return nil
	}
	stops := t.devices.forwarded.CloneVT()
	stops.SentAtMs += heldDuration.Milliseconds()
	return stops
}

func (t *Tracker) getStoreHash() uint64 {
	hash := fnv.New64a()
	hash.Write([]byte(t.config.Instance.GetStoreId()))
	return hash.Sum64()
}
