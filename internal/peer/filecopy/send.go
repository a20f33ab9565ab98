package filecopy

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/galewright/galewright/client"
	"github.com/galewright/galewright/internal/wire"
)

// SendOptions are the settings that only [Send] has.
type SendOptions struct {
	// Recursive accepts directories, whose files keep their relative paths.
	Recursive bool
	// Metadata accompanies every file.
	Metadata string
	// EndSession ends the session for both peers afterwards, also if a transfer failed.
	EndSession bool
}

// Send returns nil once the other peer has saved and verified every file. It
// resumes or skips a file that an earlier run sent in the same session, and
// fails if the next run could not, because the state was not saved.
func Send(ctx context.Context, config Config, paths []string, options SendOptions) error {
	sources, err := listSources(paths, options.Recursive)
	if err == nil {
		_, err = wire.NewFileInfo(wire.FileDescription{Metadata: []byte(options.Metadata)}, 0)
	}
	if err != nil {
		return fmt.Errorf("%w: %w", ErrInvalidInput, err)
	}
	return runPeer(ctx, config, func(p *peer) error {
		b := batch{peer: p, metadata: options.Metadata}
		if err := b.offerFiles(ctx, sources); err != nil {
			return err
		}
		err := b.collectResults(ctx)
		if err == nil && options.EndSession {
			err = p.endSession(ctx)
		}
		return errors.Join(checkCompleted(b.results), err)
	})
}

// batch is the files of one Send.
type batch struct {
	*peer
	metadata   string
	unfinished []*upload
	results    []client.Progress
	// isInherited holds the transfers that an earlier run has offered.
	isInherited map[client.TransferID]bool
	// adoptable holds, by sent path, those of them that a file of this run can take over.
	adoptable map[string][]client.Progress
	// isSent holds the transfers that earlier runs have seen completed. The registry reports only the newest.
	isSent map[client.TransferID]bool
	// hasPositionalKeys holds the sent paths whose files an earlier release has numbered regardless of their content.
	hasPositionalKeys map[string]bool
	// occurrences counts the files of this run by sent path and digest.
	occurrences map[[2]string]int
}

// collectResults waits for the outcome of every file.
func (b *batch) collectResults(ctx context.Context) error {
	for len(b.unfinished) > 0 {
		file, result, err := b.waitForResult(ctx)
		if err != nil {
			return err
		}
		if b.needsNewAttempt(result) && file.attempt < maxKeyedAttemptCount {
			if file.attempt++; b.offerFile(ctx, file) == nil {
				continue
			}
		}
		if isCompleted(result) && !b.hasFirstKey(file, result) {
			b.stateOnlyPath = result.File.GetPath()
		}
		b.addResult(result)
		b.unfinished = slices.DeleteFunc(b.unfinished, func(other *upload) bool { return other == file })
	}
	return nil
}

func (b *batch) addResult(result client.Progress) {
	if !b.isNewlyCancelled(result) {
		callLocked(b.peer, b.display.printResult)(result)
	}
	b.results = append(b.results, result)
}

func (b *batch) waitForResult(ctx context.Context) (file *upload, result client.Progress, err error) {
	err = b.waitUntil(ctx, func() bool {
		return slices.ContainsFunc(b.unfinished, func(candidate *upload) bool {
			file, result = candidate, b.transfers[candidate.id]
			return result.State.IsTerminal()
		})
	})
	return file, result, err
}

// isNewlyCancelled reports whether a user has cancelled transfer, and no earlier run has learned of that.
func (b *batch) isNewlyCancelled(transfer client.Progress) bool {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return transfer.State == client.TransferCancelled && b.wasUnfinished[transfer.ID]
}

// needsNewAttempt reports whether result is the unsuccessful outcome of an earlier run.
func (b *batch) needsNewAttempt(result client.Progress) bool {
	if b.isNewlyCancelled(result) {
		return false
	}
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return !isCompleted(result) && !b.wasActive[result.ID] ||
		(result.State == client.TransferFailed || result.SourceChanged) && b.isInherited[result.ID]
}

// endSession returns once the registry has recorded the end.
func (p *peer) endSession(ctx context.Context) error {
	_ = p.Leave() // A leave that could not be stored still reaches the registry, and an ended session needs none.
	select {
	case <-p.Done():
		return nil
	case <-ctx.Done():
		return errInterrupted
	}
}
