package filecopy

import (
	"bytes"
	"context"
	"errors"
	"path/filepath"
	"slices"

	"github.com/galewright/galewright/client"
)

// Receive saves the other peer's files in config.Directory or config.Bucket until the session or
// ctx ends. It returns nil if every file that was offered has arrived.
func Receive(ctx context.Context, config Config) error {
	return runPeer(ctx, config, func(p *peer) error {
		err := p.waitUntil(ctx, p.hasEndedNormallyLocked)
		// Until the registry has answered, it is unknown whether a file is missing.
		isLoaded, transfers := p.isLoaded.Load(), p.listTransfers()
		stoppedWhileIdle := errors.Is(err, errInterrupted) && isLoaded && !slices.ContainsFunc(transfers, isUnfinished)
		if err != nil && !stoppedWhileIdle {
			return err
		}
		return checkCompleted(listMissingFiles(transfers))
	})
}

// checkArrival turns the completion of an incoming file into a failure if the output directory has never had the file.
func (p *peer) checkArrival(progress client.Progress) client.Progress {
	if progress.Outgoing || !isCompleted(progress) || progress.Location != "" ||
		slices.Contains(p.store.getState().ReceivedTransfers, uint64(progress.ID)) {
		return progress
	}
	if p.config.Bucket != nil {
		return checkArrivalInBucket(p.config.Bucket, p.store.sessionID, progress)
	}
	// filepath.Join would resolve ".." in the directory without regard to symbolic links.
	path := p.config.Directory + string(filepath.Separator) + progress.File.GetPath()
	if digest, err := computeDigest(path); err != nil || !bytes.Equal(digest, progress.File.Digest) {
		progress.State, progress.Failure = client.TransferFailed, "the file was received into another directory"
	}
	return progress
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
