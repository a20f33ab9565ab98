package api

import (
	"cmp"
	"context"
	"fmt"
	"net/http"
	"net/url"
	"slices"
	"time"

	"github.com/galewright/galewright/internal/server/registry"
	sfupool "github.com/galewright/galewright/internal/server/sfu/pool"
	"github.com/galewright/galewright/internal/wire"
	"github.com/galewright/galewright/internal/wire/token"
)

const (
	// MaxCallIDBytes leaves room for a participant's ID in the ID of their session.
	MaxCallIDBytes = 64
	// MaxNameBytes keeps the list of a call's participants within one message.
	MaxNameBytes = 64
)

// CallRecord is a call and its participants.
type CallRecord struct {
	ID                string        `json:"id"`
	Tenant            string        `json:"tenant,omitempty"`
	Topology          string        `json:"topology"`
	EndToEndEncrypted bool          `json:"end_to_end_encrypted"`
	Ended             bool          `json:"ended"`
	CreatedAt         time.Time     `json:"created_at"`
	Region            string        `json:"region,omitempty"`
	SFU               string        `json:"sfu,omitempty"`
	StandbySFU        string        `json:"standby_sfu,omitempty"`
	Participants      []Participant `json:"participants"`
	// Recording is true while the call is recorded, and HasRecording once it has been.
	Recording    bool `json:"recording"`
	HasRecording bool `json:"has_recording"`
}

// Participant is one person of a call. Status and Reason are those of their session.
type Participant struct {
	ID               string    `json:"id"`
	Name             string    `json:"name"`
	Role             string    `json:"role"`
	SessionID        string    `json:"session_id"`
	StandbySessionID string    `json:"standby_session_id,omitempty"`
	DirectSessionID  string    `json:"direct_session_id,omitempty"`
	JoinedAt         time.Time `json:"joined_at,omitzero"`
	LeftAt           time.Time `json:"left_at,omitzero"`
	// Uploading is true after LeftAt while the participant's files are still being stored.
	Uploading bool   `json:"uploading,omitempty"`
	Status    string `json:"status,omitempty"`
	Reason    string `json:"reason,omitempty"`
}

// CallPage is one page of calls.
type CallPage struct {
	Calls []CallRecord `json:"calls"`
	Next  string       `json:"next,omitempty"`
}

// NewParticipant describes a person to add. ID defaults to a random one.
type NewParticipant struct {
	ID   string `json:"id,omitempty"`
	Name string `json:"name"`
	Role string `json:"role"`
	Site string `json:"site,omitempty"`
}

// CreateCallRequest is the body of POST /v1/calls.
type CreateCallRequest struct {
	ID                   string           `json:"id,omitempty"`
	Tenant               string           `json:"tenant,omitempty"`
	Topology             string           `json:"topology,omitempty"`
	Region               string           `json:"region,omitempty"`
	Participants         []NewParticipant `json:"participants"`
	Recording            bool             `json:"recording,omitempty"`
	TokenLifetimeSeconds *int64           `json:"token_lifetime_seconds,omitempty"`
}

// AddParticipantRequest is the body of POST /v1/calls/{id}/participants.
type AddParticipantRequest struct {
	NewParticipant
	TokenLifetimeSeconds *int64 `json:"token_lifetime_seconds,omitempty"`
}

// Invitations is a call, and what the participants of a request need to connect.
type Invitations struct {
	Call CallRecord `json:"call"`
	// Tokens is keyed by the ID of the participant.
	Tokens       map[string]Token `json:"tokens"`
	URLs         []string         `json:"urls"`
	RegionalURLs []string         `json:"regional_urls"`
}

// SFU is an SFU's state and load. State has the values of [Relay.State], except "suspect".
type SFU struct {
	ID          string `json:"id"`
	Region      string `json:"region,omitempty"`
	State       string `json:"state"`
	CallCount   uint32 `json:"call_count"`
	LegCount    uint32 `json:"leg_count"`
	MaxLegCount uint32 `json:"max_leg_count"`
}

// ConvertSFU returns the JSON form of status.
func ConvertSFU(status sfupool.Status) SFU {
	state := RelayUp
	if !status.IsAlive {
		state = RelayDown
	} else if status.IsDraining {
		state = RelayDraining
	}
	return SFU{
		ID: status.Id, Region: status.Region, State: state,
		CallCount: status.CallCount, LegCount: status.LegCount, MaxLegCount: status.MaxLegCount,
	}
}

