package client

import (
	"time"

	"github.com/galewright/galewright/internal/peer/engine"
	"github.com/galewright/galewright/internal/wire"
)

// Status is what a user should be shown. Mark the picture unless it is Healthy.
type Status struct {
	Status StatusCode
	Reason Reason
	// Path is the kind of path that carries media, and Uplink the local interface.
	Path   PathKind
	Uplink string
	// FrameAge is the age of the picture. It is set with ReasonVideoLate.
	FrameAge time.Duration
	// AudioReason is ReasonAudioDropped, ReasonAudioLate, ReasonAudioStalled or 0. Tell the listener, whatever the status is.
	AudioReason Reason
	// AudioDelay is how long after it was spoken the other peer's speech is heard. It is set while that exceeds 1 s.
	AudioDelay time.Duration
	// CaptureUnverified is true if the camera may hang unnoticed, because the field peer passes
	// no Capture.Fingerprint, or because the camera loops a recording. Tell the expert, also while Healthy.
	CaptureUnverified bool
	// Thumbnail is true while the expert's newest picture is a thumbnail, which has little detail. Tell both users, also while Healthy.
	Thumbnail bool
	// InBackground is true if the picture is missing, and the field peer has called SetInBackground(true). Tell the expert
	// that, in place of Reason, which names only the effect. It is set only while Recovering or Degraded.
	InBackground bool
	// UsesSFU is true while an SFU carries the call, which is then not encrypted end to end. Tell the user.
	// With the topology "auto" it changes when a third person joins or leaves, and the files always go to the SFU.
	UsesSFU bool
	// IsRecorded is true while the call is recorded. Tell the user.
	IsRecorded bool
	// RecordingBacklogSize is the number of bytes that this device has yet to upload for the recording.
	// They wait while the uplink is metered, and Done waits for them after Leave.
	RecordingBacklogSize int64
	// Detail names the cause, such as a dial error or the server's explanation, if one is known.
	Detail string
}

// GetStatus returns the current status.
func (s *Session) GetStatus() Status { return exportStatus(s.driver.GetStatus()) }

// SetInBackground states whether the field peer's application is in the background, where a phone may stop its camera or
// suspend it. It stops nothing, and only sets Status.InBackground at both peers. It has no effect at an expert.
func (s *Session) SetInBackground(inBackground bool) { s.driver.SetInBackground(inBackground) }

func exportStatus(status engine.Status) Status {
	return Status{
		Status: StatusCode(status.Status), Reason: Reason(status.Reason), Detail: status.Detail, UsesSFU: status.UsesSFU,
		Path: PathKind(status.Path), Uplink: status.Uplink, FrameAge: status.FrameAge, Thumbnail: status.Thumbnail,
		AudioReason: Reason(status.AudioReason), AudioDelay: status.AudioDelay, CaptureUnverified: status.CaptureUnverified,
		InBackground: status.InBackground,
		IsRecorded:   status.IsRecorded, RecordingBacklogSize: status.RecordingBacklogSize,
	}
}

// StatusCode is the type of Status.Status.
type StatusCode int32

// Values of Status.Status.
const (
	Connecting = StatusCode(wire.Status_CONNECTING)
	Healthy    = StatusCode(wire.Status_HEALTHY)
	Recovering = StatusCode(wire.Status_RECOVERING)
	Degraded   = StatusCode(wire.Status_DEGRADED)
	Paused     = StatusCode(wire.Status_PAUSED)
	Ended      = StatusCode(wire.Status_ENDED)
)

func (s StatusCode) String() string { return wire.Status(s).String() }

// Reason explains a Status. docs/guarantees.md defines each value.
type Reason int32

