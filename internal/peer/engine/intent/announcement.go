package intent

import (
	"math"
	"slices"
	"time"

	"github.com/galewright/galewright/internal/peer/engine/control"
	"github.com/galewright/galewright/internal/wire"
)

// A peer may have a working route but no signaling. Heartbeats therefore repeat the local intent until the other peer's
// receipt names it. An intent that lists too many transfers for one heartbeat travels in parts, in the order of their IDs.

const (
	// partOverhead bounds the encoded size of a wire.IntentPart without its transfers.
	partOverhead   = 72
	transferIDSize = 8
	// maxTransferCount bounds a list that is assembled from parts: the unfinished transfers of both directions.
	maxTransferCount = 2 * wire.MaxUnfinishedTransferCount
	// minTransferID starts the first part.
	minTransferID = 1
)

type receiptState struct {
	// received is the other peer's newest receipt.
	received *wire.IntentReceipt
	// progress is what has arrived of the other peer's newest announcement. It is sent while isDue.
	progress *wire.IntentReceipt
	isDue    bool
}

// getNextTransfer returns where the next part of the intent with sequence starts, or 0 if receipt covers all of it.
func getNextTransfer(receipt *wire.IntentReceipt, sequence uint64) uint64 {
	if receipt == nil || receipt.Sequence != sequence {
		return minTransferID
	}
	return receipt.NextTransfer
}

// AwaitsReceipt reports whether the other peer may lack a choice of this instance.
func (t *Tracker) AwaitsReceipt() bool {
	hasChosen := t.GetUncommitted() != nil || t.generation != 0 && t.committed.GetGeneration() == t.generation
	return hasChosen && getNextTransfer(t.receipts.received, t.local.Sequence) != 0
}

// FillHeartbeat adds the due parts to heartbeat in the order of their priority, as far as they fit in budget.
// The intent is the last, because it can be split. features are those of the other peer.
func (t *Tracker) FillHeartbeat(now time.Duration, heartbeat *wire.Heartbeat, budget control.Budget, features wire.Features) {
	heartbeat.UncommittedChoices = control.Allocate(&budget, t.buildOrphanedStops(now))
	heartbeat.DeviceChoices = control.Allocate(&budget, t.buildForwardedStops(now))
	if t.receipts.isDue {
		heartbeat.IntentReceipt = control.Allocate(&budget, t.receipts.progress)
	}
	// Without receipts the repetition never ends, which only an intent without transfers is small enough for.
	isRepeatable := features.Has(wire.FeatureIntentReceipts) || len(t.local.PausedTransfers)+len(t.local.CancelledTransfers) == 0
	isAwaited := isRepeatable && t.AwaitsReceipt()
	if !isAwaited && t.GetUncommitted() == nil {
		return
	}
	heartbeat.Intent = control.Allocate(&budget, t.local)
	if transferCount := (int(budget) - partOverhead) / transferIDSize; heartbeat.Intent == nil && isAwaited && transferCount > 1 {
		heartbeat.IntentPart = buildPart(t.local, getNextTransfer(t.receipts.received, t.local.Sequence), transferCount)
	}
}

// buildPart returns the part of whole that starts at first and has at most maxCount list entries, which is 2 or more.
func buildPart(whole *wire.Intent, first uint64, maxCount int) *wire.IntentPart {
	part := &wire.IntentPart{Intent: whole.CloneVT(), FirstTransfer: first, LastTransfer: math.MaxUint64}
	if ids := selectTransfers(slices.Concat(whole.PausedTransfers, whole.CancelledTransfers), part, true); len(ids) > maxCount {
		slices.Sort(ids)
		part.LastTransfer = ids[maxCount] - 1
	}
	part.Intent.PausedTransfers = selectTransfers(whole.PausedTransfers, part, true)
	part.Intent.CancelledTransfers = selectTransfers(whole.CancelledTransfers, part, true)
	return part
}

// selectTransfers returns the ids inside the range of part if isInside, and otherwise those outside it.
func selectTransfers(ids []uint64, part *wire.IntentPart, isInside bool) []uint64 {
	return slices.DeleteFunc(slices.Clone(ids), func(id uint64) bool {
		return (part.FirstTransfer <= id && id <= part.LastTransfer) != isInside
	})
}

// HandleHeartbeat takes the receipt and the announcement of the other peer's newest heartbeat. It reports whether
// GetRemote has changed, and whether the other peer waits for a new receipt or part.
func (t *Tracker) HandleHeartbeat(heartbeat *wire.Heartbeat) (hasChanged, needsAnswer bool) {
	// The other peer has adopted this instance's epoch, and so rejects every earlier device.
	t.succession.followsOtherDevice = false
	if receipt := heartbeat.IntentReceipt; receipt != nil {
		needsAnswer = receipt.NextTransfer != 0 && !receipt.EqualVT(t.receipts.received)
		t.receipts.received = receipt
	}
	announced, nextTransfer := heartbeat.Intent, uint64(0)
	if heartbeat.IntentPart.GetIntent() != nil {
		announced, nextTransfer = t.mergePart(heartbeat.IntentPart)
	}
	if t.receipts.isDue = announced != nil && announced.Generation == t.remoteGeneration; t.receipts.isDue {
		progress := &wire.IntentReceipt{Sequence: announced.Sequence, NextTransfer: nextTransfer}
		needsAnswer = needsAnswer || !progress.EqualVT(t.receipts.progress)
		t.receipts.progress = progress
	}
	return t.HandleAnnouncement(announced), needsAnswer
}

// mergePart returns the intent of part with the known transfers outside its range, and the start of the next part.
func (t *Tracker) mergePart(part *wire.IntentPart) (merged *wire.Intent, nextTransfer uint64) {
	merged = part.Intent
	if !merged.IsNewerThan(t.remoteCommitted) {
		return merged, 0
	}
	mergeTransfers := func(known, announced []uint64) []uint64 {
		ids := append(selectTransfers(announced, part, true), selectTransfers(known, part, false)...)
		return ids[:min(len(ids), maxTransferCount)]
	}
	merged.PausedTransfers = mergeTransfers(t.remote.GetPausedTransfers(), merged.PausedTransfers)
	merged.CancelledTransfers = mergeTransfers(t.remote.GetCancelledTransfers(), merged.CancelledTransfers)
	nextTransfer = getNextTransfer(t.receipts.progress, merged.Sequence)
	if part.FirstTransfer <= nextTransfer && nextTransfer <= part.LastTransfer {
		// The last part's end wraps to 0.
		nextTransfer = part.LastTransfer + 1
	}
	return merged, nextTransfer
}
