package client

import (
	"github.com/galewright/galewright/internal/peer/engine"
	"github.com/galewright/galewright/internal/peer/engine/dataplane"
	"github.com/galewright/galewright/internal/peer/engine/transfer"
	"github.com/galewright/galewright/internal/peer/storage/store"
	"github.com/galewright/galewright/internal/peer/transport"
	"github.com/galewright/galewright/internal/platform/clock"
	"github.com/galewright/galewright/internal/platform/network"
	"github.com/galewright/galewright/internal/wire"
)

// Types that describe a session.
type (
	// Status is what a user should be shown, with its reason.
	Status = engine.Status
	// StatusCode is the type of Status.Status.
	StatusCode = wire.Status
	// Reason explains a Status.
	Reason = wire.Reason
	// PathKind tells whether a path is direct or relayed.
	PathKind = wire.PathKind
	// TransferState is the type of Progress.State.
	TransferState = wire.TransferState
	// Settings are both users' choices.
	Settings = engine.Settings
	// Grant is the newest recovery attempt and the live paths.
	Grant = wire.Grant
	// Progress is the state of one transfer. Only saved bytes count.
	Progress = transfer.Progress
	// Statistics are the current rates and totals.
	Statistics = dataplane.Statistics
	// TransferID identifies a transfer within a session.
	TransferID = wire.TransferID
	// Role is Field or Expert.
	Role = wire.Role
	// Epoch is the authority under which a peer acts.
	Epoch = wire.Epoch
	// Bitrate is a rate in bits per second.
	Bitrate = wire.Bitrate
	// Frame is one encoded video frame.
	Frame = wire.Frame
	// FrameHeader identifies a Frame.
	FrameHeader = wire.FrameHeader
	// FramePlan tells the encoder the bitrate of a frame and whether it must be a keyframe.
	FramePlan = engine.FramePlan
	// VideoConfig describes the field peer's video.
	VideoConfig = engine.VideoConfig
	// Tuning switches single recovery mechanisms off.
	Tuning = engine.Tuning
)

// Replaceable dependencies, and the types in their methods.
type (
	// Clock is a monotonic time source.
	Clock = clock.Clock
	// Timer is a pending callback of a Clock.
	Timer = clock.Timer
	// Network opens TCP connections and UDP sockets.
	Network = network.Network
	// UDPSocket is a bound socket of a Network.
	UDPSocket = network.Socket
	// UDPReceiver handles the datagrams of a UDPSocket.
	UDPReceiver = network.Receiver
	// Transport opens paths to the other peer.
	Transport = transport.Transport
	// Path is one route to the other peer.
	Path = transport.Path
	// PathConfig is what a Transport needs to open a Path.
	PathConfig = wire.PathConfig
	// PathHandler receives the events of a Path.
	PathHandler = transport.Handler
	// PathConditions are the current estimates for a Path.
	PathConditions = transport.Conditions
	// PathDescription is the state of one end of a Path.
	PathDescription = transport.LocalDescription
	// VideoArrival summarizes the first transmission of a frame.
	VideoArrival = transport.VideoArrival
	// Datagram is one unreliable message on a Path.
	Datagram = wire.Datagram
	// Store holds a peer's state and incoming files.
	Store = store.Store
	// StoreSession is one instance's access to a Store.
	StoreSession = store.Session
	// StoreFile is one incoming file of a StoreSession.
	StoreFile = store.File
	// FileInfo describes the file of a transfer.
	FileInfo = wire.FileInfo
	// ChunkRanges is a set of chunk indexes.
	ChunkRanges = wire.Ranges
)

// The two roles. The field peer sends video; either may send files and audio.
const (
	Field  = wire.Role_FIELD
	Expert = wire.Role_EXPERT
)

// Values of Status.Status.
const (
	Connecting = wire.Status_CONNECTING
	Healthy    = wire.Status_HEALTHY
	Recovering = wire.Status_RECOVERING
	Degraded   = wire.Status_DEGRADED
	Paused     = wire.Status_PAUSED
	Ended      = wire.Status_ENDED
)

// Values of Status.Reason. It is 0 if the status needs no explanation.
const (
	ReasonJoining             = wire.Reason_JOINING
	ReasonVideoStalled        = wire.Reason_VIDEO_STALLED
	ReasonFileStalled         = wire.Reason_FILE_STALLED
	ReasonHeartbeatStalled    = wire.Reason_HEARTBEAT_STALLED
	ReasonDecoderStalled      = wire.Reason_DECODER_STALLED
	ReasonCaptureStalled      = wire.Reason_CAPTURE_STALLED
	ReasonPathSwitch          = wire.Reason_PATH_SWITCH
	ReasonPeerAbsent          = wire.Reason_PEER_ABSENT
	ReasonAdmissionQueued     = wire.Reason_ADMISSION_QUEUED
	ReasonRegistryUnavailable = wire.Reason_REGISTRY_UNAVAILABLE
	ReasonStorageBackpressure = wire.Reason_STORAGE_BACKPRESSURE
	ReasonUserPaused          = wire.Reason_USER_PAUSED
	ReasonUserLeft            = wire.Reason_USER_LEFT
	ReasonReplaced            = wire.Reason_REPLACED
	ReasonOperatorEnded       = wire.Reason_OPERATOR_ENDED
	ReasonExpired             = wire.Reason_EXPIRED
	ReasonUnauthorized        = wire.Reason_UNAUTHORIZED
	ReasonLeaseExpired        = wire.Reason_LEASE_EXPIRED
	ReasonFreshEvidence       = wire.Reason_FRESH_EVIDENCE
	ReasonClosed              = wire.Reason_CLOSED
)

// Values of Status.Path. It is 0 while no path carries media.
const (
	PathDirect = wire.PathKind_DIRECT
	PathRelay  = wire.PathKind_RELAY
)

// Values of Progress.State. It is 0 until the registry has recorded the transfer.
const (
	TransferActive     = wire.TransferState_TRANSFER_ACTIVE
	TransferFinalizing = wire.TransferState_TRANSFER_FINALIZING
	TransferCompleted  = wire.TransferState_TRANSFER_COMPLETED
	TransferFailed     = wire.TransferState_TRANSFER_FAILED
	TransferCancelled  = wire.TransferState_TRANSFER_CANCELLED
)

// Errors to test with [errors.Is].
var (
	ErrInvalidConfig    = engine.ErrInvalidConfig
	ErrEnded            = engine.ErrEnded
	ErrFileTooLarge     = wire.ErrFileTooLarge
	ErrUnsafeFileName   = wire.ErrUnsafeFileName
	ErrTooManyTransfers = transfer.ErrTooManyTransfers
	ErrReplaced         = store.ErrReplaced
	ErrStaleEpoch       = store.ErrStaleEpoch
	ErrDigestMismatch   = store.ErrDigestMismatch
)