// Values of Status.Reason. It is 0 if the status needs no explanation.
const (
	ReasonJoining              = Reason(wire.Reason_JOINING)
	ReasonVideoStalled         = Reason(wire.Reason_VIDEO_STALLED)
	ReasonFileStalled          = Reason(wire.Reason_FILE_STALLED)
	ReasonHeartbeatStalled     = Reason(wire.Reason_HEARTBEAT_STALLED)
	ReasonDecoderStalled       = Reason(wire.Reason_DECODER_STALLED)
	ReasonCaptureStalled       = Reason(wire.Reason_CAPTURE_STALLED)
	ReasonPathSwitch           = Reason(wire.Reason_PATH_SWITCH)
	ReasonPeerAbsent           = Reason(wire.Reason_PEER_ABSENT)
	ReasonAdmissionQueued      = Reason(wire.Reason_ADMISSION_QUEUED)
	ReasonRegistryUnavailable  = Reason(wire.Reason_REGISTRY_UNAVAILABLE)
	ReasonStorageBackpressure  = Reason(wire.Reason_STORAGE_BACKPRESSURE)
	ReasonUserPaused           = Reason(wire.Reason_USER_PAUSED)
	ReasonUserLeft             = Reason(wire.Reason_USER_LEFT)
	ReasonReplaced             = Reason(wire.Reason_REPLACED)
	ReasonOperatorEnded        = Reason(wire.Reason_OPERATOR_ENDED)
	ReasonExpired              = Reason(wire.Reason_EXPIRED)
	ReasonUnauthorized         = Reason(wire.Reason_UNAUTHORIZED)
	ReasonLeaseExpired         = Reason(wire.Reason_LEASE_EXPIRED)
	ReasonFreshEvidence        = Reason(wire.Reason_FRESH_EVIDENCE)
	ReasonClosed               = Reason(wire.Reason_CLOSED)
	ReasonVideoLate            = Reason(wire.Reason_VIDEO_LATE)
	ReasonCaptureFrozen        = Reason(wire.Reason_CAPTURE_FROZEN)
	ReasonAudioStalled         = Reason(wire.Reason_AUDIO_STALLED)
	ReasonLowBandwidth         = Reason(wire.Reason_LOW_BANDWIDTH)
	ReasonVideoDisabled        = Reason(wire.Reason_VIDEO_DISABLED)
	ReasonSignalingUnreachable = Reason(wire.Reason_SIGNALING_UNREACHABLE)
	ReasonRegistryRolledBack   = Reason(wire.Reason_REGISTRY_ROLLED_BACK)
	ReasonPlayerStalled        = Reason(wire.Reason_PLAYER_STALLED)
	ReasonMeteredUplink        = Reason(wire.Reason_METERED_UPLINK)
	ReasonSpeakerStalled       = Reason(wire.Reason_SPEAKER_STALLED)
	ReasonAudioLate            = Reason(wire.Reason_AUDIO_LATE)
	ReasonAudioDropped         = Reason(wire.Reason_AUDIO_DROPPED)
	ReasonConnectionClosed     = Reason(wire.Reason_CONNECTION_CLOSED)
	ReasonPublisherStalled     = Reason(wire.Reason_PUBLISHER_STALLED)
	ReasonViewersStalled       = Reason(wire.Reason_VIEWERS_STALLED)
	// ReasonLegIdle occurs only in the server's view of a session: another leg of a group call carries the device's video.
	ReasonLegIdle          = Reason(wire.Reason_LEG_IDLE)
	ReasonUploadsPending   = Reason(wire.Reason_UPLOADS_PENDING)
	ReasonRelayUnavailable = Reason(wire.Reason_RELAY_UNAVAILABLE)
)

func (r Reason) String() string { return wire.Reason(r).String() }

// PathKind tells whether a path is direct or relayed.
type PathKind int32

// Values of Status.Path. It is 0 while no path carries media.
const (
	PathDirect = PathKind(wire.PathKind_DIRECT)
	PathRelay  = PathKind(wire.PathKind_RELAY)
)

func (p PathKind) String() string { return wire.PathKind(p).String() }
