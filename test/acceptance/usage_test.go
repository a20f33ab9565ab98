package acceptance

import (
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/galewright/galewright/client"
	"github.com/galewright/galewright/internal/harness/localcluster"
	"github.com/galewright/galewright/internal/server/admin/api"
	"github.com/galewright/galewright/internal/wire"
)

// startUsageReceiver returns the URL of a webhook endpoint that stores each usage in received.
func startUsageReceiver(t *testing.T, received *atomic.Pointer[api.Usage]) string {
	endpoint := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, request *http.Request) {
		var event api.Event
		if json.NewDecoder(request.Body).Decode(&event) == nil && event.Data.Usage != nil {
			received.Store(event.Data.Usage)
		}
	}))
	t.Cleanup(endpoint.Close)
	return endpoint.URL
}

func TestRelayedCallGetsThePathLimitAndReportsItsBytes(t *testing.T) {
	t.Parallel()
	var received atomic.Pointer[api.Usage]
	cluster := startCluster(t, localcluster.Settings{WebhookURL: startUsageReceiver(t, &received), RelayPathMbps: 1.5})
	c := connectCall(t, callOptions{cluster: cluster, prepareInstance: blockDirectRoute})
	c.waitForHealthyPath(client.PathRelay)
	for _, path := range c.inspectSession().State.Grant.Paths {
		if path.Kind == wire.PathKind_RELAY {
			require.EqualValues(t, 1_500_000, path.MaxRate)
		}
	}
	c.field.sendFile("scan.bin", smallFileSize).waitForCompletion()
	fileCount := 0
	waitUntil(t, "a commit has included the file's bytes", func() bool {
		// The relay's totals are stored only with other changes.
		fileCount++
		c.field.sendFile(fmt.Sprint("note-", fileCount), 1000).waitForCompletion()
		return c.inspectSession().State.Meter.GetUsage().GetNoDirectPathBytes() > smallFileSize
	})
	require.NoError(t, c.field.Leave())

	waitUntil(t, "the usage is delivered", func() bool { return received.Load() != nil })
	usage := received.Load()
	require.EqualValues(t, 2, usage.JoinCount)
	require.Greater(t, usage.RelayedBytes.NoDirectPath, uint64(smallFileSize))
	require.Zero(t, usage.RelayedBytes.DirectPathFailed)
	waitUntil(t, "the relays have counted at least those bytes", func() bool {
		return sumStats(t, cluster.Relays, func(stats localcluster.Stats) int64 { return stats.SentBytes }) >= int64(usage.RelayedBytes.Total)
	})
}
