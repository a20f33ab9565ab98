package admin_test

import (
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/galewright/galewright/internal/harness/testsupport"
	"github.com/galewright/galewright/internal/peer/storage/directorybucket"
	"github.com/galewright/galewright/internal/server/admin"
	"github.com/galewright/galewright/internal/server/admin/api"
	"github.com/galewright/galewright/internal/server/signaling"
	"github.com/galewright/galewright/internal/wire"
	"github.com/galewright/galewright/internal/wire/token"
)

func TestEveryOperationMatchesTheOpenAPIFile(t *testing.T) {
	t.Parallel()
	bucket, err := directorybucket.Open(t.TempDir())
	require.NoError(t, err)
	f := startFixture(t, 4, admin.Config{}, func(node *signaling.Config) { node.Storage.Bucket = bucket })
	relayURL, client := f.startRelay("relay-1"), newValidatingClient(t, f.adminURLs[1])
	checkCreationAndTokens(t, f, client)
	checkSessionHistory(t, f, client)
	checkListing(t, client)
	callOperation[api.FreezeSummary](client, "GET /v1/freezes?minutes=5", "", 200)
	checkDrain(t, client, relayURL)
	checkNodeDrain(t, f, client)
	checkShardBackup(t, client)
	checkFiles(t, client, bucket)
	checkStoredRecording(t, client, bucket)
	checkCalls(t, f, client)
	checkMembership(t, client)
	require.Empty(t, client.untestedOperations)
}

func checkCreationAndTokens(t *testing.T, f *fixture, client *validatingClient) {
	created := callOperation[api.CreatedSession](
		client,
		"POST /v1/sessions",
		`{"id": "a", "token_lifetime_seconds": 600}`,
		200,
	)
	require.Contains(t, created.URLs, f.GetURL(2))
	require.Equal(
		t,
		created.Session,
		callOperation[api.CreatedSession](client, "POST /v1/sessions", `{"id": "a"}`, 200).Session,
	)
	renewed := callOperation[api.Token](
		client,
		"POST /v1/sessions/a/tokens",
		`{"role": "expert", "lifetime_seconds": 600}`,
		200,
	)
	for issued, role := range map[api.Token]token.Role{
		created.FieldToken: token.RoleField, created.ExpertToken: token.RoleExpert, renewed: token.RoleExpert,
	} {
		claims, err := f.Keys.Verify(issued.Token, time.Now())
		require.NoError(t, err)
		require.Equal(
			t, []any{"a", role, 10 * time.Minute},
			[]any{claims.SessionID, claims.Role, claims.ExpiresAt.Sub(claims.IssuedAt)},
		)
		require.True(t, claims.ExpiresAt.Equal(issued.ExpiresAt))
	}
}

func checkSessionHistory(t *testing.T, f *fixture, client *validatingClient) {
	_, expert := f.joinWithHistory("b")
	session := callOperation[api.Session](client, "GET /v1/sessions/b", "", 200)
	require.Contains(
		t, session.Paths,
		api.Path{PathReference: api.PathReference{ID: 2, Kind: "relay", Relay: "relay-1"}, InUse: true, Active: true},
	)
	var steps []string
	for _, attempt := range callOperation[api.AttemptList](client, "GET /v1/sessions/b/attempts", "", 200).Attempts {
		steps = append(steps, attempt.Step+" "+attempt.Outcome+" "+attempt.Evidence)
	}
	require.Equal(t, []string{
		"rejoin recovered new_instance", "wait failed stall_detected",
		"path_restart failed peer_answers_on_signaling", "relay_fallback recovered peer_answers_on_spare_path",
	}, steps)
	transfers := callOperation[api.TransferList](client, "GET /v1/sessions/b/transfers", "", 200).Transfers
	require.Equal(
		t, []any{"active", uint64(3 * wire.ChunkSize), markupText},
		[]any{transfers[0].State, transfers[0].SavedBytes, transfers[1].Failure},
	)
	require.Empty(t, callOperation[api.FreezeList](client, "GET /v1/sessions/a/freezes", "", 200).Freezes)
	record := string(callOperation[api.Record](client, "GET /v1/sessions/b/record", "", 200).Protobuf)
	require.Contains(t, record, "relay-1")
	require.NotContains(t, record, expert.PathConfigs[2].Password)

	ended := callOperation[api.Session](client, "DELETE /v1/sessions/b", "", 200)
	require.Equal(
		t, []string{"ended", "operator_ended", "failed"},
		[]string{ended.Status, ended.Reason, ended.Transfers[0].State},
	)
	callOperation[api.Error](client, "POST /v1/sessions", `{"id": "b"}`, http.StatusConflict)
}

