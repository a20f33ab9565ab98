package filecopy

import (
	"context"
	"errors"
	"slices"

	"github.com/galewright/galewright/client"
)

// Receive saves the other peer's files in config.Directory until the session or
// ctx ends. It returns nil if a file has arrived for every name that was offered.
func Receive(ctx context.Context, config Config) error {
	return runPeer(ctx, config, func(p *peer) error {
		err := p.waitUntil(ctx, p.hasEndedNormallyLocked)
		transfers := p.listTransfers()
		stoppedWhileIdle := errors.Is(err, errInterrupted) && !slices.ContainsFunc(transfers, isUnfinished)
		if err != nil && !stoppedWhileIdle {
			return err
		}
		receivedNames := map[string]bool{}
		for _, transfer := range transfers {
			if !transfer.Outgoing && isCompleted(transfer) {
				receivedNames[transfer.File.Name] = true
			}
		}
		return checkCompleted(transfers, func(transfer client.Progress) bool { return !transfer.Outgoing && !receivedNames[transfer.File.Name] })
	})
}
