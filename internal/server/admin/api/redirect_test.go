package api_test

import (
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/galewright/galewright/internal/server/admin/api"
)

func TestRedirectedCallKeepsItsMethodOrFails(t *testing.T) {
	target := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		api.WriteJSON(writer, http.StatusOK, request.Method)
	}))
	defer target.Close()
	for status, keepsMethod := range map[int]bool{301: false, 302: false, 303: false, 307: true, 308: true} {
		proxy := httptest.NewServer(http.RedirectHandler(target.URL, status))
		t.Cleanup(proxy.Close)
		client, err := api.NewClient([]string{proxy.URL}, "key", nil)
		require.NoError(t, err)
		for _, method := range []string{http.MethodGet, http.MethodPost, http.MethodPut, http.MethodDelete} {
			received, err := api.Call[string](t.Context(), client, method, "/v1/sessions", nil)
			if keepsMethod || method == http.MethodGet {
				require.NoError(t, err)
				require.Equal(t, method, received)
			} else {
				require.ErrorContains(t, err, target.URL, "%s with status %d", method, status)
			}
		}
	}
}
