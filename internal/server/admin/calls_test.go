package admin_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/galewright/galewright/internal/harness/testsupport"
	"github.com/galewright/galewright/internal/server/admin"
	"github.com/galewright/galewright/internal/server/admin/api"
	"github.com/galewright/galewright/internal/server/sfu"
	"github.com/galewright/galewright/internal/wire/token"
)

const (
	fieldParticipant  = `{"id": "ana", "name": "Ana <b>", "role": "field"}`
	expertParticipant = `{"id": "ben", "name": " Ben ", "role": "Expert"}`
)

// startSFU returns the SFU's admin URL once every node sees the SFU.
func (f *fixture) startSFU(id string) string {
	server, url := f.newServer(admin.Config{})
	started, err := server.StartSFU(sfu.Config{ID: id, SignalingAddresses: f.sfuAddresses, Bucket: f.bucket})
	require.NoError(f.t, err)
	f.t.Cleanup(started.Close)
	for node := range f.servers {
		testsupport.WaitUntil(f.t, "the node sees the SFU", f.GetNode(node).GetSFUPool().HasLiveSFU)
	}
	return url
}

func checkCalls(t *testing.T, f *fixture, client *validatingClient) {
	creation := `{"id": "survey", "topology": "sfu", "participants": [` + fieldParticipant + `]}`
	require.Contains(t, callOperation[api.Error](client, "POST /v1/calls", creation, 503).Message, "no SFU is connected")
	sfuURL := f.startSFU("sfu-1")
	created := callOperation[api.Invitations](client, "POST /v1/calls", creation, 200)
	require.Equal(t, created.Call, callOperation[api.Invitations](client, "POST /v1/calls", creation, 200).Call, "a repetition")
	require.False(t, created.Call.EndToEndEncrypted)

	added := callOperation[api.Invitations](client, "POST /v1/calls/survey/participants", `{"name": "Ben", "role": "expert"}`, 200)
	ben := added.Call.Participants[1]
	claims, err := token.ParseUnverified(added.Tokens[ben.ID].Token)
	require.NoError(t, err)
	require.Equal(t, []any{ben.SessionID, token.RoleExpert, "Ben"}, []any{claims.SessionID, claims.Role, claims.Subject})
	require.Equal(t, added.Call, callOperation[api.CallRecord](client, "GET /v1/calls/survey", "", 200))
	require.Equal(t, []api.CallRecord{added.Call}, callOperation[api.CallPage](client, "GET /v1/calls", "", 200).Calls)
	require.Empty(t, callOperation[api.CallPage](client, "GET /v1/calls?after=survey", "", 200).Calls)

	removed := callOperation[api.CallRecord](client, "DELETE /v1/calls/survey/participants/"+ben.ID, "", 200)
	require.Equal(t, "operator_ended", removed.Participants[1].Reason)
	require.False(t, removed.Ended)
	callOperation[api.Error](client, "DELETE /v1/calls/survey/participants/nobody", "", 404)
	require.True(t, callOperation[api.CallRecord](client, "DELETE /v1/calls/survey", "", 200).Ended)
	callOperation[api.Error](client, "POST /v1/calls/survey/participants", expertParticipant, 409)
	callOperation[api.Error](client, "GET /v1/calls/other", "", 404)
	checkRecordingFlag(t, client)

	callOperation[any](client, "PUT /v1/cluster/sfus/sfu-1/drain", "", 202)
	require.Equal(t, "draining", callOperation[api.Cluster](client, "GET /v1/cluster", "", 200).SFUs[0].State)
	require.Equal(t, 503, sendRequest(t, "GET", sfuURL+"/readyz", "", "").status)
	callOperation[any](client, "DELETE /v1/cluster/sfus/sfu-1/drain", "", 202)
	callOperation[api.Error](client, "PUT /v1/cluster/sfus/other/drain", "", 404)
}

func TestInvalidCallIsRefusedAndCreatesNothing(t *testing.T) {
	t.Parallel()
	client := newValidatingClient(t, startFixture(t, 1, admin.Config{}).adminURLs[1])
	for body, expected := range map[string]string{
		`{"participants": []}`: "at least one",
		`{"topology": "mesh", "participants": [` + fieldParticipant + `]}`:                 "expected direct or sfu",
		`{"id": "a/b", "participants": [` + fieldParticipant + `]}`:                        "the call ID",
		`{"token_lifetime_seconds": 0, "participants": [` + fieldParticipant + `]}`:        "token lifetime",
		`{"participants": [{"name": "A\nB", "role": "field"}]}`:                            "control characters",
		`{"participants": [{"name": "` + strings.Repeat("é", 33) + `", "role": "field"}]}`: "1 to 64 bytes",
		`{"participants": [{"name": "A", "role": "no_role"}]}`:                             "expected field or expert",
		`{"participants": [{"id": "a b", "name": "A", "role": "field"}]}`:                  "the participant ID",
	} {
		require.Contains(t, callOperation[api.Error](client, "POST /v1/calls", body, 400).Message, expected)
	}
	require.Empty(t, callOperation[api.CallPage](client, "GET /v1/calls", "", 200).Calls)
}

func TestDirectCallNeedsNoSFURefusesAThirdPersonAndSendsWebhooks(t *testing.T) {
	t.Parallel()
	endpoint := startReceiver(t)
	f := startFixture(t, 1, endpoint.buildConfig())
	f.startRelay("relay-1")
	client := newValidatingClient(t, f.adminURLs[1])
	response := sendRequest(t, "POST", f.adminURLs[1]+"/v1/calls", apiKey, `{"id": "c", "participants": [`+fieldParticipant+`,`+expertParticipant+`]}`)
	require.Equal(t, 200, response.status, response.body)
	call := callOperation[api.CallRecord](client, "GET /v1/calls/c", "", 200)
	require.True(t, call.EndToEndEncrypted)
	require.Equal(t, "Ben", call.Participants[1].Name)
	refusal := callOperation[api.Error](client, "POST /v1/calls/c/participants", `{"name": "Chloe", "role": "expert"}`, 409)
	require.Contains(t, refusal.Message, "more people need an SFU")

	f.JoinSession(call.Participants[0].SessionID, 1, 1)
	callOperation[api.CallRecord](client, "DELETE /v1/calls/c/participants/ben", "", 200)
	testsupport.WaitUntil(t, "two joins, two leaves and two ends are delivered", func() bool { return len(endpoint.copyBodies(200)) == 6 })
	events := endpoint.indexAcceptedEvents(t)
	for _, kind := range []string{"participant.joined", "participant.left", "session.ended", "call.ended"} {
		require.Equal(t, "c", events[kind].CallID, kind)
	}
	require.Contains(t, []string{"Ana <b>", "Ben"}, events["participant.left"].Participant.Name)
}
