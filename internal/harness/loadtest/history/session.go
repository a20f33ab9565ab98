package history

import (
	"time"

	"github.com/galewright/galewright/internal/harness/loadtest/oracle"
	"github.com/galewright/galewright/internal/harness/loadtest/scenario"
	"github.com/galewright/galewright/internal/wire"
)

// Session is everything observed of one session. Each list is ordered by time.
// Records may precede time 0 and follow the end of the run.
type Session struct {
	Description
	// Roles has the role of each instance (one run of a peer's program), in start order.
	Roles []wire.Role `json:"roles"`

	Events   []Event         `json:"events,omitempty"`
	Actions  []Action        `json:"actions,omitempty"`
	Statuses []StatusReport  `json:"statuses,omitempty"`
	Settings []SettingReport `json:"settings,omitempty"`
	Messages []Message       `json:"messages,omitempty"`
	Traffic  []Traffic       `json:"traffic,omitempty"`

	Offers          []Offer          `json:"offers,omitempty"`
	Transfers       []TransferReport `json:"transfers,omitempty"`
	StoreOperations []StoreOperation `json:"store_operations,omitempty"`
	Digests         []Digest         `json:"digests,omitempty"`

	Counters []CounterSample `json:"counters,omitempty"`
	// CapturesMs has the time of each captured frame, in milliseconds.
	CapturesMs []int32        `json:"captures_ms,omitempty"`
	Decodes    []DecodedFrame `json:"decodes,omitempty"`
	// ThumbnailIndexes lists the Decodes that are thumbnails.
	ThumbnailIndexes []int32 `json:"thumbnail_indexes,omitempty"`
	// UnmeasuredDecodes are those of an expert instance that runs beside a newer one.
	UnmeasuredDecodes []DecodedFrame `json:"unmeasured_decodes,omitempty"`
	SpokenWords       []Word         `json:"spoken_words,omitempty"`
	HeardWords        []Word         `json:"heard_words,omitempty"`
	// ParticipantWords replaces HeardWords in a group call. Each has the number of its speaker in place of a role.
	ParticipantWords []Word `json:"participant_words,omitempty"`

	// ViewerLegs makes the session a group call. The other fields then describe the technician's leg.
	ViewerLegs []*Session `json:"viewer_legs,omitempty"`
}

// Description is what the generator adds to a session's records after the run.
type Description struct {
	ID string `json:"id"`
	Labels
	// Connections is when the network alone connects the peers.
	Connections []oracle.Connection `json:"connections"`
	// Registry is read after the end of the run. It is nil if the registry was not read.
	Registry *RegistryState `json:"registry,omitempty"`
	// RemovedAt is when the cluster confirmed that the leg's participant is removed, or nil.
	RemovedAt *time.Duration `json:"removed_at,omitempty"`
	// Recording is nil except in the technician's leg of a recorded call.
	Recording *Recording `json:"recording,omitempty"`
}

// RegistryState is the result of a linearizable read that starts after the run's duration.
type RegistryState struct {
	// State is the whole session, as an update from version 0, or nil if the registry does not know it.
	State *wire.Update `json:"state"`
	// Attempts has the newest attempts, in epoch order.
	Attempts []Attempt `json:"attempts,omitempty"`
	// FrozenTime is the total of the session's recorded freezes.
	FrozenTime time.Duration `json:"frozen_ns,omitempty"`
}

// Attempt is one entry of the registry's attempt history.
type Attempt struct {
	Epoch   wire.Epoch   `json:"epoch"`
	Step    wire.Step    `json:"step"`
	Outcome wire.Outcome `json:"outcome"`
}

// EventKind is the kind of an Event.
type EventKind string

