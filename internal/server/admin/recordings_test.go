package admin_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/galewright/galewright/internal/server/admin"
	"github.com/galewright/galewright/internal/server/admin/api"
)

// checkRecordingFlag needs an SFU.
func checkRecordingFlag(t *testing.T, client *validatingClient) {
	const root = "/v1/calls/recorded"
	creation := `{"id": "recorded", "recording": true, "participants": [` + fieldParticipant + `]}`
	created := callOperation[api.Invitations](client, "POST /v1/calls", creation, 200).Call
	require.Equal(t, []any{"sfu", true, true}, []any{created.Topology, created.Recording, created.HasRecording})
	stopped := callOperation[api.CallRecord](client, "POST "+root+"/recording/stop", "", 200)
	require.Equal(t, []any{false, true}, []any{stopped.Recording, stopped.HasRecording})
	require.False(t, callOperation[api.Invitations](client, "POST /v1/calls", creation, 200).Call.Recording, "a late repetition undoes no stop")
	require.Equal(t, 403, sendRequest(t, "POST", client.url+root+"/recording/start", readOnlyKey, "").status)
	require.True(t, callOperation[api.CallRecord](client, "POST "+root+"/recording/start", "", 200).Recording)
	require.False(t, callOperation[api.CallRecord](client, "DELETE "+root, "", 200).Recording)
	callOperation[api.Error](client, "POST "+root+"/recording/start", "", 409)

	direct := `{"topology": "direct", "recording": true, "participants": [` + fieldParticipant + `]}`
	require.Contains(t, callOperation[api.Error](client, "POST /v1/calls", direct, 409).Message, "encrypted end to end")
}

func TestRecordingIsRefusedWithoutStorage(t *testing.T) {
	t.Parallel()
	client := newValidatingClient(t, startFixture(t, 1, admin.Config{}).adminURLs[1])
	refusal := callOperation[api.Error](client, "POST /v1/calls", `{"recording": true, "participants": [`+fieldParticipant+`]}`, 409)
	require.Contains(t, refusal.Message, "needs an SFU and storage")
	require.Empty(t, callOperation[api.CallPage](client, "GET /v1/calls", "", 200).Calls)
}
