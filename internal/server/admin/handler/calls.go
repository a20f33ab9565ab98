package handler

import (
	"cmp"
	"context"
	"net/http"
	"slices"
	"strings"
	"unicode"

	"github.com/galewright/galewright/internal/server/admin/api"
	"github.com/galewright/galewright/internal/server/registry"
	"github.com/galewright/galewright/internal/server/registry/sessionindex"
	"github.com/galewright/galewright/internal/server/signaling"
	"github.com/galewright/galewright/internal/server/tenant"
	"github.com/galewright/galewright/internal/wire"
	"github.com/galewright/galewright/internal/wire/token"
)

// callPageSize keeps each shard's part of a page below a megabyte.
const callPageSize = 100

const (
	removalRoute = "DELETE /v1/calls/{id}/participants/{participant}"
	mediaRoute   = "GET /v1/calls/{id}/recording/{revision}/{name}"
)

func (h *Handler) createCall(request *http.Request) (any, error) {
	body, err := decodeBody[api.CreateCallRequest](request)
	if err != nil {
		return nil, err
	}
	if body.Recording {
		body.Topology = cmp.Or(body.Topology, "sfu")
	}
	topology := registry.Topology(registry.Topology_value["TOPOLOGY_"+strings.ToUpper(cmp.Or(body.Topology, "direct"))])
	if topology == registry.Topology_NO_TOPOLOGY || len(body.Participants) == 0 {
		return nil, api.NewError(api.CodeInvalidArgument, "the topology is %q with %d participants, expected direct or sfu, or auto for both, with at least one",
			body.Topology, len(body.Participants))
	}
	owner, err := resolveTenant(request, body.Tenant)
	if err != nil {
		return nil, err
	}
	change := &registry.CallChange{CallId: owner.QualifyID(body.ID), Create: &registry.Call{Topology: topology}}
	if body.Recording {
		change.SetRecording = new(true)
	}
	if body.Region != "" {
		if change.Create.Region, err = wire.ParseRegion(body.Region); err != nil {
			return nil, api.NewError(api.CodeInvalidArgument, "the region is %q, %v", body.Region, err)
		}
	}
	if body.ID == "" {
		// A region may have SFUs and no signaling node.
		change.CallId, _ = h.config.Node.ChooseSessionID(change.Create.Region, newIDGenerator(owner))
	}
	for index := range body.Participants {
		participant, err := h.parseParticipant(request.Context(), &body.Participants[index], body.TokenLifetimeSeconds)
		if err != nil {
			return nil, err
		}
		change.Create.Participants = append(change.Create.Participants, participant)
	}
	var invitations any
	err = h.callLimiter.createWithinLimit(request.Context(), sessionindex.FormatCallKey(change.CallId), func() (err error) {
		invitations, err = h.inviteParticipants(request.Context(), change, body.Participants, body.TokenLifetimeSeconds)
		return err
	})
	return invitations, err
}

func (h *Handler) addParticipant(request *http.Request) (any, error) {
	body, err := decodeBody[api.AddParticipantRequest](request)
	if err != nil {
		return nil, err
	}
	change := &registry.CallChange{CallId: request.PathValue("id")}
	if change.AddParticipant, err = h.parseParticipant(request.Context(), &body.NewParticipant, body.TokenLifetimeSeconds); err != nil {
		return nil, err
	}
	return h.inviteParticipants(request.Context(), change, []api.NewParticipant{body.NewParticipant}, body.TokenLifetimeSeconds)
}

// parseParticipant gives requested an ID if it has none.
func (h *Handler) parseParticipant(ctx context.Context, requested *api.NewParticipant, lifetime *int64) (*registry.CallParticipant, error) {
	requested.ID = cmp.Or(requested.ID, api.GenerateParticipantID())
	participant := &registry.CallParticipant{
		Id: requested.ID, Name: strings.TrimSpace(requested.Name), Role: wire.Role(wire.Role_value[strings.ToUpper(requested.Role)]),
		SessionId: "unassigned",
	}
	isControl := func(character rune) bool {
		return unicode.In(character, unicode.Cc, unicode.Bidi_Control, unicode.Zl, unicode.Zp)
	}
	if participant.Name == "" || len(participant.Name) > api.MaxNameBytes || strings.ContainsFunc(participant.Name, isControl) {
		return nil, api.NewError(api.CodeInvalidArgument, "the name is %.140q, expected 1 to %d bytes without control characters",
			requested.Name, api.MaxNameBytes)
	}
	if participant.Role == wire.Role_NO_ROLE {
		return nil, api.NewError(api.CodeInvalidArgument, "the role is %.140q, expected field or expert", requested.Role)
	}
	// A trial token comes first, so that an invalid lifetime or site changes nothing.
	if _, err := h.issueParticipantToken(ctx, participant, requested.Site, lifetime); err != nil {
		return nil, err
	}
	participant.SessionId = ""
	return participant, api.ValidateID("participant", participant.Id, wire.MaxSenderSize)
}

func (h *Handler) issueParticipantToken(ctx context.Context, participant *registry.CallParticipant, site string, lifetime *int64) (api.Token, error) {
	role := token.Role(api.FormatEnum(participant.Role))
	return h.issueToken(ctx, token.Claims{SessionID: participant.SessionId, Role: role, Subject: participant.Name, Site: site}, lifetime)
}