func checkListing(t *testing.T, client *validatingClient) {
	for query, expected := range map[string][]string{
		"limit=1": {"a", "a"}, "after=a": {"b", ""}, "status=ended&status=healthy": {"b", ""},
	} {
		page := callOperation[api.SessionPage](client, "GET /v1/sessions?"+query, "", 200)
		require.Len(t, page.Sessions, 1, query)
		require.Equal(t, expected, []string{page.Sessions[0].ID, page.Next}, query)
	}
	start := time.Now().UTC()
	testsupport.WaitUntil(t, "a sample counts both sessions", func() bool {
		for _, sample := range callOperation[api.History](client,
			"GET /v1/cluster/history?after="+start.Format(time.RFC3339Nano), "", 200).Samples {
			require.True(t, sample.Time.After(start))
			if sample.Sessions["connecting"] == 1 && sample.Sessions["ended"] == 1 {
				return true
			}
		}
		return false
	})
}

func checkDrain(t *testing.T, client *validatingClient, relayURL string) {
	for _, step := range []struct {
		method, state   string
		readinessStatus int
	}{{"PUT", api.RelayDraining, 503}, {"DELETE", api.RelayUp, 200}} {
		callOperation[any](client, step.method+" /v1/cluster/relays/relay-1/drain", "", 202)
		testsupport.WaitUntil(t, "the relay is "+step.state, func() bool {
			return callOperation[api.Cluster](client, "GET /v1/cluster", "", 200).Relays[0].State == step.state
		})
		require.Equal(t, step.readinessStatus, sendRequest(t, "GET", relayURL+"/readyz", "", "").status)
	}
}

func checkMembership(t *testing.T, client *validatingClient) {
	address := callOperation[api.Cluster](client, "GET /v1/cluster", "", 200).Nodes[3].Address
	callOperation[any](client, "DELETE /v1/cluster/nodes/4", "", 204)
	require.Len(t, callOperation[api.Cluster](client, "GET /v1/cluster", "", 200).Nodes, 3)
	require.Contains(
		t, callOperation[api.Error](client, "DELETE /v1/cluster/nodes/3", "", 409).Message, "at least 3 nodes",
	)
	callOperation[any](client, "PUT /v1/cluster/nodes/4", `{"address": "`+address+`"}`, 202)
	require.Len(t, callOperation[api.Cluster](client, "GET /v1/cluster", "", 200).Nodes, 4)
}

