// Package api defines the operator's HTTP API: its JSON types, its OpenAPI
// description and a client. openapi.yaml documents each field.
package api

import (
	"encoding/hex"
	"fmt"
	"strings"
	"time"

	"github.com/galewright/galewright/internal/wire"
)

// SessionSummary is a session's status and newest attempt.
type SessionSummary struct {
	ID        string    `json:"id"`
	Status    string    `json:"status"`
	Reason    string    `json:"reason,omitempty"`
	Epoch     uint64    `json:"epoch"`
	Step      string    `json:"step,omitempty"`
	PathKind  string    `json:"path_kind,omitempty"`
	CreatedAt time.Time `json:"created_at"`
	Tenant    string    `json:"tenant,omitempty"`
	CallID    string    `json:"call_id,omitempty"`

	FieldSubject    string   `json:"field_subject,omitempty"`
	ExpertSubject   string   `json:"expert_subject,omitempty"`
	InvitedSubjects []string `json:"invited_subjects,omitempty"`
	Site            string   `json:"site,omitempty"`
	FreezeCount     uint64   `json:"freeze_count"`
	FrozenMs        uint64   `json:"frozen_ms"`
	LongestFreezeMs uint32   `json:"longest_freeze_ms"`
	LatestFreeze    Freeze   `json:"latest_freeze,omitzero"`

	// CaptureUnverified is true if the field peer's camera may hang unnoticed.
	CaptureUnverified bool `json:"capture_unverified,omitempty"`
}

// SessionPage is one page of sessions.
type SessionPage struct {
	Sessions []SessionSummary `json:"sessions"`
	Next     string           `json:"next,omitempty"`
}

// Session is the whole state of a session, without credentials.
type Session struct {
	SessionSummary
	AttemptList
	FreezeList
	TransferList
	EndedAt time.Time `json:"ended_at,omitzero"`
	Shard   uint32    `json:"shard"`
	Peers   []Peer    `json:"peers"`
	Paths   []Path    `json:"paths"`
}

// Record holds a session's replicated state, without credentials, as an encoded registry.Session.
type Record struct {
	Protobuf []byte `json:"protobuf"`
}

// Peer is the presence, the last report and the user's choices of one role.
type Peer struct {
	Role        string `json:"role"`
	Reachable   bool   `json:"reachable"`
	Node        uint64 `json:"node,omitempty"`
	Generation  uint64 `json:"generation"`
	Status      string `json:"status,omitempty"`
	Reason      string `json:"reason,omitempty"`
	VideoPaused bool   `json:"video_paused"`
	Muted       bool   `json:"muted"`
	// Regions is nearest first.
	Regions []RegionRoundTrip `json:"regions,omitempty"`
}

// RegionRoundTrip is a peer's own measurement.
type RegionRoundTrip struct {
	Region      string `json:"region"`
	RoundTripMs uint32 `json:"round_trip_ms"`
}

// PathReference identifies a path, which may have been closed since.
type PathReference struct {
	ID    uint32 `json:"id"`
	Kind  string `json:"kind"`
	Relay string `json:"relay,omitempty"`
}

// Path is a live path.
type Path struct {
	PathReference
	InUse   bool `json:"in_use"`
	Active  bool `json:"active"`
	Retired bool `json:"retired"`
	// RelayDown does not depend on Retired: a leader that hears from no relay at all retires no path.
	RelayDown bool `json:"relay_down,omitempty"`
}

// AttemptList holds a session's newest attempts, oldest first.
type AttemptList struct {
	Attempts []Attempt `json:"attempts"`
}

// Attempt is one step of the ladder under one epoch.
type Attempt struct {
	Epoch         uint64          `json:"epoch"`
	Step          string          `json:"step"`
	Outcome       string          `json:"outcome"`
	Reason        string          `json:"reason,omitempty"`
	Evidence      string          `json:"evidence,omitempty"`
	Requester     string          `json:"requester"`
	StartedAt     time.Time       `json:"started_at"`
	EndedAt       time.Time       `json:"ended_at,omitzero"`
	CreatedPaths  []PathReference `json:"created_paths"`
	UsedPath      uint32          `json:"used_path,omitempty"`
	RecoveredPath uint32          `json:"recovered_path,omitempty"`
}

// TransferList holds a session's transfers in the order of their offers.
type TransferList struct {
	Transfers []Transfer `json:"transfers"`
}

