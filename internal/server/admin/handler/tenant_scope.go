package handler

import (
	"context"
	"net/http"
	"strings"

	"github.com/galewright/galewright/internal/server/admin/api"
	"github.com/galewright/galewright/internal/server/registry"
	"github.com/galewright/galewright/internal/server/tenant"
	"github.com/galewright/galewright/internal/wire"
	"github.com/galewright/galewright/internal/wire/token"
)

// tenantScope is how a route is confined to the tenant of an API key.
type tenantScope int

const (
	// scopeDenied is that of every route that tenantScopes omits.
	scopeDenied tenantScope = iota
	// scopePathID adds the tenant's prefix to the path value "id", which alone selects what the operation reads or changes.
	scopePathID
	// scopeOperation leaves it to the operation, which calls resolveTenant.
	scopeOperation
)

// tenantScopes lists the only routes that a key of a tenant may use.
var tenantScopes = map[string]tenantScope{
	"POST /v1/sessions": scopeOperation,
	"GET /v1/sessions":  scopeOperation,
	"POST /v1/calls":    scopeOperation,
	"GET /v1/calls":     scopeOperation,
	"GET /v1/freezes":   scopeOperation,

	"GET /v1/sessions/{id}":              scopePathID,
	"DELETE /v1/sessions/{id}":           scopePathID,
	"GET /v1/sessions/{id}/attempts":     scopePathID,
	"GET /v1/sessions/{id}/freezes":      scopePathID,
	"GET /v1/sessions/{id}/transfers":    scopePathID,
	"POST /v1/sessions/{id}/tokens":      scopePathID,
	"GET /v1/calls/{id}":                 scopePathID,
	"DELETE /v1/calls/{id}":              scopePathID,
	"POST /v1/calls/{id}/participants":   scopePathID,
	removalRoute:                         scopePathID,
	"GET /v1/calls/{id}/files":           scopePathID,
	"DELETE /v1/calls/{id}/files":        scopePathID,
	"GET /v1/calls/{id}/files/{file}":    scopePathID,
	"DELETE /v1/calls/{id}/files/{file}": scopePathID,

	"POST /v1/calls/{id}/recording/start": scopePathID,
	"POST /v1/calls/{id}/recording/stop":  scopePathID,
	"GET /v1/calls/{id}/recording":        scopePathID,
	"DELETE /v1/calls/{id}/recording":     scopePathID,
	mediaRoute:                            scopePathID,
}

type keyTenantKey struct{}

// ServeTenant serves a request whose API key belongs to owner.
func (h *Handler) ServeTenant(writer http.ResponseWriter, request *http.Request, owner tenant.Name) {
	h.ServeHTTP(writer, request.WithContext(context.WithValue(request.Context(), keyTenantKey{}, owner)))
}

func getKeyTenant(request *http.Request) tenant.Name {
	owner, _ := request.Context().Value(keyTenantKey{}).(tenant.Name)
	return owner
}

// confineToTenant precedes every operation. It may change the path values of request.
func (h *Handler) confineToTenant(ctx context.Context, request *http.Request) error {
	owner, scope := getKeyTenant(request), tenantScopes[request.Pattern]
	if owner == "" || scope == scopeOperation {
		return nil
	} else if scope == scopeDenied {
		return api.NewError(api.CodeForbidden, "the API key belongs to the tenant %q, and %s needs a key of the whole cluster", owner, request.Pattern)
	}
	id := request.PathValue("id")
	// The ID of a standby or direct leg has no prefix. Such a leg can only be read, by the tenant of its call.
	if wire.IsLegID(id) && request.Method == http.MethodGet && isSessionRoute(request) {
		detail, err := h.config.Node.InspectSession(ctx, id)
		if err == nil && owner.OwnsID(detail.State.CallId) {
			return nil
		} else if err != nil && classifyError(err).Code != api.CodeNotFound {
			return err
		}
	}
	request.SetPathValue("id", owner.QualifyID(id))
	return token.ValidateSessionID(request.PathValue("id"))
}

func isSessionRoute(request *http.Request) bool {
	return strings.Contains(request.Pattern, " /v1/sessions/")
}

// resolveTenant returns the tenant of the API key or, for a key of the whole cluster, the requested one, which may be "".
func resolveTenant(request *http.Request, requested string) (tenant.Name, error) {
	owner := getKeyTenant(request)
	if requested == "" {
		return owner, nil
	}
	name, err := tenant.ParseName(requested)
	if err != nil {
		return "", api.NewError(api.CodeInvalidArgument, "%v", err)
	} else if owner != "" && name != owner {
		return "", api.NewError(api.CodeForbidden, "the tenant is %q, and the API key belongs to %q", name, owner)
	}
	return name, nil
}

// resolveTenantFilter is resolveTenant for the query of a listing.
func (h *Handler) resolveTenantFilter(request *http.Request) (tenant.Name, error) {
	owner, err := resolveTenant(request, request.URL.Query().Get("tenant"))
	// The shard leaders of an earlier release would ignore the filter.
	if owner != "" && !registry.SupportsCalls(h.config.Node.GetReplication().GetStatus().FormatVersion) {
		return "", api.NewError(api.CodeUnavailable, "the listings of a tenant need registry format 5; upgrade every signaling node")
	}
	return owner, err
}

// newIDGenerator returns a function that generates random IDs of owner.
func newIDGenerator(owner tenant.Name) func() string {
	return func() string { return owner.QualifyID(api.GenerateSessionID()) }
}
