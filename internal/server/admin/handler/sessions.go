package handler

import (
	"cmp"
	"context"
	"math"
	"net/http"
	"net/url"
	"strconv"
	"strings"
	"time"

	"github.com/galewright/galewright/internal/server/admin/api"
	"github.com/galewright/galewright/internal/server/registry"
	"github.com/galewright/galewright/internal/server/registry/sessionindex"
	"github.com/galewright/galewright/internal/server/signaling"
	"github.com/galewright/galewright/internal/wire"
	"github.com/galewright/galewright/internal/wire/token"
)

// maxTokenLifetimeSeconds is 30 days. A retired signing key must be kept for that long at most.
const maxTokenLifetimeSeconds = 30 * api.DefaultTokenLifetimeSeconds

func (h *Handler) createSession(request *http.Request) (any, error) {
	body, err := decodeBody[api.CreateSessionRequest](request)
	if err != nil {
		return nil, err
	}
	owner, err := resolveTenant(request, body.Tenant)
	if err != nil {
		return nil, err
	}
	id, err := h.chooseSessionID(body, owner)
	if err != nil {
		return nil, err
	}
	created := api.CreatedSession{RegionalURLs: append([]string{}, h.config.Node.ListTaggedURLs()...)}
	created.URLs = wire.RemoveRegionTags(created.RegionalURLs)
	// Tokens come first, so that an invalid lifetime creates nothing.
	lifetime := body.TokenLifetimeSeconds
	field := token.Claims{SessionID: id, Role: token.RoleField, Subject: body.FieldSubject, Site: body.Site}
	if created.FieldToken, err = h.issueToken(request.Context(), field, lifetime); err != nil {
		return nil, err
	}
	expert := token.Claims{SessionID: id, Role: token.RoleExpert, Subject: body.ExpertSubject}
	if created.ExpertToken, err = h.issueToken(request.Context(), expert, lifetime); err != nil {
		return nil, err
	}
	err = h.callLimiter.createWithinLimit(request.Context(), id, func() error {
		detail, err := h.config.Node.CreateInvitedSession(request.Context(), id, buildInvitation(body))
		if err == nil {
			created.Session = convertSummary(detail.Summary)
		}
		return err
	})
	return created, err
}

// buildInvitation returns nil if request names nobody and no site.
func buildInvitation(request api.CreateSessionRequest) *registry.Invitation {
	if cmp.Or(request.FieldSubject, request.ExpertSubject, request.Site) == "" {
		return nil
	}
	return &registry.Invitation{FieldSubject: request.FieldSubject, ExpertSubject: request.ExpertSubject, Site: request.Site}
}

// createToken does not need the registry, so peers can renew tokens while their shard is unavailable.
func (h *Handler) createToken(request *http.Request) (any, error) {
	body, err := decodeBody[api.TokenRequest](request)
	if err != nil {
		return nil, err
	}
	role := token.Role(strings.ToLower(body.Role))
	claims := token.Claims{SessionID: request.PathValue("id"), Role: role, Subject: body.Subject, Site: body.Site}
	issued, err := h.issueToken(request.Context(), claims, body.LifetimeSeconds)
	if err != nil {
		return nil, err
	}
	return issued, h.createLimitedSession(request.Context(), claims.SessionID)
}

func (h *Handler) issueToken(ctx context.Context, claims token.Claims, requestedSeconds *int64) (api.Token, error) {
	seconds := *cmp.Or(requestedSeconds, new(int64(api.DefaultTokenLifetimeSeconds)))
	if seconds < 1 || seconds > maxTokenLifetimeSeconds {
		return api.Token{}, api.NewError(
			api.CodeInvalidArgument, "the token lifetime is %d s, expected 1 to %d", seconds, maxTokenLifetimeSeconds,
		)
	}
	for name, value := range map[string]string{"subject": claims.Subject, "site": claims.Site} {
		if len(value) > token.MaxSubjectBytes {
			return api.Token{}, api.NewError(api.CodeInvalidArgument,
				"the %s has %d bytes, limit %d", name, len(value), token.MaxSubjectBytes)
		}
	}
	clusterTime, err := h.config.Node.WaitForClusterTime(ctx)
	if err != nil {
		return api.Token{}, err
	}
	now, lifetime := clusterTime.UTC().Truncate(time.Second), time.Duration(seconds)*time.Second
	claims.IssuedAt, claims.ExpiresAt, claims.IsFromCluster = now, now.Add(lifetime), true
	issued, err := h.config.TokenKeys.SignClaims(claims)
	return api.Token{Token: issued, ExpiresAt: now.Add(lifetime)}, err
}

// longestFreezeFormat is the first registry format whose nodes all select and order sessions by more than their latest freeze.
const longestFreezeFormat = 3

