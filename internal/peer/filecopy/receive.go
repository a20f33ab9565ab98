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

// listMissingFiles returns the incoming transfers whose content has not arrived under their path.
// Of the versions of one source, only the last counts.
func listMissingFiles(transfers []client.Progress) (missing []client.Progress) {
	type content struct{ path, digest string }
	hasArrived, isReplaced := map[content]bool{}, map[client.TransferID]bool{}
	for _, transfer := range transfers {
		isReplaced[transfer.File.Replaces] = true
		if !transfer.Outgoing && isCompleted(transfer) {
			hasArrived[content{transfer.File.GetPath(), string(transfer.File.Digest)}] = true
		}
	}
	for _, transfer := range transfers {
		if !transfer.Outgoing && !isReplaced[transfer.ID] &&
			!hasArrived[content{transfer.File.GetPath(), string(transfer.File.Digest)}] {
			missing = append(missing, transfer)
		}
	}
	return missing
}
