package client

import (
	"cmp"
	"crypto/sha256"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"time"

	"github.com/galewright/galewright/internal/wire"
)

// Source is the content of an outgoing transfer.
type Source struct {
	// Name is the file name at the receiver.
	Name string
	Size int64
	// Locator is stored and passed to Config.OpenSource.
	Locator string
	// ChunkSize below 64 KiB selects the byte scale of a load test. Applications leave it 0.
	ChunkSize uint32
}

// SendFile sends the file at path, of at most 2 GiB. It reads the file once for
// its digest and returns when the transfer is stored. The transfer continues
// across outages and restarts; Events.TransferProgressed reports how it ends.
func (s *Session) SendFile(path string) (TransferID, error) {
	absolutePath, err := filepath.Abs(path)
	if err != nil {
		return 0, err
	}
	info, err := os.Stat(absolutePath)
	if err != nil {
		return 0, err
	}
	if !info.Mode().IsRegular() {
		return 0, fmt.Errorf("client: %q is not a regular file", path)
	}
	return s.SendSource(Source{Name: info.Name(), Size: info.Size(), Locator: absolutePath})
}

// SendSource is SendFile for content that Config.OpenSource provides. If only
// storing fails, the transfer has started and its ID is returned with the error.
func (s *Session) SendSource(source Source) (TransferID, error) {
	if err := wire.ValidateFile(source.Name, uint64(source.Size)); err != nil {
		return 0, err
	}
	digest, err := s.computeDigest(source)
	if err != nil {
		return 0, fmt.Errorf("client: read %q: %w", source.Locator, err)
	}
	outgoing := &wire.OutgoingFile{Id: wire.GenerateID(), Source: source.Locator, File: &FileInfo{
		Name: source.Name, Size: uint64(source.Size), Digest: digest, ChunkSize: cmp.Or(source.ChunkSize, wire.ChunkSize),
	}}
	var id TransferID
	err = s.changeDurably(func(now time.Duration) error {
		if err := s.engine.SendFile(now, outgoing); err != nil {
			return err
		}
		id = TransferID(outgoing.Id)
		return nil
	})
	return id, err
}

func (s *Session) computeDigest(source Source) ([]byte, error) {
	reader, err := s.config.OpenSource(source.Locator)
	if err != nil {
		return nil, err
	}
	if closer, ok := reader.(io.Closer); ok {
		defer closer.Close()
	}
	hash := sha256.New()
	if _, err := io.CopyN(hash, io.NewSectionReader(reader, 0, source.Size), source.Size); err != nil {
		return nil, err
	}
	return hash.Sum(nil), nil
}
