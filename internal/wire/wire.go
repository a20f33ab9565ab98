// Package wire defines the versioned messages between peers and signaling
// nodes, the datagram and frame headers, and the limits of the protocol.
package wire

import (
	"errors"
	"math/rand/v2"
	"strconv"
	"strings"
	"time"
)

// Epoch is the authority under which a peer acts. Each attempt has its own.
// Like the other identifiers, it is a plain integer inside generated messages.
type Epoch uint64

// PathID identifies a path within a session. The zero value means no path.
type PathID uint32

// TransferID identifies a transfer within a session.
type TransferID uint64

// String returns the decimal form, which every API uses.
func (id TransferID) String() string { return strconv.FormatUint(uint64(id), 10) }

// Bitrate is a rate in bits per second.
type Bitrate int64

// Protocol constants.
const (
	// ProtocolVersion is the value of Hello.ProtocolVersion.
	ProtocolVersion = 2
	// SocketPath is the URL path of a signaling node's WebSocket endpoint.
	SocketPath = "/v1/session"

	// ReportInterval is the period at which a peer renews its health lease.
	ReportInterval = 2 * time.Second
	// HealthLease is how long the server trusts a report. It survives one lost report.
	HealthLease = 5 * time.Second
	// QueuedReplyInterval is the period at which the server confirms a queued request.
	QueuedReplyInterval = 2 * time.Second
	// MaxAttemptTimeout bounds every attempt, so that a wait for an absent peer ends too.
	MaxAttemptTimeout = 30 * time.Second
)

// Size limits, in bytes unless the name says otherwise.
const (
	MaxClientMessageSize = 128 << 10
	// MaxServerMessageSize holds an update with every transfer of a session.
	MaxServerMessageSize = 16 << 20
	MaxDescriptionSize   = 24 << 10
	// MaxDatagramSize fits one SCTP packet inside DTLS and TURN under a 1,280-byte MTU.
	MaxDatagramSize = 1120
	MaxFrameSize    = 2 << 20
	MaxFileSize     = 2 << 30
	MaxFileNameSize = 200
	// ChunkSize is the unit of hashing and saving. Only byte-scaled load tests use less.
	ChunkSize     = 64 << 10
	MaxChunkCount = MaxFileSize / ChunkSize
	// MaxUnfinishedTransferCount is the limit per session and sender.
	MaxUnfinishedTransferCount = 2048
	// MaxUnfinishedOfferSize limits the sum of the encoded FileInfo of those transfers.
	MaxUnfinishedOfferSize = 2 << 20
)

// Errors for input that breaks the protocol.
var (
	ErrMalformed      = errors.New("wire: malformed message")
	ErrFileTooLarge   = errors.New("wire: file too large")
	ErrUnsafeFileName = errors.New("wire: unsafe file name")
)

// FormatSocketURL returns the WebSocket endpoint of nodeURL, which may already end in SocketPath or a region.
func FormatSocketURL(nodeURL string) string {
	nodeURL, _ = SplitNodeURL(nodeURL)
	return strings.TrimSuffix(strings.TrimSuffix(nodeURL, "/"), SocketPath) + SocketPath
}

// GenerateID returns a random ID for an instance or a transfer. It is never 0.
func GenerateID() uint64 { return rand.Uint64() | 1 }
