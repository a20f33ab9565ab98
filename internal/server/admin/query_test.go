package admin_test

import (
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/galewright/galewright/internal/server/admin"
)

func TestMalformedFilterIsRefusedInsteadOfIgnored(t *testing.T) {
	url := startFixture(t, 1, admin.Config{}).adminURLs[1] + "/v1/sessions?"
	for query, expected := range map[string]int{
		"subject=acme;jo": http.StatusBadRequest, "search=50%": http.StatusBadRequest, "subject=acme%3Bjo": http.StatusOK,
	} {
		require.Equal(t, expected, sendRequest(t, http.MethodGet, url+query, apiKey, "").status, query)
	}
}
