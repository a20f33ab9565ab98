package httpclient_test

import (
	"net/http"
	"net/http/httptest"
	"net/netip"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/galewright/galewright/internal/platform/clock"
	"github.com/galewright/galewright/internal/platform/network"
	"github.com/galewright/galewright/internal/platform/network/httpclient"
)

func TestRedirectIsNotFollowed(t *testing.T) {
	target := httptest.NewServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) {
		t.Error("the redirect's target received a request")
	}))
	defer target.Close()
	node := httptest.NewServer(http.RedirectHandler(target.URL, http.StatusFound))
	defer node.Close()

	client := httpclient.New(t.Context(), network.NewAccess(network.Host{}, clock.NewSystem()), netip.Addr{}, nil, nil)
	request, err := http.NewRequestWithContext(t.Context(), http.MethodGet, node.URL, http.NoBody)
	require.NoError(t, err)
	response, err := client.Do(request)
	require.NoError(t, err)
	require.NoError(t, response.Body.Close())
	require.Equal(t, http.StatusFound, response.StatusCode)
}
