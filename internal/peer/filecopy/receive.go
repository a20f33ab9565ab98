package filecopy

import (
	"bytes"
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
		receivedByPath := map[string][]*client.FileInfo{}
		for _, transfer := range transfers {
			if path := transfer.File.GetPath(); !transfer.Outgoing && isCompleted(transfer) {
				receivedByPath[path] = append(receivedByPath[path], transfer.File)
			}
		}
		return checkCompleted(transfers, func(transfer client.Progress) bool {
			return !transfer.Outgoing && !isSuperseded(transfer, receivedByPath[transfer.File.GetPath()])
		})
	})
}

// isSuperseded reports whether one of the files received under the same path makes up for
// transfer: it has the same content, or transfer was cancelled, as Send does with an outdated version.
func isSuperseded(transfer client.Progress, received []*client.FileInfo) bool {
	return slices.ContainsFunc(received, func(file *client.FileInfo) bool {
		return transfer.State == client.TransferCancelled || bytes.Equal(file.Digest, transfer.File.Digest)
	})
}
