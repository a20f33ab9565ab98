package handler

import (
	"encoding/json"
	"maps"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/getkin/kin-openapi/openapi3"
	"github.com/stretchr/testify/require"

	"github.com/galewright/galewright/internal/server/admin/api"
	"github.com/galewright/galewright/internal/server/replication"
	"github.com/galewright/galewright/internal/server/replication/core"
	"github.com/galewright/galewright/internal/server/signaling"
	"github.com/galewright/galewright/internal/server/signaling/nodewire"
)

func TestRoutesAreExactlyThoseOfTheOpenAPIFile(t *testing.T) {
	specification, err := openapi3.NewLoader().LoadFromData(api.OpenAPI)
	require.NoError(t, err)
	var documented []string
	for path, item := range specification.Paths.Map() {
		for method := range item.Operations() {
			documented = append(documented, method+" "+path)
		}
	}
	require.ElementsMatch(t, documented, slices.Collect(maps.Keys(routes)))
}

func TestRequestBeyondTheConcurrencyLimitGetsRetryAfter(t *testing.T) {
	handler, response := New(Config{}), httptest.NewRecorder()
	for range maxConcurrentRequestCount {
		handler.requestSlots <- struct{}{}
	}
	handler.ServeHTTP(response, httptest.NewRequest(http.MethodGet, "/v1/sessions", nil))
	require.Equal(t, http.StatusTooManyRequests, response.Code)
	require.Equal(t, "1", response.Header().Get("Retry-After"))
}

func TestHistoryIsBoundedAndIgnoresCounterGaps(t *testing.T) {
	var recorded history
	now := time.Now()
	addSample := func(stats *nodewire.LeaderStats) api.Sample {
		now = now.Add(2 * time.Second)
		cluster := replication.Status{Members: []replication.Member{{ID: 1}}, Shards: make([]core.ShardStatus, 3)}
		recorded.addSample(now, cluster, []*signaling.Stats{{Leader: stats}})
		return recorded.listSamplesAfter(now.Add(-time.Second))[0]
	}
	require.Zero(t, addSample(&nodewire.LeaderStats{Admissions: 1000}).AdmissionRate)
	require.EqualValues(t, 400, addSample(&nodewire.LeaderStats{Admissions: 1800}).AdmissionRate)
	require.Zero(t, addSample(&nodewire.LeaderStats{Admissions: 10}).AdmissionRate)
	require.Equal(t, 2, addSample(&nodewire.LeaderStats{LedShards: []uint32{1}}).MissingShardCount)
	require.Equal(t, 1, addSample(nil).MissingNodeCount)
	require.Zero(t, addSample(&nodewire.LeaderStats{Admissions: 1600}).AdmissionRate)
	for range maxSampleCount {
		addSample(nil)
	}
	require.Len(t, recorded.listSamplesAfter(time.Time{}), maxSampleCount)
}

func FuzzDecodeBody(f *testing.F) {
	for _, seed := range []string{"", "\ufeff{}", "{\"id\": \"a\"}", "{}}", "null"} {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, body string) {
		_, err := decodeBody[api.CreateSessionRequest](
			httptest.NewRequest(http.MethodPost, "/", strings.NewReader(body)),
		)
		if content := strings.TrimSpace(strings.TrimPrefix(body, "\ufeff")); err != nil {
			require.Equal(t, api.CodeInvalidArgument, classifyError(err).Code)
		} else if content != "" {
			require.True(t, json.Valid([]byte(content)))
		}
	})
}
