package admin_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/galewright/galewright/internal/harness/catalogtest"
	"github.com/galewright/galewright/internal/harness/testsupport"
	"github.com/galewright/galewright/internal/peer/recording"
	"github.com/galewright/galewright/internal/peer/storage/objectstore"
	"github.com/galewright/galewright/internal/server/admin"
	"github.com/galewright/galewright/internal/server/admin/api"
	"github.com/galewright/galewright/internal/server/catalog"
	"github.com/galewright/galewright/internal/server/sfu/recorder"
	"github.com/galewright/galewright/internal/wire"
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
	callOperation[api.Error](client, "DELETE "+root+"/recording", "", 409)
	require.False(t, callOperation[api.CallRecord](client, "DELETE "+root, "", 200).Recording)
	callOperation[api.Error](client, "POST "+root+"/recording/start", "", 409)

	direct := `{"topology": "direct", "recording": true, "participants": [` + fieldParticipant + `]}`
	require.Contains(t, callOperation[api.Error](client, "POST /v1/calls", direct, 409).Message, "encrypted end to end")
}

func checkStoredRecording(t *testing.T, client *validatingClient, bucket objectstore.Bucket) {
	const root, start = "/v1/calls/earlier/recording", 1_700_000_000 * time.Second
	callOperation[api.Error](client, "GET "+root, "", 404)
	var writer recorder.Recorder
	writer.AddEvent(start, "", recording.Event{Call: &recording.CallEvent{
		Periods:      []recording.Period{{StartedAtMs: start.Milliseconds()}},
		Participants: []recording.Participant{{ID: "ana", Name: "Ana", Role: "field", JoinedAtMs: start.Milliseconds()}},
	}})
	sender := recorder.Sender{Source: recording.Source{Instance: 1, ClockOrigin: start, ParticipantID: "ana"}}
	writer.AddSpeech(start, sender, wire.AudioPacket{CapturedAt: 2 * time.Second, Payload: []byte{0xf8}})
	call := catalog.CallKey{ID: "earlier", CreatedAtMs: 3}
	require.NoError(t, catalog.New(bucket).AddLiveSegment(t.Context(), call, "sfu", 0, writer.PeekSegment(start, true).Content))
	catalogtest.StoreFile(t, bucket, call, 3, "photo")
	testsupport.WaitUntil(t, "the recording is assembled", func() bool { return sendRequest(t, "GET", client.url+root, readOnlyKey, "").status == 200 })

	manifest := callOperation[api.RecordingManifest](client, "GET "+root, "", 200)
	require.Len(t, manifest.Files, 1)
	callOperation[api.Error](client, "GET "+root+"?created_at_ms=2", "", 404)
	media := manifest.Tracks[0].Media[0]
	response := sendRequest(t, "GET", client.url+media.Path, readOnlyKey, "")
	require.Equal(t, []any{200, "audio/webm", media.Size}, []any{response.status, response.header.Get("Content-Type"), uint64(len(response.body))})
	delete(client.untestedOperations, "downloadRecordingMedia")
	require.Equal(t, 401, sendRequest(t, "GET", client.url+media.Path, "", "").status)
	callOperation[api.Error](client, "GET "+root+"/"+manifest.Revision+"/manifest.json", "", 404)
	callOperation[api.Error](client, "GET "+root+"/7/"+media.Name, "", 400)
	require.Equal(t, 403, sendRequest(t, "DELETE", client.url+root, readOnlyKey, "").status)
	require.Equal(t, 1, callOperation[api.FileDeletion](client, "DELETE "+root, "", 200).DeletedCount)
	callOperation[api.Error](client, "GET "+media.Path, "", 404)
}

func TestRecordingIsRefusedWithoutStorage(t *testing.T) {
	t.Parallel()
	client := newValidatingClient(t, startFixture(t, 1, admin.Config{}).adminURLs[1])
	refusal := callOperation[api.Error](client, "POST /v1/calls", `{"recording": true, "participants": [`+fieldParticipant+`]}`, 409)
	require.Contains(t, refusal.Message, "needs an SFU and storage")
	require.Empty(t, callOperation[api.CallPage](client, "GET /v1/calls", "", 200).Calls)
}
