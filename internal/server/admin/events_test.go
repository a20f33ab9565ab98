package admin_test

import (
	"encoding/json"
	"io"
	"log/slog"
	"maps"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	standardwebhooks "github.com/standard-webhooks/standard-webhooks/libraries/go"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/galewright/galewright/internal/harness/registrytest"
	"github.com/galewright/galewright/internal/harness/testsupport"
	"github.com/galewright/galewright/internal/server/admin"
	"github.com/galewright/galewright/internal/server/admin/api"
	"github.com/galewright/galewright/internal/server/admin/webhook"
	"github.com/galewright/galewright/internal/wire"
)

// receiver is a webhook endpoint that verifies each request's schema and its signature under both secrets.
type receiver struct {
	url          string
	secrets      []string
	isFailing    atomic.Bool
	requestCount atomic.Int64

	// mutex protects bodies, which maps the response status and then the event ID to the request's body.
	mutex  sync.Mutex
	bodies map[int]map[string]string
}

func startReceiver(t testing.TB) *receiver {
	r := &receiver{
		secrets: []string{webhook.GenerateSecret(), webhook.GenerateSecret()},
		bodies:  map[int]map[string]string{200: {}, 500: {}},
	}
	schema := loadSpecification(t).Components.Schemas["Event"].Value
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		body, err := io.ReadAll(request.Body)
		if err != nil {
			return // The sending node was stopped.
		}
		for _, secret := range r.secrets {
			verifier, err := standardwebhooks.NewWebhook(secret)
			assert.NoError(t, err)
			assert.NoError(t, verifier.Verify(body, request.Header))
		}
		var document any
		assert.NoError(t, json.Unmarshal(body, &document))
		assert.NoError(t, schema.VisitJSON(document))
		r.requestCount.Add(1)
		status := 200
		if r.isFailing.Load() {
			status = 500
		}
		r.mutex.Lock()
		defer r.mutex.Unlock()
		r.bodies[status][request.Header.Get("webhook-id")] = string(body)
		writer.WriteHeader(status)
	}))
	t.Cleanup(server.Close)
	r.url = server.URL
	return r
}

func (r *receiver) buildConfig() admin.Config {
	return admin.Config{WebhookURL: r.url, Secrets: admin.Secrets{WebhookSecrets: r.secrets}}
}

func (r *receiver) copyBodies(status int) map[string]string {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return maps.Clone(r.bodies[status])
}

// indexAcceptedEvents returns the accepted events by type.
func (r *receiver) indexAcceptedEvents(t *testing.T) map[string]api.EventData {
	events := map[string]api.EventData{}
	for id, body := range r.copyBodies(200) {
		var event api.Event
		require.NoError(t, json.Unmarshal([]byte(body), &event))
		require.Equal(t, id, event.ID)
		events[event.Type] = event.Data
	}
	return events
}