// The event kinds.
const (
	Started EventKind = "started"
	// Stopped is a crash or any other end of the instance.
	Stopped   EventKind = "stopped"
	Suspended EventKind = "suspended"
	Resumed   EventKind = "resumed"
	// MediaFailed and MediaRestored apply to the role, including its later instances.
	MediaFailed   EventKind = "media_failed"
	MediaRestored EventKind = "media_restored"
	// FilesEdited is a peer_file_edit event, recorded before the edit.
	FilesEdited EventKind = "files_edited"
	// LegSwitched is a device's move to another leg. The epochs of its later frames and statuses are its own, and no session's.
	LegSwitched EventKind = "leg_switched"

	PathOpened    EventKind = "path_opened"
	PathConnected EventKind = "path_connected"
	PathFailed    EventKind = "path_failed"
	PathClosed    EventKind = "path_closed"
)

// Event is a change of an instance's run state or of one of its paths.
type Event struct {
	Stamp
	Kind   EventKind   `json:"kind"`
	Path   wire.PathID `json:"path,omitempty"`
	Detail string      `json:"detail,omitempty"`
}

// Action is a user action that the product accepted. The call returned at At.
type Action struct {
	Stamp
	Elapsed time.Duration   `json:"elapsed"`
	Kind    scenario.Action `json:"kind"`
	// Transfer is the target of a transfer action.
	Transfer wire.TransferID `json:"transfer,omitempty"`
	// Unstored is true if the product told the user that it could not persist the
	// action, which may therefore end with its instance.
	Unstored bool `json:"unstored,omitempty"`
}

// Status is what the product shows to a user.
type Status struct {
	Status wire.Status `json:"status"`
	Reason wire.Reason `json:"reason"`
	Epoch  wire.Epoch  `json:"epoch"`
}

// StatusReport is a change of an instance's Status, which starts as connecting.
type StatusReport struct {
	Stamp
	Value Status `json:"value"`
}

// Settings is what an instance reports as its own user's and the other user's choices.
type Settings struct {
	LocalVideoPaused  bool `json:"local_video_paused,omitempty"`
	LocalMuted        bool `json:"local_muted,omitempty"`
	RemoteVideoPaused bool `json:"remote_video_paused,omitempty"`
	RemoteMuted       bool `json:"remote_muted,omitempty"`
	// IsPauseImposed and IsMuteImposed are true if the product says that the local user has not chosen the setting here.
	IsPauseImposed bool `json:"is_pause_imposed,omitempty"`
	IsMuteImposed  bool `json:"is_mute_imposed,omitempty"`
}

// NewSettings returns the settings in the intents of both users. Either may be nil.
func NewSettings(local, remote *wire.Intent) Settings {
	return Settings{
		LocalVideoPaused: local.GetVideoPaused(), LocalMuted: local.GetMuted(),
		RemoteVideoPaused: remote.GetVideoPaused(), RemoteMuted: remote.GetMuted(),
		IsPauseImposed: local.GetOrigin(wire.Setting_PAUSE_VIDEO) != wire.ChoiceOrigin_USER,
		IsMuteImposed:  local.GetOrigin(wire.Setting_MUTE) != wire.ChoiceOrigin_USER,
	}
}

// SettingReport is an instance's first Settings, or a change of them.
type SettingReport struct {
	Stamp
	Settings
}

// Message is one signaling message as the peer sent or received it, without
// credentials, signals and reports.
type Message struct {
	Stamp
	// Socket numbers the sockets of the session.
	Socket int `json:"socket"`
	// Encoded is a wire.ClientMessage if Sent, and otherwise a wire.ServerMessage.
	Sent    bool   `json:"sent,omitempty"`
	Encoded []byte `json:"encoded"`
}

// TrafficKind is the kind of the packets in a Traffic record.
type TrafficKind string

// The traffic kinds. Probes and arrival reports have no authority and are not recorded.
const (
	Frames     TrafficKind = "frames"
	Segments   TrafficKind = "segments"
	Feedback   TrafficKind = "feedback"
	Heartbeats TrafficKind = "heartbeats"
)

