package client

import (
	"fmt"
	"mime"
	"os"
	"path/filepath"
	"strings"

	"github.com/galewright/galewright/internal/peer/native"
	"github.com/galewright/galewright/internal/platform/hostpath"
	"github.com/galewright/galewright/internal/wire"
)

// Source is the content of an outgoing transfer.
type Source struct {
	// Name is the file name, and Directory an optional relative path with slashes. Both may
	// be any text; the receiver gets a safe form and the original. See FileInfo.
	Name, Directory string
	// Size is at most 2 GiB.
	Size int64
	// Locator is stored and passed to Config.OpenSource.
	Locator string
	// Whole fails the transfer if the source grows, or is a file that is modified, before its last
	// read. A later change sets Progress.SourceChanged. Without Whole, the first Size bytes are sent.
	Whole bool
	// Urgent sends the file before all that are not urgent. While it moves, video keeps
	// only a small share of the link, which is still enough for a moving picture.
	Urgent bool
	// MIMEType has at most 127 bytes, and Metadata 1,024. Like the name, and unlike
	// the content, they pass through the registry and appear in webhooks.
	MIMEType string
	Metadata string
	// IdempotencyKey, if not empty, makes the transfer's ID a function of the key, the content
	// and the description. Sending them again in one session, even after a restart, then
	// moves no bytes: the result is the earlier transfer, whatever its state.
	IdempotencyKey string
}

// NewFileSource describes the whole file at path. The MIME type follows from its extension.
func NewFileSource(path string) (Source, error) {
	absolutePath, err := hostpath.MakeAbsolute(path)
	if err != nil {
		return Source{}, err
	}
	info, err := os.Stat(absolutePath)
	if err != nil {
		return Source{}, err
	}
	if !info.Mode().IsRegular() {
		return Source{}, fmt.Errorf("client: %q is not a regular file", path)
	}
	// The parameters are dropped, because they name a character set that the file may not have.
	mimeType, _, _ := strings.Cut(mime.TypeByExtension(filepath.Ext(path)), ";")
	return Source{Name: info.Name(), Size: info.Size(), Locator: absolutePath, Whole: true, MIMEType: mimeType}, nil
}

// SendFile is SendSource for the result of NewFileSource.
func (s *Session) SendFile(path string) (TransferID, error) {
	source, err := NewFileSource(path)
	if err != nil {
		return 0, err
	}
	return s.SendSource(source)
}

// SendSource reads source once for its digest, and returns when the transfer is stored.
// The transfer continues across outages and restarts; Events.TransferProgressed reports how
// it ends. If only storing fails, the transfer has started and its ID is returned with the error.
func (s *Session) SendSource(source Source) (TransferID, error) {
	id, err := s.driver.SendSource(native.Source{
		FileDescription: wire.FileDescription{
			Name: source.Name, Directory: source.Directory,
			MIMEType: source.MIMEType, Metadata: []byte(source.Metadata),
		},
		Size: source.Size, Locator: source.Locator, Whole: source.Whole, Urgent: source.Urgent,
		IdempotencyKey: source.IdempotencyKey,
	})
	return TransferID(id), err
}

// WaitForTransferEvents returns when Events.TransferProgressed has received every report so far, so that callback must
// not call it. After the first Events.GrantAdopted, those reports include the transfers of earlier instances.
func (s *Session) WaitForTransferEvents() { s.driver.WaitForTransferEvents() }
