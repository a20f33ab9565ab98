package simulation

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/galewright/galewright/internal/harness/loadtest/history"
	"github.com/galewright/galewright/internal/harness/loadtest/scenario"
	"github.com/galewright/galewright/internal/peer/storage/store"
	"github.com/galewright/galewright/internal/wire"
)

// maxFileCount limits the transfers of a session, and so the cost of a run.
const maxFileCount = 6

// choiceKey names one setting of one user. transfer is 0 except for the settings of a transfer.
type choiceKey struct {
	setting  wire.Setting
	transfer wire.TransferID
}

// choice is a user's last action on one setting.
type choice struct {
	value bool
	// unstoredIn is the instance that could not store the action and may lose it, or nil.
	unstoredIn *instance
}

// actionNames has the history's names for setting and for clearing each setting.
var actionNames = map[wire.Setting]map[bool]scenario.Action{
	wire.Setting_PAUSE_VIDEO:     {true: scenario.PauseVideo, false: scenario.ResumeVideo},
	wire.Setting_MUTE:            {true: scenario.Mute, false: scenario.Unmute},
	wire.Setting_LEAVE:           {true: scenario.Leave},
	wire.Setting_PAUSE_TRANSFER:  {true: scenario.PauseTransfer, false: scenario.ResumeTransfer},
	wire.Setting_CANCEL_TRANSFER: {true: scenario.CancelTransfer},
}

func (k choiceKey) getValue(intent *wire.Intent) bool {
	switch k.setting {
	case wire.Setting_PAUSE_VIDEO:
		return intent.GetVideoPaused()
	case wire.Setting_MUTE:
		return intent.GetMuted()
	case wire.Setting_LEAVE:
		return intent.GetLeft()
	case wire.Setting_PAUSE_TRANSFER:
		return slices.Contains(intent.GetPausedTransfers(), uint64(k.transfer))
	default:
		return slices.Contains(intent.GetCancelledTransfers(), uint64(k.transfer))
	}
}

// permitsValue reports whether the user's actions explain that a setting has value.
func (p *peer) permitsValue(key choiceKey, value bool) bool {
	last := p.choices[key]
	return last.value == value || last.unstoredIn != nil && last.unstoredIn != p.getNewestInstance()
}

func (i *instance) applyAction(key choiceKey, value bool) {
	err := i.record.RecordAction(actionNames[key.setting][value], key.transfer, func() error {
		return i.changeDurably(func(now time.Duration) error {
			return i.engine.ApplyAction(now, &wire.Action{Setting: key.setting, Value: value, Transfer: uint64(key.transfer)})
		})
	})
	i.logf("USER chose %s (transfer %d), error %v", actionNames[key.setting][value], key.transfer, err)
	if err == nil {
		i.peer.choices[key] = choice{value: value}
	} else if errors.Is(err, history.ErrNotStored) {
		i.peer.choices[key] = choice{value, i}
		// As in package native. A slow disk has not refused the state yet.
		if value && (key == muteKey || key == pauseKey) && i.peer.maxDiskDelay <= healthyDiskDelay {
			_ = store.MarkStateStale(i.stored)
		}
	}
}

func (i *instance) toggleSetting(key choiceKey) { i.applyAction(key, !i.peer.choices[key].value) }

// applyToRandomTransfer calls act with an unfinished transfer that the instance shows, if there is one.
func (i *instance) applyToRandomTransfer(act func(wire.TransferID)) {
	unfinished := slices.DeleteFunc(slices.Sorted(maps.Keys(i.transfers)), func(id wire.TransferID) bool {
		return i.transfers[id].State.IsTerminal()
	})
	if len(unfinished) > 0 {
		act(drawElement(i.simulator, unfinished...))
	}
}

// considerLeaving follows the report of a file at 100%.
func (i *instance) considerLeaving() {
	if sim := i.simulator; sim.config.leavesAtLastByte && sim.Now() < sim.faults.endAt && sim.drawBool(0.4) {
		i.scheduleTask(0, func() {
			if i == i.peer.getRunningInstance() {
				i.applyAction(choiceKey{setting: wire.Setting_LEAVE}, true)
			}
		})
	}
}

// performRandomAction acts as the user of a running instance.
func (i *instance) performRandomAction() {
	sim := i.simulator
	switch percentile := sim.Random.IntN(100); {
	case percentile < 1:
		i.applyAction(choiceKey{setting: wire.Setting_LEAVE}, true)
	case percentile < 15:
		i.applyAction(choiceKey{setting: wire.Setting_PAUSE_VIDEO}, sim.drawBool(0.35))
	case percentile < 25:
		i.toggleSetting(choiceKey{setting: wire.Setting_MUTE})
	case percentile < 45:
		i.applyToRandomTransfer(func(id wire.TransferID) { i.toggleSetting(choiceKey{wire.Setting_PAUSE_TRANSFER, id}) })
	case percentile < 55:
		i.applyToRandomTransfer(func(id wire.TransferID) { i.applyAction(choiceKey{wire.Setting_CANCEL_TRANSFER, id}, true) })
	case percentile < 68:
		i.sendMessages(drawElement(sim, 1, 8))
	case len(i.peer.session.files) < maxFileCount:
		size := sim.Random.IntN(drawElement(sim, 2, chunkSize, 3*chunkSize, maxChunkCount*chunkSize))
		i.offerFile(size, size%4 == 3)
	}
}

func formatIntent(intent *wire.Intent) string {
	return fmt.Sprintf("%d.%d {video paused %t, muted %t, paused %d, cancelled %d}",
		intent.GetGeneration(), intent.GetSequence(),
		intent.GetVideoPaused(), intent.GetMuted(), intent.GetPausedTransfers(), intent.GetCancelledTransfers())
}
