package native

import (
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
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
	// Whole fails the transfer if the source grows beyond Size.
	Whole bool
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
	if info.Digest, err = s.computeDigest(source); err != nil {
		return 0, fmt.Errorf("client: read %q: %w", source.Locator, err)
	}
	outgoing := &wire.OutgoingFile{
		Id: s.selectTransferID(source.IdempotencyKey, info), File: info,
		Source: source.Locator, WholeSource: source.Whole,
	}
	id := wire.TransferID(outgoing.Id)
	s.handleEvent(func(now time.Duration) {
		if s.engine.FindOutgoingFile(id) == nil {
			err = s.engine.SendFile(now, outgoing)
		}
	})
	if err != nil && !errors.Is(err, transfer.ErrAlreadyEnded) {
		return 0, err
	}
	return id, s.storage.writeState()
}

func (s *Session) selectTransferID(idempotencyKey string, info *wire.FileInfo) uint64 {
	if idempotencyKey == "" {
		return wire.GenerateID()
	}
	digest := sha256.Sum256(fmt.Appendf(nil, "%d %q %q %q %q %x %x",
		s.role, idempotencyKey, info.GetPath(), info.OriginalName, info.MimeType, info.Metadata, info.Digest))
	return binary.BigEndian.Uint64(digest[:]) | 1
}

func (s *Session) computeDigest(source Source) ([]byte, error) {
	reader, err := s.config.OpenSource(source.Locator)
	if err != nil {
		return nil, err
	}
	defer func() { _ = closeSource(reader) }()
	hash := sha256.New()
	if _, err := io.CopyN(hash, io.NewSectionReader(reader, 0, source.Size), source.Size); err != nil {
		return nil, err
	}
	return hash.Sum(nil), nil
}

// wholeSource fails each read once the source has grown, because its first size bytes are then not the whole file.
type wholeSource struct {
	source io.ReaderAt
	size   int64
}

func (w wholeSource) ReadAt(buffer []byte, offset int64) (int, error) {
	if length, _ := w.source.ReadAt(make([]byte, 1), w.size); length > 0 {
		return 0, fmt.Errorf("%w: it has more than %d bytes", transfer.ErrSourceChanged, w.size)
	}
	return w.source.ReadAt(buffer, offset)
}

func (w wholeSource) Close() error { return closeSource(w.source) }

func closeSource(source io.ReaderAt) error {
	if closer, isCloser := source.(io.Closer); isCloser {
		return closer.Close()
	}
	return nil
}