func (h *Handler) listSessions(request *http.Request) (any, error) {
	options, err := parseListOptions(request.URL.Query())
	if err != nil {
		return nil, err
	}
	if options.Tenant, err = h.resolveTenantFilter(request); err != nil {
		return nil, err
	}
	usesLongestFreeze := options.MinFreeze > 0 || options.Order == sessionindex.ByLongestFreeze || options.Order == sessionindex.ByTotalFreeze
	if usesLongestFreeze && h.config.Node.GetReplication().GetStatus().FormatVersion < longestFreezeFormat {
		return nil, api.NewError(api.CodeUnavailable, "this filter or order needs registry format %d; upgrade every node", longestFreezeFormat)
	}
	page, err := h.config.Node.ListSessions(request.Context(), options)
	return api.SessionPage{Sessions: mapSlice(page.Sessions, convertSummary), Next: page.Next}, err
}

func parseListOptions(query url.Values) (options signaling.ListOptions, err error) {
	options.After = query.Get("after")
	options.Search, options.Subject = strings.TrimSpace(query.Get("search")), query.Get("subject")
	if text := query.Get("limit"); text != "" {
		if options.Limit, err = strconv.Atoi(text); err != nil || options.Limit == 0 {
			return options, api.NewError(
				api.CodeInvalidArgument, "the limit is %q, expected 1 to %d", text, signaling.MaxPageSize,
			)
		}
	}
	for _, name := range query["status"] {
		status, isKnown := wire.Status_value[strings.ToUpper(name)]
		if !isKnown {
			return options, api.NewError(api.CodeInvalidArgument,
				"the status is %q, expected connecting, healthy, recovering, degraded, absent, paused or ended", name)
		}
		options.Statuses = append(options.Statuses, wire.Status(status))
	}
	err = parseFreezeOptions(query, &options)
	return options, err
}

var sessionOrders = map[string]sessionindex.Order{
	"id": sessionindex.ByID, "latest_freeze": sessionindex.ByLatestFreeze,
	"longest_freeze": sessionindex.ByLongestFreeze, "total_freeze": sessionindex.ByTotalFreeze,
}

func parseFreezeOptions(query url.Values, options *signaling.ListOptions) error {
	name := cmp.Or(query.Get("order"), "id")
	order, isKnown := sessionOrders[name]
	if options.Order = order; !isKnown {
		return api.NewError(api.CodeInvalidArgument,
			"the order is %q, expected id, latest_freeze, longest_freeze or total_freeze", name)
	}
	text := cmp.Or(query.Get("min_freeze_ms"), "0")
	minFreezeMs, err := strconv.ParseUint(text, 10, 32)
	if err != nil {
		return api.NewError(
			api.CodeInvalidArgument, "min_freeze_ms is %q, expected 0 to %d", text, uint32(math.MaxUint32),
		)
	}
	options.MinFreeze = time.Duration(minFreezeMs) * time.Millisecond
	options.FrozenAfter, err = parseTime(query, "frozen_after")
	return err
}

// parseTime returns the zero time if the parameter is absent.
func parseTime(query url.Values, name string) (parsed time.Time, err error) {
	if text := query.Get(name); text != "" && parsed.UnmarshalText([]byte(text)) != nil {
		return parsed, api.NewError(api.CodeInvalidArgument, "%s is %q, expected an RFC 3339 time", name, text)
	}
	return parsed, nil
}

func (h *Handler) inspectSession(request *http.Request) (any, error) { return h.readSession(request) }

func (h *Handler) listAttempts(request *http.Request) (any, error) {
	session, err := h.readSession(request)
	return session.AttemptList, err
}

func (h *Handler) listFreezes(request *http.Request) (any, error) {
	session, err := h.readSession(request)
	return session.FreezeList, err
}

func (h *Handler) listTransfers(request *http.Request) (any, error) {
	session, err := h.readSession(request)
	return session.TransferList, err
}

func (h *Handler) readSession(request *http.Request) (api.Session, error) {
	detail, err := h.config.Node.InspectSession(request.Context(), request.PathValue("id"))
	if err != nil {
		return api.Session{}, err
	}
	return h.markDownRelays(convertSession(detail)), nil
}

func (h *Handler) readRecord(request *http.Request) (any, error) {
	detail, err := h.config.Node.InspectSession(request.Context(), request.PathValue("id"))
	if err != nil {
		return nil, err
	}
	encoded, err := detail.State.MarshalVT()
	return api.Record{Protobuf: encoded}, err
}

func (h *Handler) endSession(request *http.Request) (any, error) {
	detail, err := h.config.Node.EndSession(request.Context(), request.PathValue("id"))
	if err != nil {
		return nil, err
	}
	return convertSession(detail), nil
}