// ConvertParticipant returns the JSON form of participant, without a status.
func ConvertParticipant(participant *registry.CallParticipant) Participant {
	converted := Participant{ID: participant.Id, Name: participant.Name, Role: FormatEnum(participant.Role), SessionID: participant.SessionId}
	converted.StandbySessionID, converted.DirectSessionID = participant.StandbySessionId, participant.DirectSessionId
	if participant.JoinedAtMs != 0 {
		converted.JoinedAt = time.UnixMilli(participant.JoinedAtMs).UTC()
	}
	if participant.HasLeft() || participant.LeftAtMs != 0 {
		converted.LeftAt, converted.Uploading = time.UnixMilli(participant.LeftAtMs).UTC(), participant.IsUploading
	}
	return converted
}

// ValidateID accepts the ID of a call or a participant, as kind says, with the characters of a session ID.
func ValidateID(kind, id string, maxBytes int) error {
	if len(id) > maxBytes || token.ValidateSessionID(id) != nil {
		return NewError(CodeInvalidArgument,
			"the %s ID is %.140q, expected 1 to %d letters, digits, '.', '_' and '-', starting with a letter or digit", kind, id, maxBytes)
	}
	return nil
}

// GenerateParticipantID returns an ID with 50 random bits. It is short, because each forwarded message carries it.
func GenerateParticipantID() string { return GenerateSessionID()[:10] }

// RequestCall is [Call] for a call or, if subresource starts with a slash, a part of it.
func RequestCall[Result any](ctx context.Context, client *Client, method, id, subresource string, body any) (result Result, err error) {
	if err := ValidateID("call", id, MaxCallIDBytes); err != nil {
		return result, err
	}
	return Call[Result](ctx, client, method, "/v1/calls/"+id+subresource, body)
}

// CreateCall creates a call unless it exists. It chooses the missing IDs itself, so that a retry adds nothing.
func (c *Client) CreateCall(ctx context.Context, request CreateCallRequest) (Invitations, error) {
	request.Participants = slices.Clone(request.Participants)
	for index := range request.Participants {
		request.Participants[index].ID = cmp.Or(request.Participants[index].ID, GenerateParticipantID())
	}
	if request.ID == "" && request.Region == "" {
		request.ID = GenerateSessionID()
	}
	return Call[Invitations](ctx, c, http.MethodPost, "/v1/calls", request)
}

// AddParticipant adds a participant unless the call has their ID, and issues their token.
func (c *Client) AddParticipant(ctx context.Context, callID string, request AddParticipantRequest) (Invitations, error) {
	request.ID = cmp.Or(request.ID, GenerateParticipantID())
	return RequestCall[Invitations](ctx, c, http.MethodPost, callID, "/participants", request)
}

// RemoveParticipant ends a participant's session.
func (c *Client) RemoveParticipant(ctx context.Context, callID, participantID string) (CallRecord, error) {
	if err := ValidateID("participant", participantID, wire.MaxSenderSize); err != nil {
		return CallRecord{}, err
	}
	return RequestCall[CallRecord](ctx, c, http.MethodDelete, callID, "/participants/"+participantID, nil)
}

// ListAllCalls concatenates all pages. An empty tenant selects all that the key may see.
func (c *Client) ListAllCalls(ctx context.Context, tenant string) (CallPage, error) {
	all := CallPage{Calls: []CallRecord{}}
	for after := ""; ; {
		page, err := Call[CallPage](ctx, c, http.MethodGet, "/v1/calls?"+url.Values{"after": {after}, "tenant": {tenant}}.Encode(), nil)
		if all.Calls, after = append(all.Calls, page.Calls...), page.Next; err != nil || after == "" {
			return all, err
		}
	}
}

// SetSFUDraining waits until an SFU has no leg left or, if not isDraining, takes calls again.
func (c *Client) SetSFUDraining(ctx context.Context, id string, isDraining bool) (Cluster, error) {
	method, condition := http.MethodDelete, "takes calls"
	if isDraining {
		method, condition = http.MethodPut, "has no leg"
	}
	if err := c.retryChange(ctx, method, "/v1/cluster/sfus/"+url.PathEscape(id)+"/drain", nil); err != nil {
		return Cluster{}, err
	}
	return c.waitForCluster(ctx, fmt.Sprintf("SFU %q %s", id, condition), func(cluster Cluster) bool {
		return slices.ContainsFunc(cluster.SFUs, func(sfu SFU) bool {
			return sfu.ID == id && (sfu.State == RelayDraining) == isDraining && (!isDraining || sfu.LegCount == 0)
		})
	})
}
