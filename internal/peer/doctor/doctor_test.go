package doctor

import (
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/galewright/galewright/internal/harness/testsupport"
	"github.com/galewright/galewright/internal/platform/clock"
	"github.com/galewright/galewright/internal/platform/network"
	"github.com/galewright/galewright/internal/wire"
)

func serveEndpoints(t *testing.T, endpoints wire.Endpoints) (nodeURL string) {
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
		_ = json.NewEncoder(writer).Encode(endpoints)
	}))
	t.Cleanup(server.Close)
	return strings.Replace(server.URL, "http", "ws", 1)
}

func TestRelayIsCheckedAlthoughTheFirstNodeHasNone(t *testing.T) {
	relayAddress := testsupport.ReserveAddress(t)
	relayURL := "turn:" + relayAddress + "?transport=tcp"
	otherURL := serveEndpoints(t, wire.Endpoints{Relays: []wire.RelayEndpoint{{URLs: []string{relayURL}}}})
	report := Run(t.Context(), Config{
		URLs:   []string{serveEndpoints(t, wire.Endpoints{NodeURLs: []string{otherURL}})},
		Access: network.NewAccess(&network.Host{}, clock.NewSystem()), StepTimeout: 5 * time.Second,
	})
	require.True(t, slices.ContainsFunc(report.Checks, func(check Check) bool { return check.Target == relayAddress }), "%+v", report.Checks)
}
