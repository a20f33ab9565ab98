package filecopy

import (
	"context"
	"errors"
	"slices"

	"github.com/galewright/galewright/client"
)

// Receive saves the other peer's files in config.Directory until the session or
// ctx ends. It returns nil if every file that was offered has arrived.
func Receive(ctx context.Context, config Config) error {
	return runPeer(ctx, config, func(p *peer) error {
		err := p.waitUntil(ctx, p.hasEndedNormallyLocked)
		transfers := p.listTransfers()
		stoppedWhileIdle := errors.Is(err, errInterrupted) && !slices.ContainsFunc(transfers, isUnfinished)
		if err != nil && !stoppedWhileIdle {
			return err
		}
		return checkCompleted(listMissingFiles(transfers))
	})
}

// listMissingFiles returns the incoming transfers whose content has not arrived under their path. It omits a
// cancelled one if a later offer of its path has completed: Send replaces an outdated version that way.
// transfers is in the order of the offers.
func listMissingFiles(transfers []client.Progress) (missing []client.Progress) {
	type content struct{ path, digest string }
	hasArrived, lastCompletedIndex := map[content]bool{}, map[string]int{}
	for index, transfer := range transfers {
		if path := transfer.File.GetPath(); !transfer.Outgoing && isCompleted(transfer) {
			hasArrived[content{path, string(transfer.File.Digest)}] = true
			lastCompletedIndex[path] = index
		}
	}
	for index, transfer := range transfers {
		path := transfer.File.GetPath()
		isReplaced := transfer.State == client.TransferCancelled && lastCompletedIndex[path] > index
		if !transfer.Outgoing && !isReplaced && !hasArrived[content{path, string(transfer.File.Digest)}] {
			missing = append(missing, transfer)
		}
	}
	return missing
}