func TestBadRequestsNameTheirCauseAndChangeNothing(t *testing.T) {
	t.Parallel()
	client := newValidatingClient(t, startFixture(t, 1, admin.Config{}).adminURLs[1])
	for _, test := range []struct {
		operation, body string
		status          int
		message         string
	}{
		{"POST /v1/sessions", `{"id": "a b"}`, 400, "invalid session ID"},
		{"POST /v1/sessions", `{"name": "a"}`, 400, `unknown field "name"`},
		{"POST /v1/sessions", `{"id": "a"`, 400, "unexpected EOF"},
		{"POST /v1/sessions", `{} {}`, 400, "offset 2"},
		{"POST /v1/sessions", strings.Repeat(" ", 20000), 400, "16384 bytes"},
		{"POST /v1/sessions", `{"token_lifetime_seconds": 0}`, 400, "lifetime is 0 s"},
		{
			"POST /v1/sessions/a/tokens", `{"role": "field", "lifetime_seconds": 9000000000000}`, 400,
			"expected 1 to 2592000",
		},
		{"POST /v1/sessions/a/tokens", `{"role": "viewer"}`, 400, "invalid role"},
		{"GET /v1/sessions?status=frozen", "", 400, `"frozen"`},
		{"GET /v1/sessions?limit=1001", "", 400, "1 to 1000"},
		{"GET /v1/sessions?order=size", "", 400, "expected id, latest_freeze"},
		{"GET /v1/sessions?min_freeze_ms=-1", "", 400, "min_freeze_ms"},
		{"GET /v1/sessions?frozen_after=noon", "", 400, "RFC 3339"},
		{"POST /v1/sessions", `{"field_subject": "` + strings.Repeat("x", 129) + `"}`, 400, "129 bytes"},
		{"PUT /v1/cluster/nodes/1/drain", "", 409, "no other node is ready"},
		{"PUT /v1/cluster/nodes/9/drain", "", 404, "not a member"},
		{"POST /v1/cluster/shards/2/backup", "", 400, "expected 0 to 1"},
		{"PUT /v1/cluster/shards/0/backup", `{"snapshot": "AAAA"}`, 400, "decode snapshot"},
		{"PUT /v1/cluster/shards/0/backup", "", 400, "format"},
		{"GET /v1/sessions/absent", "", 404, "absent"},
		{"DELETE /v1/sessions/absent", "", 404, "absent"},
		{"GET /v1/cluster/history?after=yesterday", "", 400, "RFC 3339"},
		{"PUT /v1/cluster/nodes/0", "", 400, "node ID"},
		{"PUT /v1/cluster/nodes/2", `{"address": "7401"}`, 400, "host:port"},
		{"PUT /v1/cluster/relays/absent/drain", "", 404, "absent"},
	} {
		require.Contains(
			t, callOperation[api.Error](client, test.operation, test.body, test.status).Message, test.message,
		)
	}
	require.Empty(t, callOperation[api.SessionPage](client, "GET /v1/sessions", "", 200).Sessions)
	for _, body := range []string{"", "\ufeff{}\r\n"} {
		require.Equal(t, 200, sendRequest(t, "POST", client.url+"/v1/sessions", apiKey, body).status)
	}
	require.Len(t, callOperation[api.SessionPage](client, "GET /v1/sessions", "", 200).Sessions, 2)
}

func TestNodeWithoutQuorumIsLiveButNotReadyAndDescribesTheCluster(t *testing.T) {
	t.Parallel()
	f := startFixture(t, 3, admin.Config{})
	url, client := f.adminURLs[1], newValidatingClient(t, f.adminURLs[1])
	testsupport.WaitUntil(
		t, "the node is ready", func() bool { return sendRequest(t, "GET", url+"/readyz", "", "").status == 200 },
	)
	require.NoError(t, f.GetNode(2).Close())
	require.NoError(t, f.GetNode(3).Close())
	require.Equal(t, api.CodeUnavailable, callOperation[api.Error](client, "POST /v1/sessions", "", 503).Code)
	require.Equal(t, 503, sendRequest(t, "GET", url+"/readyz", "", "").status)
	require.Equal(t, 200, sendRequest(t, "GET", url+"/livez", "", "").status)
	cluster := callOperation[api.Cluster](client, "GET /v1/cluster", "", 200)
	require.False(t, cluster.Ready || cluster.Nodes[1].Reachable)
	require.Nil(t, cluster.Shards[0].SessionCount)
	callOperation[api.Token](client, "POST /v1/sessions/a/tokens", `{"role": "field"}`, 200)
}
