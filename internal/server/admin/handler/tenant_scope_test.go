package handler

import (
	"context"
	"log/slog"
	"maps"
	"net/http"
	"net/http/httptest"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/galewright/galewright/internal/server/tenant"
)

func TestEveryRouteIsRefusedOrConfinedForAKeyOfATenant(t *testing.T) {
	require.Subset(t, slices.Collect(maps.Keys(routes)), slices.Collect(maps.Keys(tenantScopes)))
	handler := New(Config{Logger: slog.New(slog.DiscardHandler)})
	for _, pattern := range append(slices.Collect(maps.Keys(routes)), "GET /v1/calls/{id}/added-later") {
		var receivedIDs []string
		var mux http.ServeMux
		mux.HandleFunc(pattern, func(writer http.ResponseWriter, request *http.Request) {
			handler.serveOperation(writer, request, func(_ *Handler, request *http.Request) (any, error) {
				receivedIDs = append(receivedIDs, request.PathValue("id"))
				return emptyResponse(http.StatusAccepted), nil
			})
		})
		sendRequest := func(id string) int {
			method, path, _ := strings.Cut(regexp.MustCompile(`\{.*?\}`).ReplaceAllString(pattern, id), " ")
			ctx, response := context.WithValue(t.Context(), keyTenantKey{}, tenant.Name("acme")), httptest.NewRecorder()
			mux.ServeHTTP(response, httptest.NewRequestWithContext(ctx, method, path, nil))
			return response.Code
		}
		switch status := sendRequest("globex__7"); tenantScopes[pattern] {
		case scopeDenied:
			require.Equal(t, http.StatusForbidden, status, pattern)
			require.Empty(t, receivedIDs, pattern)
		case scopePathID:
			require.Regexp(t, `^[A-Z]+ /v1/(sessions|calls)/\{id\}`, pattern)
			require.Equal(t, http.StatusBadRequest, sendRequest("7%2F..%2Fglobex__7"), pattern)
			require.Equal(t, []string{"acme__globex__7"}, receivedIDs, pattern)
		case scopeOperation:
			require.NotContains(t, pattern, "{", "a path value would reach the operation unchecked")
		}
	}
}