// Transfer is the registry's record of one file. ID is a string because it exceeds 53 bits.
type Transfer struct {
	ID           string `json:"id"`
	Sender       string `json:"sender"`
	Name         string `json:"name"`
	OriginalName string `json:"original_name,omitempty"`
	MIMEType     string `json:"mime_type,omitempty"`
	Directory    string `json:"directory,omitempty"`
	Metadata     []byte `json:"metadata,omitempty"`
	SizeBytes    uint64 `json:"size_bytes"`
	SavedBytes   uint64 `json:"saved_bytes"`
	SHA256       string `json:"sha256"`
	State        string `json:"state"`
	Paused       bool   `json:"paused,omitempty"`
	Failure      string `json:"failure,omitempty"`
	Unconfirmed  bool   `json:"unconfirmed,omitempty"`
}

// ConvertTransfer returns the JSON form of transfer.
func ConvertTransfer(transfer *wire.Transfer) Transfer {
	file := transfer.File
	return Transfer{
		ID:           wire.TransferID(transfer.Id).String(),
		Sender:       FormatEnum(transfer.Sender),
		Name:         file.Name,
		OriginalName: file.OriginalName,
		MIMEType:     file.MimeType,
		Directory:    file.Directory,
		Metadata:     file.Metadata,
		SizeBytes:    file.Size,
		SavedBytes:   wire.Ranges(transfer.Saved).CountBytes(file),
		SHA256:       hex.EncodeToString(file.Digest),
		State:        strings.TrimPrefix(FormatEnum(transfer.State), "transfer_"),
		Failure:      transfer.Failure,
		Unconfirmed:  transfer.UnconfirmedSince != 0 && transfer.State.IsTerminal(),
	}
}

// FormatEnum returns the lowercase name of a wire enum's value, or "" for its NO_ value.
func FormatEnum(value fmt.Stringer) string {
	name := value.String()
	if strings.HasPrefix(name, "NO_") {
		return ""
	}
	return strings.ToLower(name)
}

// CreateSessionRequest is the body of POST /v1/sessions. All fields are optional.
type CreateSessionRequest struct {
	ID                   string `json:"id,omitempty"`
	Tenant               string `json:"tenant,omitempty"`
	TokenLifetimeSeconds *int64 `json:"token_lifetime_seconds,omitempty"`
	FieldSubject         string `json:"field_subject,omitempty"`
	ExpertSubject        string `json:"expert_subject,omitempty"`
	Site                 string `json:"site,omitempty"`
	// Region, without ID, selects an ID whose shard is led there.
	Region string `json:"region,omitempty"`
}

// CreatedSession holds all that both peers need to connect.
type CreatedSession struct {
	Session SessionSummary `json:"session"`
	URLs    []string       `json:"urls"`
	// RegionalURLs is URLs with regions as fragments, for peers that understand them.
	RegionalURLs []string `json:"regional_urls"`
	FieldToken   Token    `json:"field_token"`
	ExpertToken  Token    `json:"expert_token"`
}

// TokenRequest is the body of POST /v1/sessions/{id}/tokens.
type TokenRequest struct {
	Role            string `json:"role"`
	LifetimeSeconds *int64 `json:"lifetime_seconds,omitempty"`
	Subject         string `json:"subject,omitempty"`
	Site            string `json:"site,omitempty"`
}

// Token is a peer's credential for one session and role.
type Token struct {
	Token     string    `json:"token"`
	ExpiresAt time.Time `json:"expires_at"`
}

// Event is the body of a webhook request.
type Event struct {
	ID        string    `json:"id"`
	Type      string    `json:"type"`
	Timestamp time.Time `json:"timestamp"`
	Data      EventData `json:"data"`
}

// EventData describes the session of an [Event].
type EventData struct {
	SessionID string    `json:"session_id"`
	Tenant    string    `json:"tenant,omitempty"`
	Sequence  uint64    `json:"sequence"`
	Epoch     uint64    `json:"epoch"`
	Reason    string    `json:"reason,omitempty"`
	Transfer  *Transfer `json:"transfer,omitempty"`
	Freeze    Freeze    `json:"freeze,omitzero"`
	// Degraded is the restored status in the event "session.restored".
	Degraded *bool `json:"degraded,omitempty"`
	// CallID is set if the session belongs to a call, and Participant in the events of a participant.
	CallID      string       `json:"call_id,omitempty"`
	Participant *Participant `json:"participant,omitempty"`
	// Usage is set in one event "session.ended" of each call, the last, and in that of each session without a call.
	Usage *Usage `json:"usage,omitempty"`
	// FileID is set in the event "file.stored".
	FileID string `json:"file_id,omitempty"`
}