func TestUndeliveredEventsSurviveLeaderFailoverUnchanged(t *testing.T) {
	t.Parallel()
	endpoint := startReceiver(t)
	endpoint.isFailing.Store(true)
	f := startFixture(t, 3, endpoint.buildConfig())
	f.startRelay("relay-1")
	_, expert := f.joinWithHistory("s")
	expert.Call(registrytest.NewChanges(registrytest.NewSave(7, 0, registrytest.ChunkCount)))
	for _, state := range []wire.TransferState{
		wire.TransferState_TRANSFER_FINALIZING, wire.TransferState_TRANSFER_COMPLETED,
	} {
		expert.Call(registrytest.NewChanges(&wire.TransferChange{Id: 7, State: state}))
	}
	_, err := f.GetNode(1).EndSession(t.Context(), "s")
	require.NoError(t, err)
	testsupport.WaitUntil(t, "five events were refused", func() bool { return len(endpoint.copyBodies(500)) == 5 })

	leader := f.WaitForLeader(1, "s")
	f.servers[leader].Close()
	require.NoError(t, f.GetNode(leader).Close())
	endpoint.isFailing.Store(false)
	testsupport.WaitUntil(t, "five events were accepted", func() bool { return len(endpoint.copyBodies(200)) == 5 })
	require.Equal(t, endpoint.copyBodies(500), endpoint.copyBodies(200))
	events := endpoint.indexAcceptedEvents(t)
	usage := events["session.ended"].Usage
	require.EqualValues(t, 2, usage.JoinCount)
	require.Equal(
		t, api.EventData{SessionID: "s", Sequence: 5, Epoch: 4, Reason: "operator_ended", Usage: usage}, events["session.ended"],
	)
	require.Equal(t, "active", events["transfer.offered"].Transfer.State)
	require.Equal(t, markupText, events["transfer.failed"].Transfer.Failure)
	require.EqualValues(t, registrytest.ChunkCount*wire.ChunkSize, events["transfer.completed"].Transfer.SavedBytes)

	testsupport.WaitUntil(t, "the new leader has emptied the outbox", func() bool {
		outboxes, _ := f.GetNode(f.WaitForLeader(leader%3+1, "s")).ListOutboxes(t.Context())
		for _, outbox := range outboxes {
			if outbox.LastSequence == 5 {
				return len(outbox.Events) == 0
			}
		}
		return false
	})
}

func TestDegradationAndRecoveryAreDeliveredAndLogged(t *testing.T) {
	t.Parallel()
	logFile, err := os.Create(filepath.Join(t.TempDir(), "log"))
	require.NoError(t, err)
	defer logFile.Close()
	endpoint := startReceiver(t)
	config := endpoint.buildConfig()
	config.Logger = slog.New(slog.NewTextHandler(logFile, nil))
	field, expert := startFixture(t, 1, config).JoinSession("s", 1, 1)

	sendReports(wire.Status_DEGRADED, wire.Reason_VIDEO_STALLED, expert)
	testsupport.WaitUntil(t, "the degradation is delivered", func() bool { return len(endpoint.copyBodies(200)) == 1 })
	sendReports(wire.Status_HEALTHY, wire.Reason_FRESH_EVIDENCE, field, expert)
	testsupport.WaitUntil(t, "the recovery is delivered", func() bool { return len(endpoint.copyBodies(200)) == 2 })
	require.Equal(t, map[string]api.EventData{
		"session.degraded":  {SessionID: "s", Sequence: 1, Epoch: 1, Reason: "video_stalled"},
		"session.recovered": {SessionID: "s", Sequence: 2, Epoch: 1},
	}, endpoint.indexAcceptedEvents(t))
	testsupport.WaitUntil(t, "the recovery is logged", func() bool {
		content, _ := os.ReadFile(logFile.Name())
		return strings.Contains(string(content), "session=s epoch=1 status=healthy previous_status=degraded")
	})
}

// BenchmarkEventBurstWithNodeFailure ends 8,000 sessions, stops a node halfway, and waits for every event.
func BenchmarkEventBurstWithNodeFailure(b *testing.B) {
	const sessionCount = 8000
	for b.Loop() {
		b.StopTimer()
		endpoint := startReceiver(b)
		f := startFixture(b, fullNodeCount, endpoint.buildConfig())
		f.changeSessions(0, sessionCount, f.GetNode(1).CreateSession)
		b.StartTimer()
		f.changeSessions(0, sessionCount/2, f.GetNode(1).EndSession)
		f.servers[2].Close()
		require.NoError(b, f.GetNode(2).Close())
		f.changeSessions(sessionCount/2, sessionCount, f.GetNode(1).EndSession)
		testsupport.WaitUntil(
			b, "every event was accepted", func() bool { return len(endpoint.copyBodies(200)) == sessionCount },
		)
		b.ReportMetric(float64(endpoint.requestCount.Load()-sessionCount), "duplicates")
	}
}
