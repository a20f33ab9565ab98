package filecopy

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"

	"github.com/galewright/galewright/client"
	"github.com/galewright/galewright/internal/wire"
)

// maxKeyedAttemptCount is the number of failed transfers of one file after which its transfer gets a random ID.
const maxKeyedAttemptCount = 8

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
// resumes or skips a file that an earlier run sent in the same session.
func Send(ctx context.Context, config Config, paths []string, options SendOptions) error {
	sources, err := listSources(paths, options.Recursive)
	if err == nil {
		_, err = wire.NewFileInfo(wire.FileDescription{Metadata: []byte(options.Metadata)}, 0)
	}
	if err != nil {
		return fmt.Errorf("%w: %w", ErrInvalidInput, err)
	}
	return runPeer(ctx, config, func(p *peer) error {
		b := batch{peer: p, metadata: options.Metadata, isInherited: map[client.TransferID]bool{}}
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
}

// upload is one file with its newest transfer.
type upload struct {
	sourceFile
	id client.TransferID
	// occurrence tells apart the files of one batch that have one name. With attempt,
	// which counts failed transfers of earlier runs, it forms the idempotency key.
	occurrence, attempt int
}

func (b *batch) offerFiles(ctx context.Context, sources []sourceFile) error {
	// The unfinished and the recent transfers follow the first grant. The offers
	// do not wait for the receiver, because their webhook may be what starts it.
	if err := b.waitUntil(ctx, func() bool { return b.registered && b.GetStatus().Status != client.Ended }); err != nil {
		return err
	}
	var isLoaded atomic.Bool
	go func() {
		b.WaitForTransferEvents() // It returns at the latest when the session is closed.
		isLoaded.Store(true)
	}()
	if err := b.waitUntil(ctx, isLoaded.Load); err != nil {
		return err
	}
	earlierByPath := map[string][]client.Progress{}
	for _, transfer := range b.listTransfers() {
		b.isInherited[transfer.ID] = true
		if transfer.Outgoing && (isCompleted(transfer) || isUnfinished(transfer) || b.isNewlyCancelled(transfer)) {
			path := cmp.Or(transfer.File.OriginalName, transfer.File.GetPath())
			earlierByPath[path] = append(earlierByPath[path], transfer)
		}
	}
	occurrences := map[string]int{}
	for _, source := range sources {
		if ctx.Err() != nil {
			return errInterrupted
		}
		path := source.getSentPath()
		occurrences[path]++
		started := &upload{sourceFile: source, occurrence: occurrences[path]}
		switch err := b.resumeOrOffer(started, earlierByPath[path]); {
		case errors.Is(err, client.ErrEnded):
			return err
		case started.id == 0:
			// The file was readable when the command started.
			b.addResult(client.Progress{
				Outgoing: true, File: source.describeSafely(), State: client.TransferFailed, Failure: err.Error(),
			})
		default:
			// A transfer that could not be stored continues too. If it is interrupted, the next run repeats it.
			b.unfinished = append(b.unfinished, started)
		}
	}
	return nil
}

// resumeOrOffer adopts the transfer in earlier that has the file's content, or starts one.
func (b *batch) resumeOrOffer(file *upload, earlier []client.Progress) error {
	if len(earlier) > 0 {
		digest, err := computeDigest(file.path)
		if err != nil {
			return err
		}
		for _, transfer := range earlier {
			if bytes.Equal(transfer.File.Digest, digest) {
				file.id = transfer.ID
				return nil
			}
		}
	}
	return b.offerFile(file)
}

func (b *batch) offerFile(file *upload) error {
	source, err := client.NewFileSource(file.path)
	if err != nil {
		return err
	}
	source.Directory, source.Metadata = file.directory, b.metadata
	if file.attempt < maxKeyedAttemptCount {
		source.IdempotencyKey = fmt.Sprint(file.occurrence, "/", file.attempt)
	}
	file.id, err = b.SendSource(source)
	return err
}

// collectResults waits for the outcome of every file.
func (b *batch) collectResults(ctx context.Context) error {
	for len(b.unfinished) > 0 {
		file, result, err := b.waitForResult(ctx)
		if err != nil {
			return err
		}
		if b.needsNewAttempt(result) && file.attempt < maxKeyedAttemptCount {
			if file.attempt++; b.offerFile(file) == nil {
				continue
			}
		}
		b.addResult(result)
		b.unfinished = slices.DeleteFunc(b.unfinished, func(other *upload) bool { return other == file })
	}
	return nil
}

func (b *batch) addResult(result client.Progress) {
	callLocked(b.peer, b.display.printResult)(result)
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
	if err := p.Leave(); err != nil && !errors.Is(err, client.ErrEnded) {
		return err
	}
	select {
	case <-p.Done():
		return nil
	case <-ctx.Done():
		return errInterrupted
	}
}
