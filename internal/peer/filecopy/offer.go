package filecopy

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/galewright/galewright/client"
	"github.com/galewright/galewright/internal/peer/native"
	"github.com/galewright/galewright/internal/wire"
)

// maxKeyedAttemptCount is the number of failed transfers of one file after which its transfer gets a random ID.
const maxKeyedAttemptCount = 8

// upload is one file with its newest transfer.
type upload struct {
	sourceFile
	id client.TransferID
	// digest is nil if no other file or transfer needed a comparison with this one.
	digest []byte
	// occurrence tells apart the files of one batch that have one name and content. With
	// attempt, which counts failed transfers of earlier runs, it forms the idempotency key.
	occurrence, attempt int
	// sharesPath is true if another file of the batch is sent under the same path.
	sharesPath bool
}

func (u *upload) formatKey(attempt int) string { return fmt.Sprint(u.occurrence, "/", attempt) }

// offerFiles does not wait for the receiver, because the offers' webhook may be what starts it.
func (b *batch) offerFiles(ctx context.Context, sources []sourceFile) (endErr error) {
	// A session that has ended may have delivered every file.
	if err := b.waitForEarlierTransfers(ctx); err != nil && !b.hasSessionEnded() {
		return err
	}
	b.indexEarlierTransfers()
	pathCounts := map[string]int{}
	for _, source := range sources {
		pathCounts[source.getSentPath()]++
	}
	for _, source := range sources {
		if ctx.Err() != nil {
			return errInterrupted
		}
		started := &upload{sourceFile: source, sharesPath: pathCounts[source.getSentPath()] > 1}
		switch isDelivered, err := b.startUpload(ctx, started); {
		case isDelivered:
		case errors.Is(err, errInterrupted):
			return err
		case errors.Is(err, client.ErrEnded):
			endErr = explainEnd(b.GetStatus())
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
	return endErr
}

// hasSessionEnded is false for a session that no longer exists, whose end has the node's refusal as its detail.
// The user may then mean a new session with that ID.
func (b *batch) hasSessionEnded() bool {
	status := b.GetStatus()
	return b.hasStopped() && status.Detail == "" &&
		slices.Contains([]client.Reason{client.ReasonUserLeft, client.ReasonOperatorEnded, client.ReasonExpired}, status.Reason)
}

func (b *batch) indexEarlierTransfers() {
	b.isInherited, b.isSent = map[client.TransferID]bool{}, map[client.TransferID]bool{}
	b.adoptable, b.occurrences = map[string][]client.Progress{}, map[[2]string]int{}
	for _, transfer := range b.listTransfers() {
		b.isInherited[transfer.ID] = true
		if transfer.Outgoing && transfer.File.Metadata == b.metadata &&
			(isCompleted(transfer) || isUnfinished(transfer) || b.isNewlyCancelled(transfer)) {
			path := cmp.Or(transfer.File.OriginalName, transfer.File.GetPath())
			b.adoptable[path] = append(b.adoptable[path], transfer)
		}
	}
	for _, id := range b.store.getState().SentTransfers {
		b.isSent[client.TransferID(id)] = true
	}
	b.hasPositionalKeys = map[string]bool{}
	for path, transfers := range b.adoptable {
		b.hasPositionalKeys[path] = slices.ContainsFunc(transfers, b.lacksFirstOccurrence)
	}
}

// lacksFirstOccurrence reports whether no known transfer has the key of the first file with the content of transfer.
func (b *batch) lacksFirstOccurrence(transfer client.Progress) bool {
	return !slices.ContainsFunc(b.listFirstOccurrenceIDs(transfer.File), func(id client.TransferID) bool {
		return b.isSent[id] || b.isInherited[id]
	})
}

func (b *batch) listFirstOccurrenceIDs(file *client.FileInfo) []client.TransferID {
	return b.listKeyedIDs(&upload{occurrence: 1}, &wire.FileInfo{
		Name: file.Name, Directory: file.Directory, OriginalName: file.OriginalName,
		MimeType: file.MIMEType, Metadata: []byte(file.Metadata), Digest: file.Digest,
	})
}

// hasFirstKey reports whether a run without any state would offer file under the ID of result. The registry keeps
// that ID for the whole session, but not the failures and the order of files from which any other key follows.
func (b *batch) hasFirstKey(file *upload, result client.Progress) bool {
	return !file.sharesPath && result.ID == b.listFirstOccurrenceIDs(result.File)[0]
}

// startUpload reports a file that an earlier run has delivered. Otherwise it adopts a transfer with its content, or starts one.
func (b *batch) startUpload(ctx context.Context, file *upload) (isDelivered bool, err error) {
	path := file.getSentPath()
	if file.sharesPath || len(b.isSent) > 0 || len(b.adoptable[path]) > 0 {
		if file.digest, err = computeDigest(file.path); err != nil {
			return false, err
		}
	}
	content := [2]string{path, string(file.digest)}
	if b.hasPositionalKeys[path] {
		content[1] = ""
	}
	b.occurrences[content]++
	file.occurrence = b.occurrences[content]
	// No other file may take over the same transfer.
	defer func() {
		b.adoptable[path] = slices.DeleteFunc(b.adoptable[path], func(other client.Progress) bool { return other.ID == file.id })
	}()
	size, keyedIDs, err := b.deriveTransferIDs(file)
	if err != nil {
		return false, err
	}
	if index := slices.IndexFunc(keyedIDs, func(id client.TransferID) bool { return b.isSent[id] }); index >= 0 {
		info := file.describeSafely()
		file.id, info.Size, info.Digest = keyedIDs[index], size, file.digest
		b.addResult(client.Progress{ID: file.id, Outgoing: true, File: info, State: client.TransferCompleted})
		return true, nil
	}
	for _, transfer := range b.adoptable[path] {
		// A transfer with the file's own key goes first, so that equal files do not exchange theirs.
		if bytes.Equal(transfer.File.Digest, file.digest) && (file.id == 0 || slices.Contains(keyedIDs, transfer.ID)) {
			file.id = transfer.ID
		}
	}
	if file.id != 0 {
		return false, nil
	}
	return false, b.offerFile(ctx, file)
}

// deriveTransferIDs returns the size of file, and the ID of each of its keyed attempts.
func (b *batch) deriveTransferIDs(file *upload) (size uint64, ids []client.TransferID, err error) {
	source, err := client.NewFileSource(file.path)
	if err != nil {
		return 0, nil, err
	}
	info, err := wire.NewFileInfo(wire.FileDescription{
		Name: source.Name, Directory: file.directory, MIMEType: source.MIMEType, Metadata: []byte(b.metadata),
	}, uint64(source.Size))
	if err != nil {
		return 0, nil, err
	}
	info.Digest = file.digest
	return info.Size, b.listKeyedIDs(file, info), nil
}

func (b *batch) listKeyedIDs(file *upload, info *wire.FileInfo) (ids []client.TransferID) {
	for attempt := range maxKeyedAttemptCount {
		ids = append(ids, client.TransferID(native.DeriveTransferID(wire.Role(b.GetRole()), file.formatKey(attempt), info)))
	}
	return ids
}

// offerFile waits while unfinished transfers, such as those of earlier runs, fill the sender's limit.
func (b *batch) offerFile(ctx context.Context, file *upload) error {
	source, err := client.NewFileSource(file.path)
	if err != nil {
		return err
	}
	source.Directory, source.Metadata = file.directory, b.metadata
	if file.attempt < maxKeyedAttemptCount {
		source.IdempotencyKey = file.formatKey(file.attempt)
	}
	for {
		outcomeCount := b.outgoingOutcomeCount.Load()
		if file.id, err = b.SendSource(source); !errors.Is(err, client.ErrTooManyTransfers) {
			if b.isInherited[file.id] {
				// The new offer must replace the failure that an earlier session has left under its ID.
				b.WaitForTransferEvents()
			}
			return err
		}
		if err := b.waitUntil(ctx, func() bool { return b.outgoingOutcomeCount.Load() > outcomeCount }); err != nil {
			return err
		}
	}
}
