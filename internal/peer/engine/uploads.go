package engine

import (
	"cmp"
	"time"

	"github.com/galewright/galewright/internal/peer/engine/transfer"
	"github.com/galewright/galewright/internal/wire"
)

// departure lets a device finish its uploads to an SFU once its user has left, or the call has ended. Until the last
// outcome the intent has FinishesUploads, which stops all media, and then the device leaves.
type departure struct {
	// reason is the registry's, or NO_REASON.
	reason wire.Reason
	// hasPendingUploads is set by DeviceLeg.SetUploadsPending.
	hasPendingUploads bool
}

func (d *departure) hasUploads(e *Engine) bool {
	return d.hasPendingUploads || len(e.state.OutgoingFiles) > 0
}

func isDeparting(e *Engine) bool { return e.intents.GetLocal().FinishesUploads }

// convertAction replaces a leave that would fail an upload.
func (d *departure) convertAction(e *Engine, action *wire.Action) *wire.Action {
	if action.Setting == wire.Setting_LEAVE && action.Value && e.state.HasSfu && d.hasUploads(e) {
		return &wire.Action{Setting: wire.Setting_FINISH_UPLOADS, Value: true}
	}
	return action
}

// handleUpdate follows the handling of the peers of update.
func (d *departure) handleUpdate(e *Engine, update *wire.Update) {
	// Only a primary leg has Legs, also before its first SFU has registered.
	if !e.state.HasSfu && (update.Legs != nil && e.leg == nil || e.remoteInstance.GetStoreId() == wire.SFUStoreID) {
		e.state.HasSfu = true
		e.state.markChanged()
	}
	if d.reason = cmp.Or(d.reason, update.DepartureReason); d.reason != wire.Reason_NO_REASON && e.leg == nil &&
		update.EndReason == wire.Reason_NO_REASON && !isDeparting(e) {
		_ = e.ApplyAction(e.now, &wire.Action{Setting: wire.Setting_FINISH_UPLOADS, Value: true}) // It fails only after a leave.
	}
}

// advance leaves after the last outcome.
func (d *departure) advance(e *Engine) {
	if isDeparting(e) && !d.hasUploads(e) && e.lifecycle == running && e.authority.GetGeneration() != 0 {
		_ = e.ApplyAction(e.now, &wire.Action{Setting: wire.Setting_LEAVE, Value: true}) // The lifecycle is running.
		e.endReason = cmp.Or(d.reason, e.endReason)
	}
}

// ShareUplink is dataplane.Plane.ShareUplink for the files of this leg, which is one of legCount.
func (l DeviceLeg) ShareUplink(now time.Duration, media DeviceLeg, legCount int) {
	l.engine.plane.SetOtherLegs(legCount > 1)
	l.engine.plane.ShareUplink(now, media.engine.plane)
}

// GetFileReceiver returns the receiver of the device's uploads.
func (l *Leg) GetFileReceiver() *transfer.Receiver { return &l.engine.plane.GetTransfers().Receiver }

// Prefetch calls [transfer.Manager.Prefetch]. The source has the locator of SendFile.
func (l *Leg) Prefetch(id wire.TransferID, file *wire.FileInfo, availableCount uint32) {
	l.engine.plane.GetTransfers().Prefetch(id, file, availableCount)
}

// WithdrawPrefetches calls [transfer.Manager.WithdrawPrefetches].
func (l *Leg) WithdrawPrefetches(shouldWithdraw func(wire.TransferID) bool) {
	l.engine.plane.GetTransfers().WithdrawPrefetches(shouldWithdraw)
}

// SendFile offers a stored file to the device. Its source has the locator id.String().
func (l *Leg) SendFile(now time.Duration, id wire.TransferID, file *wire.FileInfo) error {
	return l.engine.SendFile(now, &wire.OutgoingFile{Id: uint64(id), File: file, Source: id.String()})
}
