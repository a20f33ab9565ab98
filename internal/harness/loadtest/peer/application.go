package peer

import (
	"context"
	"errors"
	"log/slog"
	"maps"
	"os"
	"slices"
	"time"

	"github.com/galewright/galewright/internal/harness/loadtest/history"
	"github.com/galewright/galewright/internal/harness/loadtest/scenario"
	"github.com/galewright/galewright/internal/peer/engine"
	"github.com/galewright/galewright/internal/peer/engine/transfer"
	"github.com/galewright/galewright/internal/peer/native"
	"github.com/galewright/galewright/internal/wire"
)

// This file is the application around one client: user actions in, reports out.

// performAction passes any action but send_file and open to the client.
func (i *instance) performAction(action scenario.Action) {
	targets := []wire.TransferID{0}
	if action == scenario.PauseTransfer || action == scenario.ResumeTransfer || action == scenario.CancelTransfer {
		i.mutex.Lock()
		targets = slices.Sorted(maps.Keys(i.transfers))
		i.mutex.Unlock()
	}
	for _, id := range targets {
		// A session that has ended refuses actions, and a refused action is not recorded.
		_ = i.record.RecordAction(action, id, func() error {
			err := callAction(i.getClient(), action, id)
			if err != nil && !errors.Is(err, engine.ErrEnded) {
				return history.ErrNotStored
			}
			return err
		})
	}
}

func callAction(session *native.Session, action scenario.Action, id wire.TransferID) error {
	switch action {
	case scenario.PauseVideo, scenario.ResumeVideo:
		return session.SetVideoPaused(action == scenario.PauseVideo)
	case scenario.Mute, scenario.Unmute:
		return session.SetMuted(action == scenario.Mute)
	case scenario.PauseTransfer, scenario.ResumeTransfer:
		return session.SetTransferPaused(id, action == scenario.PauseTransfer)
	case scenario.CancelTransfer:
		return session.CancelTransfer(id)
	case scenario.Leave:
		return session.Leave()
	default:
		panic("peer: no client method for the action " + action)
	}
}

// sendFile offers a new file. It returns a channel that is closed when the transfer
// has ended or may have been lost, or nil if the client has refused the file.
func (i *instance) sendFile(nominalSize int64) <-chan struct{} {
	file := i.peer.session.files.createFile(i, nominalSize)
	id, err := i.getClient().SendSource(file.Source)
	if id == 0 {
		if !errors.Is(err, engine.ErrEnded) {
			slog.Warn("file refused", "session", i.peer.session.id, "error", err)
		}
		return nil
	}
	if err == nil {
		file.recordOffer(id)
	} else {
		// The transfer runs but is not stored, so it is promised only once the registry has it.
		context.AfterFunc(i.ctx, file.markEnded)
	}
	i.mutex.Lock()
	defer i.mutex.Unlock()
	if _, reported := i.transfers[id]; !reported && file.ended.Err() == nil {
		// The zero value lets actions reach the transfer without counting as the client's report.
		i.transfers[id] = history.Progress{}
	}
	return file.ended.Done()
}

func (i *instance) grantAdoptedLocked(grant *wire.Grant) {
	i.epoch = wire.Epoch(grant.Epoch)
	i.record.RecordGrant(grant)
}

func (i *instance) statusChangedLocked(status engine.Status) {
	i.status.Store(int32(status.Status))
	i.record.RecordStatus(history.Status{Status: status.Status, Reason: status.Reason, Epoch: i.epoch})
}

func (i *instance) settingsChangedLocked(settings engine.Settings) {
	i.settings = settings
	i.record.RecordSettings(history.NewSettings(settings.Local, settings.Remote))
	for _, progress := range i.transfers {
		if progress.Transfer != 0 {
			i.recordProgressLocked(progress)
		}
	}
}

func (i *instance) transferProgressedLocked(reported transfer.Progress) {
	if isLeg := i.peer.sessionID != i.peer.session.id; isLeg && !reported.Outgoing {
		// The SFU's copy of a stored file is only load.
		if reported.Location != "" && reported.State.IsTerminal() {
			_ = os.Remove(reported.Location) // An earlier instance may have removed it.
		}
		return
	}
	i.peer.session.files.transferProgressed(reported)
	progress := history.Progress{
		Transfer: reported.ID, State: reported.State, SavedBytes: int64(reported.SavedBytes), Failure: reported.Failure,
	}
	if i.transfers[reported.ID] = progress; reported.State.IsTerminal() {
		delete(i.transfers, reported.ID)
	}
	i.recordProgressLocked(progress)
}

func (i *instance) recordProgressLocked(progress history.Progress) {
	id := uint64(progress.Transfer)
	progress.Paused = slices.Contains(i.settings.Local.GetPausedTransfers(), id) ||
		slices.Contains(i.settings.Remote.GetPausedTransfers(), id)
	i.record.RecordProgress(progress)
}

func (i *instance) frameDecoded(capturedAt time.Duration, frame wire.Frame) {
	if i.isNewest() {
		i.record.RecordFrame(capturedAt, frame)
		i.peer.hasDecoded.Store(true)
	} else if i.ctx.Err() == nil && !frame.Hidden {
		i.record.RecordUnmeasuredDecode(capturedAt, frame.Epoch)
	}
}
