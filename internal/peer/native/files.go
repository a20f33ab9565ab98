package native

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"time"

	"github.com/galewright/galewright/internal/peer/engine/transfer"
	"github.com/galewright/galewright/internal/wire"
)

// Source is the content of an outgoing transfer.
type Source struct {
	wire.FileDescription
	Size int64
	// Locator is stored and passed to Config.OpenSource.
	Locator string
	// Whole fails the transfer if the source changes before its last read, and reports a later change with the completion.
	Whole bool
	// Urgent is wire.OutgoingFile.Urgent.
	Urgent bool
	// IdempotencyKey, if not empty, replaces the random transfer ID with a derived one.
	IdempotencyKey string
	// ChunkSize below 64 KiB selects the byte scale of a load test.
	ChunkSize uint32
}

// SendSource reads source once for its digest, and returns when the transfer is stored.
// If only storing fails, the transfer has started and its ID is returned with the error.
func (s *Session) SendSource(source Source) (wire.TransferID, error) {
	info, err := wire.NewFileInfo(source.FileDescription, uint64(source.Size))
	if err != nil {
		return 0, err
	}
	info.ChunkSize = cmp.Or(source.ChunkSize, info.ChunkSize)
	outgoing := &wire.OutgoingFile{File: info, Source: source.Locator, WholeSource: source.Whole, Urgent: source.Urgent}
	if err := s.inspectSource(outgoing); err != nil {
		return 0, fmt.Errorf("client: read %q: %w", source.Locator, err)
	}
	outgoing.Id = s.selectTransferID(source.IdempotencyKey, info)
	id := wire.TransferID(outgoing.Id)
	s.handleEvent(func(now time.Duration) {
		err = s.engine.SendFile(now, outgoing)
		// After a crash, an offer whose locator was not stored would bind the idempotency key to a failure.
		s.engine.SetOfferHeld(id, err == nil)
	})
	if err != nil && !errors.Is(err, transfer.ErrAlreadyEnded) {
		return 0, err
	}
	defer s.handleEvent(func(time.Duration) { s.engine.SetOfferHeld(id, false) })
	return id, s.storage.waitForState()
}

// WaitForTransferEvents returns when Events.TransferProgressed has received every report so far.
// After the first grant, it first waits for the transfers of earlier instances.
func (s *Session) WaitForTransferEvents() {
	loaded := make(chan struct{})
	s.handleEvent(func(time.Duration) { s.transferWaiters = append(s.transferWaiters, loaded) })
	<-loaded
	_ = s.storage.waitForState() // A full disk must not hold back the reports.
	s.application.transfers.waitForTasks()
}

func (s *Session) selectTransferID(idempotencyKey string, info *wire.FileInfo) uint64 {
	if idempotencyKey == "" {
		return wire.GenerateID()
	}
	return DeriveTransferID(s.role, idempotencyKey, info)
}

// DeriveTransferID returns the ID of the transfer that role sends with an idempotency key.
func DeriveTransferID(role wire.Role, idempotencyKey string, info *wire.FileInfo) uint64 {
	digest := sha256.Sum256(fmt.Appendf(nil, "%d %q %q %q %q %x %x",
		role, idempotencyKey, info.GetPath(), info.OriginalName, info.MimeType, info.Metadata, info.Digest))
	return binary.BigEndian.Uint64(digest[:]) | 1
}

// inspectSource sets the modification time and the digest of outgoing.
func (s *Session) inspectSource(outgoing *wire.OutgoingFile) error {
	source, err := s.config.OpenSource(outgoing.Source)
	if err != nil {
		return err
	}
	defer func() { _ = closeSource(source) }()
	s.storage.devices.recordSource(outgoing.Source)
	outgoing.ModifiedAtNs = getModificationTime(source)
	outgoing.File.Digest, err = computeDigest(source, int64(outgoing.File.Size))
	return err
}

func computeDigest(source io.ReaderAt, size int64) ([]byte, error) {
	hash := sha256.New()
	_, err := io.CopyN(hash, io.NewSectionReader(source, 0, size), size)
	return hash.Sum(nil), err
}

// getModificationTime returns Unix nanoseconds, or 0 if source is not a file.
func getModificationTime(source io.ReaderAt) int64 {
	if file, isFile := source.(fs.File); isFile {
		if info, err := file.Stat(); err == nil {
			return info.ModTime().UnixNano()
		}
	}
	return 0
}

// wholeSource fails each read once the source has grown, because its first size bytes are then not the whole file.
type wholeSource struct {
	source io.ReaderAt
	size   int64
	digest []byte
	// recordProgress follows each read of CheckDigest.
	recordProgress func()
}

// newWholeSource takes ownership of source. It fails if source is no longer the offered file.
func newWholeSource(source io.ReaderAt, offered *wire.OutgoingFile, recordProgress func()) (io.ReaderAt, error) {
	whole := wholeSource{source, int64(offered.File.Size), offered.File.Digest, recordProgress}
	err := whole.checkGrowth()
	if err == nil && getModificationTime(source) != offered.ModifiedAtNs {
		err = whole.CheckDigest()
	}
	if err != nil {
		_ = whole.Close()
		return nil, err
	}
	return whole, nil
}

func (w wholeSource) checkGrowth() error {
	if length, _ := w.source.ReadAt(make([]byte, 1), w.size); length > 0 {
		return fmt.Errorf("%w: it has more than %d bytes", transfer.ErrSourceChanged, w.size)
	}
	return nil
}

// CheckDigest implements transferio.DigestChecker. A write through a shared mapping can leave the modification time.
func (w wholeSource) CheckDigest() error {
	digest, err := computeDigest(observedReader{w.source, w.recordProgress}, w.size)
	if errors.Is(err, io.EOF) || err == nil && !bytes.Equal(digest, w.digest) {
		return transfer.ErrSourceChanged
	}
	return err
}

func (w wholeSource) ReadAt(buffer []byte, offset int64) (int, error) {
	if err := w.checkGrowth(); err != nil {
		return 0, err
	}
	return w.source.ReadAt(buffer, offset)
}

func (w wholeSource) Close() error { return closeSource(w.source) }

// observedReader calls afterRead when a read has returned.
type observedReader struct {
	source    io.ReaderAt
	afterRead func()
}

func (r observedReader) ReadAt(buffer []byte, offset int64) (int, error) {
	defer r.afterRead()
	return r.source.ReadAt(buffer, offset)
}

func closeSource(source io.ReaderAt) error {
	if closer, isCloser := source.(io.Closer); isCloser {
		return closer.Close()
	}
	return nil
}

func (s *Session) releaseTransferWaitersLocked() {
	if s.engine.IsLoadingTransfers() {
		return
	}
	for _, loaded := range s.transferWaiters {
		close(loaded)
	}
	s.transferWaiters = nil
}
