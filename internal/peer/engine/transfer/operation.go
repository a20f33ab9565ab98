package transfer

import (
	"crypto/sha256"
	"errors"

	"github.com/galewright/galewright/internal/wire"
)

// Operation errors that fail a transfer at once, as store.ErrDigestMismatch
// does. An operation with any other error is repeated until DiskTimeout.
var (
	ErrSourceMissing = errors.New("transfer: the source is missing")
	ErrSourceChanged = errors.New("transfer: the source changed during the transfer")
)

// ErrInterrupted answers an operation on a source that a stopped instance leaves to the next one.
var ErrInterrupted = errors.New("transfer: the instance stopped before the source responded")

// OperationKind selects what an Operation does.
type OperationKind uint8

// Operation kinds.
const (
	// ReadSource reads and hashes the source chunks that Chunks names by index.
	ReadSource OperationKind = 1 + iota
	// CloseSource releases the source. A later ReadSource opens it again.
	CloseSource
	// OpenFile opens an incoming file and returns its durable chunks.
	OpenFile
	// StoreChunks writes those of Chunks that match their digests, syncs the file and
	// returns its durable chunks and the corrupt ones.
	StoreChunks
	// VerifyFile compares the stored file with its digest.
	VerifyFile
	// PublishFile gives the file its final name, closes it and returns its location.
	PublishFile
	// RemoveFile closes the file and deletes what is stored, except a published file.
	RemoveFile
	// CheckSource opens the source anew, which fails with ErrSourceChanged if it has changed, and releases it.
	CheckSource
	// CloseFile closes an incoming file and deletes nothing.
	CloseFile
	// AwaitState succeeds once the driver has stored the newest state durably, and fails if that write does.
	AwaitState
	// WithholdFile keeps a verified file apart from the published ones, closes it and returns its
	// location. If an earlier instance has published the file, the result is that of PublishFile.
	WithholdFile
)

// Chunk is one unit of hashing and saving.
type Chunk struct {
	Index  uint32
	Data   []byte
	Digest [sha256.Size]byte
}

// Operation is blocking disk work. A transfer has at most one outstanding, so
// operations may run in any order or concurrently. Each needs one Result.
type Operation struct {
	Kind     OperationKind
	Transfer wire.TransferID
	Epoch    wire.Epoch
	File     *wire.FileInfo
	Chunks   []Chunk
	// HasSavedChunks is true if the registry has recorded chunks of the transfer.
	HasSavedChunks bool
	// IsLast marks the operation that follows the transfer's outcome. The driver runs it once the application
	// has received that outcome, because its success deletes the outcome from the persisted state.
	IsLast bool
}

// Result is the outcome of an Operation. It states facts about the disk, so it
// stays valid after the epoch has changed.
type Result struct {
	// Operation is the completed operation. After ReadSource, its Chunks hold data.
	Operation
	Durable, Corrupt wire.Ranges
	Location         string
	Err              error
}