// inviteParticipants commits change, and issues a token for each of invited who is in the call.
func (h *Handler) inviteParticipants(ctx context.Context, change *registry.CallChange, invited []api.NewParticipant, lifetime *int64) (any, error) {
	detail, err := h.changeCall(ctx, change)
	if err != nil {
		return nil, err
	}
	invitations := api.Invitations{Call: convertCall(detail), Tokens: map[string]api.Token{}}
	invitations.RegionalURLs = append([]string{}, h.config.Node.ListTaggedURLs()...)
	invitations.URLs = wire.RemoveRegionTags(invitations.RegionalURLs)
	for _, requested := range invited {
		if participant := detail.Call.FindParticipant(requested.ID); participant != nil && !participant.HasLeft() {
			if invitations.Tokens[participant.Id], err = h.issueParticipantToken(ctx, participant, requested.Site, lifetime); err != nil {
				return nil, err
			}
		}
	}
	return invitations, nil
}

func (h *Handler) changeCall(ctx context.Context, change *registry.CallChange) (*signaling.CallDetail, error) {
	if err := api.ValidateID("call", change.CallId, api.MaxCallIDBytes); err != nil {
		return nil, err
	}
	return h.config.Node.ChangeCall(ctx, change)
}

func (h *Handler) removeParticipant(request *http.Request) (any, error) {
	id := request.PathValue("participant")
	if err := api.ValidateID("participant", id, wire.MaxSenderSize); err != nil {
		return nil, err
	}
	detail, err := h.changeCall(request.Context(), &registry.CallChange{CallId: request.PathValue("id"), RemoveParticipant: id})
	if err != nil {
		return nil, err
	}
	if detail.Call.FindParticipant(id) == nil {
		return nil, api.NewError(api.CodeNotFound, "the call has no participant with the ID %q", id)
	}
	return convertCall(detail), nil
}

func (h *Handler) endCall(request *http.Request) (any, error) {
	detail, err := h.changeCall(request.Context(), &registry.CallChange{CallId: request.PathValue("id"), End: true})
	if err != nil {
		return nil, err
	}
	return convertCall(detail), nil
}

func (h *Handler) setRecording(request *http.Request) (any, error) {
	isRecording := strings.HasSuffix(request.Pattern, "/start")
	detail, err := h.changeCall(request.Context(), &registry.CallChange{CallId: request.PathValue("id"), SetRecording: &isRecording})
	if err != nil {
		return nil, err
	}
	return convertCall(detail), nil
}

func (h *Handler) inspectCall(request *http.Request) (any, error) {
	if err := api.ValidateID("call", request.PathValue("id"), api.MaxCallIDBytes); err != nil {
		return nil, err
	}
	detail, err := h.config.Node.InspectCall(request.Context(), request.PathValue("id"))
	if err != nil {
		return nil, err
	}
	return convertCall(detail), nil
}

func (h *Handler) listCalls(request *http.Request) (any, error) {
	owner, err := h.resolveTenantFilter(request)
	if err != nil {
		return nil, err
	}
	details, hasMore, err := h.config.Node.ListCalls(request.Context(), owner, request.URL.Query().Get("after"), callPageSize)
	page := api.CallPage{Calls: mapSlice(details, convertCall)}
	if hasMore {
		page.Next = page.Calls[len(page.Calls)-1].ID
	}
	return page, err
}

func convertCall(detail *signaling.CallDetail) api.CallRecord {
	call := detail.Call
	field, _ := call.FindDirectPair()
	converted := api.CallRecord{
		ID: call.Id, Topology: strings.TrimPrefix(api.FormatEnum(call.Topology), "topology_"), Ended: call.HasEnded(),
		EndToEndEncrypted: call.Topology == registry.Topology_TOPOLOGY_DIRECT || field.GetDirectSessionId() != "",
		CreatedAt:         convertTime(call.CreatedAtMs), Tenant: string(tenant.FindOwner(call.Id)),
		Region: call.Region, SFU: call.Sfu.GetSfuId(), StandbySFU: call.StandbySfu.GetSfuId(),
		Participants: mapSlice(call.Participants, api.ConvertParticipant),
		Recording:    call.IsRecording(), HasRecording: len(call.RecordingPeriods) > 0,
	}
	for index, session := range detail.Sessions {
		converted.Participants[index].Status, converted.Participants[index].Reason = api.FormatEnum(session.Status), api.FormatEnum(session.Reason)
	}
	return converted
}

func (h *Handler) delegateToFiles(request *http.Request) (any, error) {
	return h.config.Node.GetFiles().SelectOperatorHandler(request), nil
}

func (h *Handler) delegateToRecordings(request *http.Request) (any, error) {
	return h.config.Node.GetFiles().SelectRecordingHandler(request), nil
}

func (h *Handler) listSFUs() []api.SFU {
	return mapSlice(h.config.Node.GetSFUPool().ListSFUs(), api.ConvertSFU)
}

func (h *Handler) setSFUDraining(request *http.Request) (any, error) {
	id, isDraining := request.PathValue("id"), request.Method == http.MethodPut
	if !slices.ContainsFunc(h.listSFUs(), func(sfu api.SFU) bool { return sfu.ID == id }) {
		return nil, api.NewError(api.CodeNotFound, "no SFU with the ID %q has connected to node %d", id, h.config.NodeID)
	}
	ctx, cancel := context.WithTimeout(request.Context(), drainReportTimeout)
	defer cancel()
	return emptyResponse(http.StatusAccepted), h.config.Node.GetSFUPool().SetDraining(ctx, id, isDraining)
}