// Flow identifies like packets in one direction at the transport interface.
type Flow struct {
	Sent  bool        `json:"sent,omitempty"`
	Path  wire.PathID `json:"path"`
	Epoch wire.Epoch  `json:"epoch"`
	Kind  TrafficKind `json:"kind"`
	// Transfer is set for Segments.
	Transfer wire.TransferID `json:"transfer,omitempty"`
}

// Traffic is a sequence of a flow's packets, the first at At and the last Length
// later. It spans no user action and no gap longer than MaxTrafficGap.
type Traffic struct {
	Stamp
	Flow
	Length time.Duration `json:"length"`
	Count  int           `json:"count"`
}

// MaxTrafficGap governs when a flow starts a new Traffic record. It exceeds the
// heartbeat period, so a steady session has one record a flow.
const MaxTrafficGap = 1500 * time.Millisecond

// Offer is a file that the product accepted for sending.
type Offer struct {
	Stamp
	Transfer wire.TransferID `json:"transfer"`
	// Size is the real size. NominalSize is the size before byte scaling.
	Size        int64 `json:"size"`
	NominalSize int64 `json:"nominal_size"`
}

// Progress is what the product reports of one transfer.
type Progress struct {
	Transfer wire.TransferID    `json:"transfer"`
	State    wire.TransferState `json:"state"`
	// Paused is true if either user has paused the transfer.
	Paused bool `json:"paused,omitempty"`
	// SavedBytes counts bytes of the real file.
	SavedBytes int64  `json:"saved_bytes"`
	Failure    string `json:"failure,omitempty"`
}

// TransferReport is a change of a transfer's Progress at one instance.
type TransferReport struct {
	Stamp
	Progress
}

// StoreOperationKind is the kind of a StoreOperation.
type StoreOperationKind string

// The store operations.
const (
	FileOpened    StoreOperationKind = "open"
	ChunkWritten  StoreOperationKind = "write"
	FileSynced    StoreOperationKind = "sync"
	FilePublished StoreOperationKind = "publish"
	FileRemoved   StoreOperationKind = "remove"
)

// StoreOperation is a successful call of a receiver's store that returned at At.
type StoreOperation struct {
	Stamp
	Elapsed  time.Duration      `json:"elapsed"`
	Kind     StoreOperationKind `json:"kind"`
	Transfer wire.TransferID    `json:"transfer"`
	Epoch    wire.Epoch         `json:"epoch,omitempty"`
	// Chunk is the index of a written chunk.
	Chunk uint32 `json:"chunk,omitempty"`
	// Durable has the [start, end) chunk ranges that an open or a sync found on disk.
	Durable [][2]uint32 `json:"durable,omitempty"`
}

// Digest is the generator's own hash of one version of a source file or, if
// Received, of the completed file as read from the receiver's disk.
type Digest struct {
	Transfer wire.TransferID `json:"transfer"`
	Received bool            `json:"received,omitempty"`
	Hex      string          `json:"hex"`
}

// Counters are nominal byte counts since the session started. All but GoodputBytes are the link shaper's.
type Counters struct {
	FieldSent      int64 `json:"field_sent"`
	ExpertReceived int64 `json:"expert_received"`
	// ExpertRelayed is the part of ExpertReceived that came from a relay.
	ExpertRelayed int64 `json:"expert_relayed"`
	// GoodputBytes is the file goodput that the senders reported, integrated over time.
	GoodputBytes int64 `json:"goodput_bytes,omitempty"`
	// FieldLinkBytes is what the field peer sent and received on each of [Labels.FieldLinks].
	FieldLinkBytes []int64 `json:"field_link_bytes,omitempty"`
}

// CounterSample is the value of the Counters at one instant.
type CounterSample struct {
	At time.Duration `json:"at"`
	Counters
	// FieldFileBytes and ExpertFileBytes count the file data that reached each peer for the first time.
	FieldFileBytes  int64 `json:"field_file_bytes,omitempty"`
	ExpertFileBytes int64 `json:"expert_file_bytes,omitempty"`
}
