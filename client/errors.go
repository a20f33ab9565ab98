package client

import (
	"github.com/galewright/galewright/internal/peer/engine"
	"github.com/galewright/galewright/internal/peer/engine/message"
	"github.com/galewright/galewright/internal/peer/engine/track"
	"github.com/galewright/galewright/internal/peer/engine/transfer"
	"github.com/galewright/galewright/internal/peer/storage/store"
	"github.com/galewright/galewright/internal/wire"
)

// Errors of a Session, to test with [errors.Is].
var (
	ErrInvalidConfig = engine.ErrInvalidConfig
	// ErrEnded means that the session has ended or this instance is closed.
	ErrEnded = engine.ErrEnded
	// ErrTooManyTracks refuses a fifth track, counting the field peer's camera.
	ErrTooManyTracks = track.ErrTooMany
	// ErrInvalidLabel refuses a TrackConfig.Label that is empty, too long, not plain text or already in use.
	ErrInvalidLabel = track.ErrInvalidLabel
	// ErrFileTooLarge refuses a file above 2 GiB.
	ErrFileTooLarge = wire.ErrFileTooLarge
	// ErrTooManyTransfers refuses a file while 2,048 are unfinished.
	ErrTooManyTransfers = transfer.ErrTooManyTransfers
	// ErrInvalidMessage refuses a Message that exceeds a size limit.
	ErrInvalidMessage = wire.ErrInvalidMessage
	// ErrMessageBufferFull refuses a reliable message while 1,024 of them, or 1 MiB, are unacknowledged.
	ErrMessageBufferFull = message.ErrBufferFull
	// ErrTooManyTopics refuses a new latest-value topic after 256 others.
	ErrTooManyTopics = message.ErrTooManyTopics
)

// Errors of a Store. The session retries after any other.
var (
	// ErrReplaced means that a newer instance has opened the session.
	ErrReplaced = store.ErrReplaced
	// ErrStoreUnreadable means that the stored data cannot be read now, but may be intact. After this error
	// of OpenSession or LoadState the call starts, and the files wait. No transfer fails because of it.
	ErrStoreUnreadable = store.ErrUnreadable
	// ErrStaleEpoch means that the file has been written under a newer epoch.
	ErrStaleEpoch = store.ErrStaleEpoch
	// ErrDigestMismatch means that the stored bytes are not the offered file.
	ErrDigestMismatch = store.ErrDigestMismatch
)

// ErrUnsafeFileName is an error of FileInfo.Validate. A Session replaces an unsafe name instead.
var ErrUnsafeFileName = wire.ErrUnsafeFileName
