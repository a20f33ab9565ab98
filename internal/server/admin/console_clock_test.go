package admin_test

import (
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"sync/atomic"
	"testing"
	"time"

	"github.com/chromedp/chromedp"
	"github.com/stretchr/testify/require"

	"github.com/galewright/galewright/internal/server/admin"
	"github.com/galewright/galewright/internal/server/admin/api"
)

func TestConsoleShowsCurrentCountsAfterTheClockIsSetBack(t *testing.T) {
	p := openPage(t)
	nodeURL, err := url.Parse(startFixture(t, 1, admin.Config{}).adminURLs[1])
	require.NoError(t, err)
	var sample atomic.Pointer[api.Sample]
	routes := http.NewServeMux()
	routes.Handle("/", httputil.NewSingleHostReverseProxy(nodeURL))
	routes.HandleFunc("/v1/cluster/history", func(writer http.ResponseWriter, request *http.Request) {
		history := api.History{Samples: []api.Sample{*sample.Load()}}
		if after, _ := time.Parse(time.RFC3339, request.FormValue("after")); !history.Samples[0].Time.After(after) {
			history.Samples = history.Samples[:0]
		}
		api.WriteJSON(writer, http.StatusOK, history)
	})
	server := httptest.NewServer(routes)
	defer server.Close()

	now := time.Now().Truncate(time.Millisecond).UTC()
	sample.Store(&api.Sample{Time: now.Add(10 * time.Minute), Sessions: map[string]uint64{"healthy": 3}, AdmissionQueue: map[string]uint64{}})
	p.runUntilText("healthy\n3", chromedp.Navigate(server.URL+"/#key="+apiKey))
	sample.Store(&api.Sample{Time: now, Sessions: map[string]uint64{"degraded": 3}, AdmissionQueue: map[string]uint64{}})
	p.runUntilText("degraded\n3")
}
